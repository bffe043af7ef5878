package io.tierflow.partition.compression;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.KeyValueReader;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the values of one term's log entries, on the leader's event loop. A dictionary is
 * written in the first entry that uses it, so every store that holds a value holds its dictionary.
 * An id that has committed is never used again, because a term starts from the store's latest id.
 */
public final class BatchCompressor {
  private final BlockingExecutor backgroundPool;
  private final TrainingPacer pacer;
  private ValueEncoder encoder = ValueEncoder.createWithoutDictionary();

  /** Null until the latest dictionary has been read. */
  private @Nullable DictionaryTrainer trainer;

  private boolean training;
  private boolean dictionaryUnwritten;

  /** {@code store} must hold all entries of earlier terms. */
  public BatchCompressor(
      KeyValueReader store,
      BlockingExecutor readPool,
      BlockingExecutor backgroundPool,
      TrainingPacer pacer) {
    this.pacer = pacer;
    this.backgroundPool = backgroundPool;
    readPool.submit(
        () -> readLatestEncoder(store),
        latest ->
            latest.ifPresent(found -> {
              encoder = found;
              trainer =
                  new DictionaryTrainer(found.dictionaryId != ValueFormat.EMPTY_DICTIONARY_ID);
            }));
  }

  /** The caller must propose the result, and the results in the order of the calls. */
  public MutationBatch compressBatch(MutationBatch batch) {
    MutationBatch.Builder compressed = MutationBatch.newBuilder();
    if (dictionaryUnwritten) {
      dictionaryUnwritten = false;
      int id = encoder.dictionaryId;
      compressed.addMutations(createPut(ValueFormat.createDictionaryKey(id), encoder.dictionary));
      compressed.addMutations(createPut(ValueFormat.LATEST_ID_KEY, ValueFormat.encodeId(id)));
    }
    for (Mutation mutation : batch.getMutationsList()) {
      compressed.addMutations(mutation.hasValue() ? compressPut(mutation) : mutation);
    }
    startDueTraining();
    return compressed.build();
  }

  private Mutation compressPut(Mutation put) {
    int slotOrNamespace = StorageKeys.getSlotOrNamespace(put.getKey());
    if (slotOrNamespace == StorageKeys.PARTITION_NAMESPACE) {
      return put;
    }
    if (trainer != null && slotOrNamespace < Slots.COUNT) {
      trainer.observeValue(put.getValue());
    }
    ByteString encoded = encoder.encodeValue(put.getValue());
    return ValueFormat.hasMarker(encoded) ? createPut(put.getKey(), encoded) : put;
  }

  private void startDueTraining() {
    if (trainer == null || training || !trainer.isRoundComplete() || !pacer.tryStartTraining()) {
      return;
    }
    training = true;
    ValueEncoder current = encoder;
    List<ByteString> samples = trainer.takeSamples();
    backgroundPool.submit(
        () -> DictionaryTrainer.trainSuccessor(current.dictionaryId, current.dictionary, samples),
        successor -> {
          training = false;
          encoder = successor.orElse(current);
          dictionaryUnwritten = successor.isPresent();
        });
  }

  /** Blocks. Returns nothing if the store was replaced or found damaged between the two reads. */
  private static Optional<ValueEncoder> readLatestEncoder(KeyValueReader store) {
    ByteString encodedId = store.get(ValueFormat.LATEST_ID_KEY);
    if (encodedId == null) {
      return Optional.of(ValueEncoder.createWithoutDictionary());
    }
    int id = ValueFormat.decodeId(encodedId);
    return Optional.ofNullable(store.get(ValueFormat.createDictionaryKey(id)))
        .map(dictionary -> new ValueEncoder(id, dictionary));
  }

  private static Mutation createPut(ByteString key, ByteString value) {
    return Mutation.newBuilder().setKey(key).setValue(value).build();
  }
}
