package io.tierflow.raft.snapshot;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.schema.StorePart;
import io.tierflow.raft.core.ReplicaLog;
import io.tierflow.raft.store.StoreQueue;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.StoreExport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the export of a store in the background. Once it has read all that the store has flushed,
 * it fixes the snapshot's end with one more flush. See journal/catch-up.md.
 */
final class SnapshotSource {
  /** Fits one frame of the transport, which saves a copy. */
  private static final int MAX_PART_BYTES = 250 << 10;

  /** Each read costs two hand-offs between threads, which take milliseconds on a busy node. */
  private static final int MAX_READ_BYTES = 4 * MAX_PART_BYTES;

  /**
   * At a low rate, reads are smaller, so that a change of the throttle still has an effect soon.
   */
  private static final int MIN_READS_PER_SECOND = 16;

  private final ReplicaLog log;
  private final KeyValueStore store;
  private final StoreQueue queue;
  private final int readBytes;

  /** Confined to the operations of {@link #queue}. */
  private @Nullable StoreExport export;

  private long minFinalIndex = Long.MAX_VALUE;
  private boolean closed;

  sealed interface Result {}

  record Parts(List<StorePart> parts) implements Result {}

  record End() implements Result {}

  record Failure(String reason) implements Result {}

  SnapshotSource(SnapshotServices services, ReplicaLog log, KeyValueStore store) {
    this.log = log;
    this.store = store;
    queue = new StoreQueue(services.context());
    readBytes =
        Math.clamp(
            services.settings().snapshotBytesPerSecond() / MIN_READS_PER_SECOND, 1, MAX_READ_BYTES);
  }

  /** Returns the index above which the receiver will need the log, once that is known. */
  long getRetainedIndex() {
    return minFinalIndex;
  }

  /** Only one read may be in progress. {@code callback} does not run after {@link #close}. */
  void readNextParts(Consumer<Result> callback) {
    queue.submitWork(
        this::readExport,
        result -> {
          if (closed) {
            return;
          }
          if (result instanceof End && minFinalIndex == Long.MAX_VALUE) {
            minFinalIndex = log.getAppliedIndex();
            queue.run(() -> requireNonNull(export).finishIncrements(), () -> {});
            readNextParts(callback);
          } else {
            callback.accept(result);
          }
        });
  }

  private Result readExport() {
    try {
      if (export == null) {
        export = store.createExport();
      }
      List<StorePart> parts = new ArrayList<>();
      for (int remainingBytes = readBytes; remainingBytes > 0; remainingBytes -= MAX_PART_BYTES) {
        StorePart part = export.readPart(Math.min(remainingBytes, MAX_PART_BYTES));
        if (part == null) {
          break;
        }
        parts.add(part);
      }
      return parts.isEmpty() ? new End() : new Parts(parts);
    } catch (IOException e) {
      return new Failure(e.toString());
    }
  }

  /** Idempotent. */
  void close() {
    if (!closed) {
      closed = true;
      queue.run(
          () -> {
            if (export != null) {
              export.close();
            }
          },
          () -> {});
    }
  }
}
