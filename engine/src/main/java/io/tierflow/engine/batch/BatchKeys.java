package io.tierflow.engine.batch;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Batches;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.BatchItem;
import java.util.BitSet;

/** The storage keys of batches, and the stored form of a set of slots. */
final class BatchKeys {
  static final ByteString DIRECTORY =
      RecordKind.BATCH.startKey(Batches.HOME_SLOT).addLong(0).build();

  private BatchKeys() {}

  static ByteString createRecordKey(long batchKey) {
    return RecordKind.BATCH.createKey(batchKey);
  }

  static ByteString createCreationKey(long batchKey) {
    return RecordKind.BATCH.startKey(Batches.HOME_SLOT).addLong(batchKey).addLong(0).build();
  }

  /**
   * Starts the keys of a batch in {@code slot}. Without further parts, it is that of the cursor.
   */
  static KeyBuilder startSlotKey(int slot, long batchKey) {
    return RecordKind.BATCH_ITEM.startKey(slot).addLong(batchKey);
  }

  static ByteString createItemKey(long batchKey, BatchItem.State state, long itemKey) {
    return startSlotKey(Keys.getSlot(itemKey), batchKey)
        .addLong(state.getNumber())
        .addLong(itemKey)
        .build();
  }

  static BitSet parseSlots(ByteString slots) {
    return BitSet.valueOf(slots.asReadOnlyByteBuffer());
  }

  static ByteString encodeSlots(BitSet slots) {
    return ByteString.copyFrom(slots.toByteArray());
  }
}
