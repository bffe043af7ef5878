package io.tierflow.engine.job;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.runtime.KeyRange;

/** The keys of the backlog index: a slot, a job type and a sequence. */
final class BacklogKeys {
  /** The entries of jobs in backoff have this type, for which no worker can ask. */
  static final String BACKOFF_TYPE = "";

  private BacklogKeys() {}

  static ByteString createKey(int slot, String type, long sequence) {
    return RecordKind.BACKLOG.startKey(slot).addString(type).addLong(sequence).build();
  }

  static KeyRange createSlotRange(int slot) {
    return RecordKind.BACKLOG.startKey(slot).buildRange();
  }

  static KeyRange createTypeRange(int slot, String type) {
    return RecordKind.BACKLOG.startKey(slot).addString(type).buildRange();
  }

  static int getSlot(ByteString key) {
    return StorageKeys.getSlotOrNamespace(key);
  }

  /** Returns the part of {@code key} that identifies its type. A long type is a digest. */
  static ByteString getEncodedType(ByteString key) {
    return key.substring(KeyBuilder.HEADER_BYTES, key.size() - Long.BYTES);
  }

  static ByteString encodeType(String type) {
    return getEncodedType(createKey(0, type, 0));
  }

  /** Returns a key that follows all entries with the slot and type of {@code key}. */
  static ByteString createKeyAfterType(ByteString key) {
    // A sequence is not negative, so its first byte is below 0x80.
    return key.substring(0, key.size() - Long.BYTES).concat(ByteString.fromHex("80"));
  }
}
