package io.tierflow.storage.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.function.IntFunction;

/** Finds the records of a write buffer by key, with open addressing. */
final class HashIndex {
  static final int ABSENT = -1;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Clients choose parts of keys, and must not be able to choose collisions. */
  private static final long SEED = new SecureRandom().nextLong();

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final IntFunction<byte[]> keyReader;

  /** An element is 0, or a key's hash above its record's address plus one. At most half full. */
  private long[] table = new long[256];

  private int recordCount;

  HashIndex(IntFunction<byte[]> keyReader) {
    this.keyReader = keyReader;
  }

  static int computeHash(byte[] key) {
    long state = mixBits(SEED + key.length);
    int offset = 0;
    for (; offset + Long.BYTES <= key.length; offset += Long.BYTES) {
      state = mixBits(state ^ (long) WORDS.get(key, offset));
    }
    long lastWord = 0;
    for (; offset < key.length; offset++) {
      lastWord = lastWord << Byte.SIZE | (key[offset] & 0xFF);
    }
    return Long.hashCode(mixBits(state ^ lastWord));
  }

  private static long mixBits(long bits) {
    return bits * MULTIPLIER ^ Math.multiplyHigh(bits, MULTIPLIER);
  }

  /** Returns the address of the record with {@code key}, or {@link #ABSENT}. */
  int findRecord(byte[] key, int hash) {
    int mask = table.length - 1;
    for (int index = hash & mask; table[index] != 0; index = (index + 1) & mask) {
      int address = (int) table[index] - 1;
      if (getHash(table[index]) == hash && Arrays.equals(key, keyReader.apply(address))) {
        return address;
      }
    }
    return ABSENT;
  }

  /**
   * Returns the likeliest record for {@code hash} without comparing keys, or else the address 0. It
   * has no branch, whose misprediction would keep the misses of several calls from overlapping.
   */
  int guessRecord(int hash) {
    long element = table[hash & (table.length - 1)];
    int difference = getHash(element) ^ hash;
    int matchMask = ~((difference | -difference) >> 31);
    return Math.max(0, (int) element - 1) & matchMask;
  }

  /** Requires that the record's key is absent. */
  void addRecord(int hash, int address) {
    if (++recordCount > table.length / 2) {
      long[] oldTable = table;
      table = new long[2 * oldTable.length];
      for (long element : oldTable) {
        if (element != 0) {
          insertElement(element);
        }
      }
    }
    insertElement((long) hash << Integer.SIZE | (address + 1));
  }

  private void insertElement(long element) {
    int mask = table.length - 1;
    int index = getHash(element) & mask;
    while (table[index] != 0) {
      index = (index + 1) & mask;
    }
    table[index] = element;
  }

  private static int getHash(long element) {
    return (int) (element >>> Integer.SIZE);
  }
}
