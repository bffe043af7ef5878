package io.tierflow.partition.compression;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;

/**
 * Compresses the values of one term's log entries, on the leader's event loop. Each value is
 * compressed alone: a trained dictionary would keep fragments of variables after their deletion.
 */
public final class BatchCompressor {
  private final ValueEncoder encoder = ValueEncoder.createWithoutDictionary();

  public MutationBatch compressBatch(MutationBatch batch) {
    MutationBatch.Builder compressed = MutationBatch.newBuilder();
    for (Mutation mutation : batch.getMutationsList()) {
      compressed.addMutations(mutation.hasValue() ? compressPut(mutation) : mutation);
    }
    return compressed.build();
  }

  private Mutation compressPut(Mutation put) {
    if (StorageKeys.getSlotOrNamespace(put.getKey()) == StorageKeys.PARTITION_NAMESPACE) {
      return put;
    }
    ByteString encoded = encoder.encodeValue(put.getValue());
    return ValueFormat.hasMarker(encoded)
        ? Mutation.newBuilder().setKey(put.getKey()).setValue(encoded).build()
        : put;
  }
}
