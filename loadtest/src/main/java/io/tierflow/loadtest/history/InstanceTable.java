package io.tierflow.loadtest.history;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** The checker's state of every instance, packed into four bytes each. */
final class InstanceTable {
  /** One byte of an entry. */
  enum Field {
    FLAGS(0),
    /** The number of regular messages that the start variables stood for. */
    INITIAL_MESSAGE_COUNT(8),
    /** The initial count plus the acknowledged regular messages. Unused for depots. */
    MESSAGE_COUNT(16),
    /** A hash of the process instance key, or 0 while it is unknown. */
    KEY_HASH(24);

    private final int shift;

    Field(int shift) {
      this.shift = shift;
    }
  }

  static final int ACKNOWLEDGED = 1;
  static final int ENDED = 2;

  /** A job of the instance waited for its timeout, which also delays its invoice. */
  static final int DELAYED = 4;

  /** The start variables stood for the message that closes the customs stream. */
  static final int INITIALLY_CLOSING = 8;

  private final IntArrayList entries;

  InstanceTable(int expectedCount) {
    entries = new IntArrayList(expectedCount);
  }

  int getSize() {
    return entries.size();
  }

  int getField(int instance, Field field) {
    return instance < entries.size() ? entries.getInt(instance) >>> field.shift & 0xff : 0;
  }

  void setField(int instance, Field field, int value) {
    while (entries.size() <= instance) {
      entries.add(0);
    }
    entries.set(
        instance, (entries.getInt(instance) & ~(0xff << field.shift)) | value << field.shift);
  }

  boolean hasFlag(int instance, int flag) {
    return (getField(instance, Field.FLAGS) & flag) != 0;
  }

  void setFlag(int instance, int flag) {
    setField(instance, Field.FLAGS, getField(instance, Field.FLAGS) | flag);
  }

  /** Records the key, and returns false if another one was seen. Misses 1 of 255 mismatches. */
  boolean recordKey(int instance, long instanceKey) {
    int hash = 1 + Math.floorMod(HashCommon.murmurHash3(instanceKey), 255);
    if (getField(instance, Field.KEY_HASH) == 0) {
      setField(instance, Field.KEY_HASH, hash);
    }
    return getField(instance, Field.KEY_HASH) == hash;
  }
}
