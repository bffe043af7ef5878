package io.tierflow.raft.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.RaftMessage.SnapshotAck;
import io.tierflow.protocol.schema.RaftMessage.SnapshotChunk;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams a snapshot of the leader's store to one peer, in key order. A window bounds the chunks in
 * memory, and the host's rate limit delays each read.
 */
public final class SnapshotSender {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSender.class);
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int CHUNK_RECORDS = 8_192;
  private static final int WINDOW_CHUNKS = 8;
  private static final long RETRANSMISSION_MILLIS = 500;
  static final long TIMEOUT_MILLIS = 30_000;

  private final SnapshotEndpoint replica;
  private final SnapshotServices services;
  private final ReplicaId receiver;
  private final long transferId;
  private final KeyValueStore.Snapshot snapshot;
  private final BlockingExecutor reader;
  private final Deque<SnapshotChunk> window = new ArrayDeque<>();

  /** The position of the snapshot. Null until it has been read. */
  private @Nullable RaftAppliedState state;

  /** Null after the last chunk. */
  private @Nullable KeyRange remainingKeys = StoreRecords.ALL_KEYS;

  private long nextSequence;
  private long ticksWithoutProgress;

  /** A read or its rate-limit delay is in progress. */
  private boolean reading;

  private boolean closed;

  private record Scan(ByteString records, @Nullable KeyRange remainingKeys) {}

  public SnapshotSender(
      SnapshotServices services,
      SnapshotEndpoint replica,
      KeyValueStore store,
      ReplicaId receiver,
      long transferId) {
    this.replica = replica;
    this.receiver = receiver;
    this.transferId = transferId;
    this.services = services;
    snapshot = store.createSnapshot();
    reader = services.context().bindExecutor(services.context().backgroundPool());
  }

  public void start() {
    LOG.info("{} sends a snapshot to node {}", replica.getCore(), receiver.getNodeId());
    reader.submit(
        () -> StoreRecords.readAppliedState(snapshot),
        appliedState -> {
          state = appliedState;
          readNextChunk();
        });
  }

  public void close() {
    closed = true;
    snapshot.close();
  }

  /** Returns false if the transfer has timed out. */
  public boolean onTick() {
    if (window.isEmpty() && remainingKeys != null) {
      return true;
    }
    if (++ticksWithoutProgress % services.settings().toTicks(RETRANSMISSION_MILLIS) == 0) {
      window.forEach(this::sendChunk);
    }
    return ticksWithoutProgress < services.settings().toTicks(TIMEOUT_MILLIS);
  }

  public void onAck(SnapshotAck ack) {
    while (ack.getTransferId() == transferId
        && !window.isEmpty()
        && window.getFirst().getSequence() < ack.getWrittenChunkCount()) {
      window.removeFirst();
      ticksWithoutProgress = 0;
    }
    readNextChunk();
  }

  private void readNextChunk() {
    KeyRange keys = remainingKeys;
    if (!closed && !reading && state != null && keys != null && window.size() < WINDOW_CHUNKS) {
      reading = true;
      reader.submit(() -> scanKeys(keys), this::onScanned);
    }
  }

  private Scan scanKeys(KeyRange keys) {
    List<KeyValue> records = snapshot.scan(List.of(keys), CHUNK_RECORDS, CHUNK_BYTES).getFirst();
    return new Scan(
        StoreRecords.createPutBatch(records).toByteString(),
        records.isEmpty() ? null : keys.getRangeAfter(records.getLast().key()));
  }

  private void onScanned(Scan scan) {
    // A closed snapshot appears empty, which must not be sent as its end.
    if (closed) {
      return;
    }
    remainingKeys = scan.remainingKeys();
    window.addLast(
        SnapshotChunk.newBuilder()
            .setTransferId(transferId)
            .setSequence(nextSequence++)
            .setState(requireNonNull(state))
            .setRecords(scan.records())
            .build());
    sendChunk(window.getLast());
    services
        .context()
        .loop()
        .schedule(
            services
                .rateLimiter()
                .reserveBytes(scan.records().size(), services.context().loop().getMonotonicNanos()),
            () -> {
              reading = false;
              readNextChunk();
            });
  }

  private void sendChunk(SnapshotChunk chunk) {
    replica.sendMessage(replica.getCore().createMessage(receiver).setSnapshotChunk(chunk));
  }
}
