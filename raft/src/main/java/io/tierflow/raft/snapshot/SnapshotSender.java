package io.tierflow.raft.snapshot;

import io.tierflow.protocol.schema.RaftMessage.SnapshotAck;
import io.tierflow.protocol.schema.RaftMessage.SnapshotChunk;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.protocol.schema.StorePart;
import io.tierflow.raft.api.RaftSettings;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.LoopContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a {@link SnapshotSource} to one peer. A window bounds the chunks in memory. */
public final class SnapshotSender {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSender.class);
  private static final int WINDOW_CHUNKS = 32;
  private static final int MAX_INCREMENT_DIVISOR = 5;
  private static final long RETRANSMISSION_MILLIS = 500;

  /** A store of at most this size, such as the control group's, waits for no other transfer. */
  private static final long SMALL_STORE_BYTES = 4 << 20;

  /**
   * Limits the receiver's silence and, while the source holds a permit or table files, the time in
   * which it writes nothing. It may wait for disk space or install for any time.
   */
  static final long TIMEOUT_MILLIS = 30_000;

  private final SnapshotServices services;
  private final SnapshotEndpoint replica;
  private final KeyValueStore store;
  private final SnapshotSource source;
  private final ReplicaId receiver;

  /** The chunks that were sent, and that the receiver has not written. */
  private final Deque<SentChunk> window = new ArrayDeque<>();

  private final Deque<SnapshotChunk> unsentChunks = new ArrayDeque<>();
  private final FlightLimit flightLimit = new FlightLimit(WINDOW_CHUNKS);

  /** The fields that all chunks of this transfer share. */
  private final SnapshotChunk.Builder header = SnapshotChunk.newBuilder();

  /** Delays the next read. */
  private EventLoop.@Nullable Timer pacingTimer;

  private boolean hasPermit;
  private long sentBytes;
  private long incrementBytes;
  private long nextSequence;
  private long receivedChunkCount;
  private long ticksWithoutProgress;
  private long ticksSinceAck;
  private boolean offerAccepted;
  private boolean reading;
  private boolean complete;
  private boolean failed;
  private boolean closed;

  private record SentChunk(SnapshotChunk chunk, long sendNanos) {}

  public SnapshotSender(
      SnapshotServices services,
      SnapshotEndpoint replica,
      KeyValueStore store,
      ReplicaId receiver,
      long transferId) {
    this.services = services;
    this.replica = replica;
    this.store = store;
    this.receiver = receiver;
    source = new SnapshotSource(services, replica.getLog(), store);
    header.setTransferId(transferId);
  }

  public void start() {
    LOG.info("{} sends a snapshot to node {}", replica.getCore(), receiver.getNodeId());
    header.setMinIndex(replica.getLog().getAppliedIndex());
    LoopContext context = services.context();
    context
        .bindExecutor(context.storePool())
        .submit(
            store::estimateSizeBytes,
            sizeBytes -> {
              if (!closed) {
                addChunk(header.setEstimatedBytes(sizeBytes).clone());
              }
            });
  }

  public void close() {
    closed = true;
    stopReading();
  }

  private void stopReading() {
    source.close();
    if (hasPermit) {
      hasPermit = false;
      services.pacer().releasePermit();
    }
  }

  /** Returns the index above which this transfer, or the peer after it, needs the log. */
  public long getRetainedIndex() {
    return source.getRetainedIndex();
  }

  /** Returns false if the transfer has failed. */
  public boolean onTick() {
    RaftSettings settings = services.settings();
    ticksWithoutProgress = window.isEmpty() ? 0 : ticksWithoutProgress + 1;
    if (!window.isEmpty() && ticksWithoutProgress % settings.toTicks(RETRANSMISSION_MILLIS) == 0) {
      window.forEach(sent -> sendChunk(sent.chunk));
    } else if (window.isEmpty()
        && offerAccepted
        && ticksSinceAck >= settings.toTicks(TIMEOUT_MILLIS / 3)) {
      // Other transfers and the rate limit may delay the next part for longer than either side's
      // timeout.
      addChunk(header.clone());
    }
    readNextParts();
    long timeoutTicks = settings.toTicks(TIMEOUT_MILLIS);
    failed |= offerAccepted && !complete && ticksWithoutProgress >= timeoutTicks;
    return !failed && ++ticksSinceAck < timeoutTicks;
  }

  public void onAck(SnapshotAck ack) {
    ticksSinceAck = 0;
    failed |= ack.getAborted();
    recordArrivals(ack.getReceivedChunkCount());
    while (!window.isEmpty()
        && window.getFirst().chunk.getSequence() < ack.getWrittenChunkCount()) {
      window.removeFirst();
      ticksWithoutProgress = 0;
      offerAccepted = true;
    }
    sendChunks();
    readNextParts();
  }

  private void recordArrivals(long chunkCount) {
    long nowNanos = services.context().loop().getMonotonicNanos();
    for (SentChunk sent : window) {
      long sequence = sent.chunk.getSequence();
      if (sequence >= receivedChunkCount && sequence < chunkCount && sent.chunk.hasPart()) {
        flightLimit.recordRoundTrip(nowNanos - sent.sendNanos);
      }
    }
    receivedChunkCount = Math.max(receivedChunkCount, chunkCount);
  }

  private void readNextParts() {
    if (closed
        || failed
        || complete
        || reading
        || pacingTimer != null
        || !offerAccepted
        || window.size() + unsentChunks.size() >= WINDOW_CHUNKS) {
      return;
    }
    if (!hasPermit && header.getEstimatedBytes() > SMALL_STORE_BYTES) {
      hasPermit = services.pacer().tryAcquirePermit();
      if (!hasPermit) {
        return;
      }
    }
    // Any number of transfers can run without a permit.
    if (!hasPermit && computeUnwrittenBytes() > replica.getCore().getMemoryShareBytes()) {
      return;
    }
    reading = true;
    source.readNextParts(this::onRead);
  }

  private long computeUnwrittenBytes() {
    return Stream.concat(window.stream().map(SentChunk::chunk), unsentChunks.stream())
        .mapToLong(SnapshotSender::getPayloadBytes)
        .sum();
  }

  static long getPayloadBytes(SnapshotChunk chunk) {
    return chunk.getPart().getData().size();
  }

  private void onRead(SnapshotSource.Result result) {
    reading = false;
    switch (result) {
      case SnapshotSource.Parts(List<StorePart> parts) -> {
        parts.forEach(part -> addChunk(header.clone().setPart(part)));
        paceNextRead(parts);
        readNextParts();
      }
      case SnapshotSource.End _ -> {
        LOG.info(
            "{} has sent a snapshot of {} bytes to node {}",
            replica.getCore(),
            sentBytes,
            receiver.getNodeId());
        complete = true;
        addChunk(header.clone().setLast(true));
        stopReading();
      }
      case SnapshotSource.Failure(String reason) -> {
        LOG.warn(
            "{} restarts the snapshot for node {}: {}",
            replica.getCore(),
            receiver.getNodeId(),
            reason);
        failed = true;
      }
    }
  }

  /**
   * Increments are exempt from the limit, or writes above that rate would never let the transfer
   * end. A replica that is up receives the same writes as entries.
   */
  private void paceNextRead(List<StorePart> parts) {
    int pacedBytes = 0;
    for (StorePart part : parts) {
      sentBytes += part.getData().size();
      if (part.getIsIncrement()) {
        incrementBytes += part.getData().size();
      } else {
        pacedBytes += part.getData().size();
      }
    }
    if (pacedBytes == 0) {
      return;
    }
    EventLoop loop = services.context().loop();
    long delayNanos = services.pacer().reserveBytes(pacedBytes, loop.getMonotonicNanos());
    if (delayNanos > 0) {
      pacingTimer =
          loop.schedule(
              delayNanos,
              () -> {
                pacingTimer = null;
                readNextParts();
              });
    }
  }

  private void addChunk(SnapshotChunk.Builder chunk) {
    unsentChunks.addLast(chunk.setSequence(nextSequence++).build());
    sendChunks();
  }

  /** A transfer that does not gain on the writes takes the whole window, so that it ends. */
  private void sendChunks() {
    boolean isFallingBehind = incrementBytes > sentBytes / MAX_INCREMENT_DIVISOR;
    int maxChunkCount = isFallingBehind ? WINDOW_CHUNKS : flightLimit.getChunkCount();
    while (!unsentChunks.isEmpty()
        && unsentChunks.getFirst().getSequence() < receivedChunkCount + maxChunkCount) {
      SnapshotChunk chunk = unsentChunks.removeFirst();
      window.addLast(new SentChunk(chunk, services.context().loop().getMonotonicNanos()));
      sendChunk(chunk);
    }
  }

  private void sendChunk(SnapshotChunk chunk) {
    replica.sendMessage(replica.getCore().createMessage(receiver).setSnapshotChunk(chunk));
  }
}
