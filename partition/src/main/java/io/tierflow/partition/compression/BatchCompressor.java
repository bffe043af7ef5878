package io.tierflow.partition.compression;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.raft.store.StoreRecords;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the values of one term's log entries, on the leader's event loop. Each value is
 * compressed alone: a trained dictionary would keep fragments of variables after their deletion.
 */
public final class BatchCompressor {
  private final ValueEncoder encoder = ValueEncoder.createWithoutDictionary();
  private final CompressionSampler sampler = new CompressionSampler();

  /** Decides only which values are worth compressing. Every level reads every result. */
  private int featureLevel;

  public void setFeatureLevel(int level) {
    featureLevel = level;
  }

  /** Returns the serialized batch with compressed values. */
  public ByteString serializeBatch(MutationBatch batch) {
    MutationBatch.Builder compressed = null;
    for (int index = 0; index < batch.getMutationsCount(); index++) {
      Mutation replacement = compressValue(batch.getMutations(index));
      if (replacement != null) {
        compressed = compressed == null ? batch.toBuilder() : compressed;
        compressed.setMutations(index, replacement);
      }
    }
    ByteString serialized = (compressed == null ? batch : compressed.build()).toByteString();
    encoder.recycleResults();
    return serialized;
  }

  public MutationBatch compressBatch(MutationBatch batch) {
    return StoreRecords.parseBatch(serializeBatch(batch));
  }

  /** Returns null if {@code put} stays as it is, or is no put. */
  private @Nullable Mutation compressValue(Mutation put) {
    ByteString value = put.getValue();
    if (!put.hasValue()
        || StorageKeys.getSlotOrNamespace(put.getKey()) == StorageKeys.PARTITION_NAMESPACE) {
      return null;
    }
    boolean isSampled =
        value.size() >= ValueEncoder.MIN_VALUE_BYTES
            && value.size() <= Lz4Block.MAX_VALUE_BYTES
            && !ValueFormat.hasMarker(value);
    int kind = isSampled ? StorageKeys.getKind(put.getKey()) : 0;
    if (isSampled && !sampler.shouldCompress(kind)) {
      return null;
    }
    ByteString encoded = encoder.encodeValue(value);
    if (isSampled) {
      sampler.recordResult(kind, value.size(), encoded.size(), featureLevel);
    }
    return ValueFormat.hasMarker(encoded)
        ? Mutation.newBuilder().setKey(put.getKey()).setValue(encoded).build()
        : null;
  }
}
