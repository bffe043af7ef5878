package io.tierflow.runtime.testing;

import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.StorePart;
import io.tierflow.runtime.StoreExport;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Each part is a serialized {@link MutationBatch}, which may end within a write. */
final class SimulatedExport implements StoreExport {
  private final SimulatedKeyValueStore store;
  private final Deque<Mutation> records = new ArrayDeque<>();
  private final Deque<Mutation> increments = new ArrayDeque<>();
  private final List<Mutation> unflushedMutations = new ArrayList<>();

  SimulatedExport(SimulatedKeyValueStore store) {
    this.store = store;
    store
        .getRecords()
        .forEach(record ->
            records.add(
                Mutation.newBuilder().setKey(record.key()).setValue(record.value()).build()));
  }

  void onWrite(List<MutationBatch> batches) {
    batches.forEach(batch -> unflushedMutations.addAll(batch.getMutationsList()));
  }

  void onFlush() {
    increments.addAll(unflushedMutations);
    unflushedMutations.clear();
  }

  @Override
  public @Nullable StorePart readPart(int maxBytes) throws IOException {
    if (store.isDamaged()) {
      store.simulateDamage(true);
      throw new IOException("The exported store is damaged");
    }
    boolean isIncrement = records.isEmpty();
    Deque<Mutation> mutations = isIncrement ? increments : records;
    if (mutations.isEmpty()) {
      return null;
    }
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    for (int sizeBytes = 0; sizeBytes < maxBytes && !mutations.isEmpty(); ) {
      sizeBytes += mutations.getFirst().getSerializedSize();
      batch.addMutations(mutations.removeFirst());
    }
    return StorePart.newBuilder()
        .setData(batch.build().toByteString())
        .setIsIncrement(isIncrement)
        .build();
  }

  @Override
  public void finishIncrements() {
    store.flush();
    close();
  }

  @Override
  public void close() {
    store.removeExport(this);
  }
}
