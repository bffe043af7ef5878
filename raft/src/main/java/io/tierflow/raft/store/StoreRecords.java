package io.tierflow.raft.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tierflow.protocol.Mutations;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.Prefetches;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encoding of what the replica driver reads from and writes to a key-value store. */
public final class StoreRecords {
  public static final ByteString APPLIED_STATE_KEY =
      StorageKeys.getPrefix(StorageKeys.RAFT_NAMESPACE);

  private StoreRecords() {}

  /** Blocks. An empty store is at index 0. */
  public static RaftAppliedState readAppliedState(KeyValueReader store) {
    return parseAppliedState(store.get(APPLIED_STATE_KEY));
  }

  /** Blocks. Returns an applied index that survives a crash. */
  public static long readFlushedIndex(KeyValueStore store) {
    return parseAppliedState(store.getFlushed(APPLIED_STATE_KEY)).getIndex();
  }

  public static RaftAppliedState parseAppliedState(@Nullable ByteString value) {
    try {
      return value == null
          ? RaftAppliedState.getDefaultInstance()
          : RaftAppliedState.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("The store's applied state is malformed", e);
    }
  }

  /**
   * Blocks. Writes the mutations of {@code entries} and {@code state} atomically, and returns them.
   */
  public static List<MutationBatch> writeEntries(
      KeyValueStore store, List<LogEntry> entries, RaftAppliedState state) {
    List<MutationBatch> batches = new ArrayList<>(entries.size() + 1);
    for (LogEntry entry : entries) {
      Mutations.checkKnownFields(entry);
      if (entry.hasMutations()) {
        Prefetches.prefetchBytes(entry.getMutations());
        batches.add(parseBatch(entry.getMutations()));
      }
    }
    batches.add(createStateBatch(state));
    store.write(batches);
    return batches;
  }

  public static MutationBatch createStateBatch(RaftAppliedState state) {
    return createPutBatch(List.of(new KeyValue(APPLIED_STATE_KEY, state.toByteString())));
  }

  public static MutationBatch createPutBatch(List<KeyValue> records) {
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    for (KeyValue record : records) {
      batch.addMutations(Mutation.newBuilder().setKey(record.key()).setValue(record.value()));
    }
    return batch.build();
  }

  /** The keys and values of the result are views of {@code bytes}. */
  public static MutationBatch parseBatch(ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    try {
      MutationBatch batch = MutationBatch.parseFrom(input);
      Mutations.checkKnownFields(batch);
      return batch;
    } catch (IOException e) {
      throw new UncheckedIOException("A replicated MutationBatch is malformed", e);
    }
  }
}
