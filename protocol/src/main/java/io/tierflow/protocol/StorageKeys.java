package io.tierflow.protocol;

import com.google.protobuf.ByteString;

/**
 * The layout of a group's key-value store. Every key starts with two big-endian bytes: a slot, or
 * one of the namespaces above all slots. A slot is therefore one key range.
 */
public final class StorageKeys {
  /** Engine records of the whole partition, such as definitions. They do not move with slots. */
  public static final int DEFINITION_NAMESPACE = 0xFF00;

  /** The key counter, partition time and slot ownership. */
  public static final int PARTITION_NAMESPACE = 0xFF01;

  /** The replica driver's applied position and configuration. */
  public static final int RAFT_NAMESPACE = 0xFF02;

  /**
   * In a slot, the third byte is the record's kind. The kinds from this one on are indexes, whose
   * first keys every replica tracks.
   */
  public static final int FIRST_INDEX_KIND = 0x20;

  public static final int INDEX_KIND_COUNT = 16;

  private StorageKeys() {}

  /** Returns the lowest key of a slot or namespace, which is also the end of the preceding one. */
  public static ByteString getPrefix(int slotOrNamespace) {
    return ByteString.copyFrom(new byte[] {(byte) (slotOrNamespace >>> 8), (byte) slotOrNamespace});
  }

  public static int getSlotOrNamespace(ByteString key) {
    return (key.byteAt(0) & 0xFF) << 8 | (key.byteAt(1) & 0xFF);
  }

  /** Returns the byte that follows the slot or namespace, or 0 if the key ends before it. */
  public static int getKind(ByteString key) {
    return key.size() > 2 ? key.byteAt(2) & 0xFF : 0;
  }
}
