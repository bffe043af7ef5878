package io.tierflow.raft.snapshot;

import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.RaftMessage.SnapshotAck;
import io.tierflow.protocol.schema.RaftMessage.SnapshotChunk;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.RaftSettings;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.LoopContext;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a {@link SnapshotSource} to one peer. A window bounds the chunks in memory. */
public final class SnapshotSender {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSender.class);
  private static final int WINDOW_CHUNKS = 8;
  private static final long RETRANSMISSION_MILLIS = 500;

  /** Applies to silence only: a receiver that waits for disk space or installs still responds. */
  static final long TIMEOUT_MILLIS = 30_000;

  private final SnapshotServices services;
  private final SnapshotEndpoint replica;
  private final KeyValueStore store;
  private final SnapshotSource source;
  private final ReplicaId receiver;
  private final Deque<SnapshotChunk> window = new ArrayDeque<>();

  /** The fields that all chunks of this transfer share. */
  private final SnapshotChunk.Builder header = SnapshotChunk.newBuilder();

  private EventLoop.@Nullable Timer scanTimer;
  private long nextSequence;
  private long ticksWithoutProgress;
  private long ticksSinceAck;
  private boolean offerAccepted;
  private boolean reading;
  private boolean complete;
  private boolean failed;
  private boolean closed;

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
    source = new SnapshotSource(services, replica, store);
    header.setTransferId(transferId);
  }

  public void start() {
    LOG.info("{} sends a snapshot to node {}", replica.getCore(), receiver.getNodeId());
    header.getStateBuilder().setIndex(replica.getLog().getAppliedIndex());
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
  }

  /** Returns the index above which this transfer, or the peer after it, needs the log. */
  public long getRetainedIndex() {
    return source.getRetainedIndex();
  }

  /** Returns false if the transfer has failed. */
  public boolean onTick() {
    RaftSettings settings = services.settings();
    ticksWithoutProgress++;
    if (!window.isEmpty() && ticksWithoutProgress % settings.toTicks(RETRANSMISSION_MILLIS) == 0) {
      window.forEach(this::sendChunk);
    } else if (window.isEmpty()
        && offerAccepted
        && ticksSinceAck >= settings.toTicks(TIMEOUT_MILLIS / 3)) {
      // The rate limit may delay the next records for longer than either side's timeout.
      addChunk(header.clone());
    }
    readNextPart();
    return !failed && ++ticksSinceAck < settings.toTicks(TIMEOUT_MILLIS);
  }

  public void onAck(SnapshotAck ack) {
    ticksSinceAck = 0;
    failed |= ack.getAborted();
    while (!window.isEmpty() && window.getFirst().getSequence() < ack.getWrittenChunkCount()) {
      window.removeFirst();
      ticksWithoutProgress = 0;
      offerAccepted = true;
    }
    readNextPart();
  }

  private void readNextPart() {
    if (closed
        || failed
        || complete
        || reading
        || !offerAccepted
        || window.size() >= WINDOW_CHUNKS) {
      return;
    }
    reading = source.readNextPart(this::onPartRead);
    if (!reading && scanTimer == null) {
      scanTimer =
          services
              .context()
              .loop()
              .schedule(
                  source.getScanDelayNanos(),
                  () -> {
                    scanTimer = null;
                    readNextPart();
                  });
    }
  }

  private void onPartRead(SnapshotSource.@Nullable Part part) {
    reading = false;
    // A deleted store appears empty, which must not be sent as its end.
    if (closed) {
      return;
    }
    if (part == null) {
      LOG.warn(
          "{} restarts the snapshot for node {}: its log no longer holds entry {}",
          replica.getCore(),
          receiver.getNodeId(),
          source.getRetainedIndex() + 1);
      failed = true;
      return;
    }
    SnapshotChunk.Builder chunk = header.clone().setMutations(part.mutations());
    RaftAppliedState finalState = part.finalState();
    if (finalState != null) {
      complete = true;
      addChunk(chunk.setState(finalState).setLast(true));
    } else if (!part.mutations().isEmpty()) {
      addChunk(chunk);
    }
    readNextPart();
  }

  private void addChunk(SnapshotChunk.Builder chunk) {
    window.addLast(chunk.setSequence(nextSequence++).build());
    sendChunk(window.getLast());
  }

  private void sendChunk(SnapshotChunk chunk) {
    replica.sendMessage(replica.getCore().createMessage(receiver).setSnapshotChunk(chunk));
  }
}
