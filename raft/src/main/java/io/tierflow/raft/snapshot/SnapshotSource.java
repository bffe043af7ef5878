package io.tierflow.raft.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueStore;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Produces the mutations that copy a store while it changes: its records in key order, alternating
 * with the log's later changes of the records copied so far. The copy therefore ends at a recent
 * index however long it takes, and pins neither the log nor a version of the store.
 *
 * <p>A scan sees the store at some index that is not below {@link #forwardedIndex}. Mutations do
 * not depend on the old value, so forwarding the entries above that index corrects the scanned
 * records too, even if it repeats some. See journal/catch-up.md.
 */
final class SnapshotSource {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int CHUNK_RECORDS = 8_192;
  private static final int FORWARDED_BYTES = 1 << 20;

  private final SnapshotServices services;
  private final SnapshotEndpoint replica;
  private final KeyValueStore store;
  private final BlockingExecutor reader;

  /** The keys that are not copied yet. Null after the last record. */
  private @Nullable KeyRange remainingKeys = StoreRecords.ALL_KEYS;

  /** The position of the store after the last scan. Null before the first one. */
  private @Nullable RaftAppliedState scannedState;

  /** The changes up to this index have been produced. */
  private long forwardedIndex;

  private long nextScanNanos;

  /** {@code finalState} is set in the last part. {@code mutations} may be empty. */
  record Part(ByteString mutations, @Nullable RaftAppliedState finalState) {}

  private record Scan(
      ByteString records, @Nullable KeyRange remainingKeys, RaftAppliedState state) {}

  SnapshotSource(SnapshotServices services, SnapshotEndpoint replica, KeyValueStore store) {
    this.services = services;
    this.replica = replica;
    this.store = store;
    reader = services.context().bindExecutor(services.context().storePool());
  }

  /** Returns the index above which the copy still needs the log. */
  long getRetainedIndex() {
    return scannedState == null ? Long.MAX_VALUE : forwardedIndex;
  }

  /** Returns for how long the rate limit still delays the next scan. */
  long getScanDelayNanos() {
    return nextScanNanos - services.context().loop().getMonotonicNanos();
  }

  /**
   * Starts to read the next part, and returns false if none is due. {@code callback} receives null
   * if the log could not be read. Only one read may be in progress.
   */
  boolean readNextPart(Consumer<@Nullable Part> callback) {
    KeyRange keys = remainingKeys;
    RaftAppliedState state = scannedState;
    if (state != null && forwardedIndex < state.getIndex()) {
      forwardEntries(state.getIndex(), callback);
    } else if (keys == null) {
      ByteString position = StoreRecords.createStateBatch(requireNonNull(state)).toByteString();
      services.context().loop().execute(() -> callback.accept(new Part(position, state)));
    } else if (getScanDelayNanos() <= 0) {
      scanRecords(keys, callback);
    } else if (forwardedIndex < replica.getLog().getAppliedIndex()) {
      forwardEntries(replica.getLog().getAppliedIndex(), callback);
    } else {
      return false;
    }
    return true;
  }

  private void scanRecords(KeyRange keys, Consumer<@Nullable Part> callback) {
    if (scannedState == null) {
      forwardedIndex = replica.getLog().getAppliedIndex();
    }
    // The scan overlaps its own rate-limit delay.
    long startNanos = services.context().loop().getMonotonicNanos();
    reader.submit(
        () -> {
          List<KeyValue> records = store.scan(List.of(keys), CHUNK_RECORDS, CHUNK_BYTES).getFirst();
          return new Scan(
              StoreRecords.createPutBatch(records).toByteString(),
              records.isEmpty() ? null : keys.getRangeAfter(records.getLast().key()),
              StoreRecords.readAppliedState(store));
        },
        scan -> {
          remainingKeys = scan.remainingKeys();
          scannedState = scan.state();
          nextScanNanos =
              startNanos + services.rateLimiter().reserveBytes(scan.records().size(), startNanos);
          callback.accept(new Part(scan.records(), null));
        });
  }

  /** The rate limit does not apply: a replica that is up receives the same changes. */
  private void forwardEntries(long toIndex, Consumer<@Nullable Part> callback) {
    Consumer<List<LogEntry>> onRead =
        entries -> {
          List<LogEntry> applied =
              entries.stream().filter(entry -> entry.getIndex() <= toIndex).toList();
          if (applied.isEmpty()) {
            callback.accept(null);
            return;
          }
          KeyRange keys = remainingKeys;
          reader.submit(
              () -> selectCopiedMutations(applied, keys),
              mutations -> {
                forwardedIndex = applied.getLast().getIndex();
                callback.accept(new Part(mutations, null));
              });
        };
    List<LogEntry> cached =
        replica.getLog().getCachedEntries(forwardedIndex + 1, toIndex, FORWARDED_BYTES);
    if (cached.isEmpty()) {
      replica.readEntries(forwardedIndex + 1, FORWARDED_BYTES, onRead);
    } else {
      onRead.accept(cached);
    }
  }

  /** Omits the changes of {@code remainingKeys}, which a later scan will see. */
  private static ByteString selectCopiedMutations(
      List<LogEntry> entries, @Nullable KeyRange remainingKeys) {
    Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
    MutationBatch.Builder selected = MutationBatch.newBuilder();
    for (LogEntry entry : entries) {
      for (Mutation mutation : StoreRecords.parseBatch(entry.getMutations()).getMutationsList()) {
        if (remainingKeys == null || order.compare(mutation.getKey(), remainingKeys.start()) < 0) {
          selected.addMutations(mutation);
        }
      }
    }
    return selected.build().toByteString();
  }
}
