package io.tierflow.partition.commit;

import io.tierflow.partition.compression.BatchCompressor;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.raft.api.LeaderSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The mutations of the next log entry. */
public final class PendingEntry {
  /** Null where a later write to the same key replaced the mutation. */
  private List<@Nullable Mutation> mutations = new ArrayList<>();

  private int sizeBytes;
  private long index = Long.MAX_VALUE;

  /** Returns the mutation's position, for {@link #removeMutation}. */
  public int addMutation(Mutation mutation) {
    mutations.add(mutation);
    sizeBytes += mutation.getSerializedSize();
    return mutations.size() - 1;
  }

  void removeMutation(int position) {
    sizeBytes -= Objects.requireNonNull(mutations.set(position, null)).getSerializedSize();
  }

  Stream<Mutation> streamMutations() {
    return mutations.stream().filter(Objects::nonNull);
  }

  boolean isEmpty() {
    return mutations.isEmpty();
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Higher than every real index until the entry is proposed. */
  long getIndex() {
    return index;
  }

  /** Returns the mutations with their uncompressed values. */
  MutationBatch proposeEntry(LeaderSession session, BatchCompressor compressor) {
    MutationBatch.Builder builder = MutationBatch.newBuilder();
    for (Mutation mutation : mutations) {
      if (mutation != null) {
        builder.addMutations(mutation);
      }
    }
    // Cached records keep this object for its index, and must not keep its contents alive.
    mutations = List.of();
    MutationBatch batch = builder.build();
    index = session.proposeSerializedEntry(compressor.serializeBatch(batch));
    return batch;
  }
}
