package io.tierflow.engine.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;

/**
 * The bases to which the public keys of one record or section are relative. Each step of an
 * instance generates a few adjacent keys, far from the instance's own, and links refer to each
 * several times.
 *
 * <p>From record version 5, a key is stored as a code: 0 for none, or a short distance from one of
 * eight bases, or {@link #FAR_CODE}. The distance from the first base follows the last, and the key
 * then replaces the oldest of the other bases. Earlier versions have only the first base. A reader
 * that lacks the first base gets wrong keys, but all other fields.
 */
final class KeyBases {
  private static final int FAR_CODE = 1;
  private static final int FIRST_NEAR_CODE = 2;
  private static final int INDEX_BITS = 3;
  private static final int FAR_KEY_COUNT = (1 << INDEX_BITS) - 1;

  /** The code of a near key takes at most two bytes. */
  private static final int MAX_NEAR_DISTANCE = 1_000;

  private static final long[] NO_KEYS = {};

  /** 0 until the first key, which takes its place, unless the record's owner has chosen one. */
  private long firstBase;

  private long[] farKeys = NO_KEYS;
  private int farCount;

  KeyBases(long firstBase) {
    this.firstBase = firstBase;
  }

  void writeKey(long key, RecordWriter writer) {
    if (key == 0) {
      writer.writeLong(0);
    } else if (writer.getVersion() < 5) {
      writer.writeLong(CodedOutputStream.encodeZigZag64(key - firstBase) + 1);
    } else if (!tryWriteNearKey(key, writer)) {
      writer.writeLong(FAR_CODE);
      writer.writeSignedLong(key - firstBase);
      addFarKey(key);
    }
    firstBase = firstBase == 0 ? key : firstBase;
  }

  long readKey(RecordReader reader) {
    long code = reader.readLong();
    if (code == 0) {
      return 0;
    }
    long key;
    if (reader.getVersion() < 5) {
      key = firstBase + CodedInputStream.decodeZigZag64(code - 1);
    } else if (code == FAR_CODE) {
      key = firstBase + reader.readSignedLong();
      addFarKey(key);
    } else {
      long near = code - FIRST_NEAR_CODE;
      key =
          getBase((int) near & FAR_KEY_COUNT)
              + CodedInputStream.decodeZigZag64(near >>> INDEX_BITS);
    }
    firstBase = firstBase == 0 ? key : firstBase;
    return key;
  }

  private boolean tryWriteNearKey(long key, RecordWriter writer) {
    for (int index = Math.min(farCount, FAR_KEY_COUNT); index >= 0; index--) {
      long distance = key - getBase(index);
      if (distance >= -MAX_NEAR_DISTANCE && distance <= MAX_NEAR_DISTANCE) {
        long near = CodedOutputStream.encodeZigZag64(distance) << INDEX_BITS | index;
        writer.writeLong(FIRST_NEAR_CODE + near);
        return true;
      }
    }
    return false;
  }

  private long getBase(int index) {
    return index == 0 ? firstBase : farKeys[index - 1];
  }

  private void addFarKey(long key) {
    farKeys = farCount == 0 ? new long[FAR_KEY_COUNT] : farKeys;
    farKeys[farCount++ % FAR_KEY_COUNT] = key;
  }
}
