package io.tierflow.storage.state.table;

import io.tierflow.protocol.Slots;
import java.util.function.IntUnaryOperator;

/**
 * Narrows a search among sorted keys by their first two bytes, which are their slot. Each step of a
 * binary search in a table's index costs two cache misses, and this replaces about half of them.
 */
public final class PrefixDirectory {
  /** Keeps this heap memory at a few percent of the block, which a budget bounds. */
  private static final int MIN_KEYS_PER_BUCKET = 4;

  private final int firstPrefix;
  private final int shift;

  /** The number of keys below each bucket of prefixes, and then the number of all keys. */
  private final int[] lowerKeyCounts;

  /** {@code prefixOfKey} takes the index of a key. */
  PrefixDirectory(int keyCount, IntUnaryOperator prefixOfKey) {
    firstPrefix = keyCount == 0 ? 0 : prefixOfKey.applyAsInt(0);
    int span = 0;
    // The keys of the namespaces follow far above all slots, and share the last bucket.
    for (int index = keyCount - 1; index >= 0 && span == 0; index--) {
      int prefix = prefixOfKey.applyAsInt(index);
      span = prefix < Slots.COUNT ? prefix - firstPrefix + 1 : 0;
    }
    int bits = 0;
    while (span >>> bits > keyCount / MIN_KEYS_PER_BUCKET) {
      bits++;
    }
    shift = bits;
    lowerKeyCounts = new int[(span >>> shift) + 2];
    for (int index = 0; index < keyCount; index++) {
      lowerKeyCounts[findBucket(prefixOfKey.applyAsInt(index)) + 1]++;
    }
    for (int bucket = 1; bucket < lowerKeyCounts.length; bucket++) {
      lowerKeyCounts[bucket] += lowerKeyCounts[bucket - 1];
    }
  }

  /** Pads a short key with zeros, which keeps the order of keys. */
  public static int getPrefix(byte[] key) {
    int first = key.length > 0 ? key[0] & 0xFF : 0;
    int second = key.length > 1 ? key[1] & 0xFF : 0;
    return first << Byte.SIZE | second;
  }

  /** The result never decreases as {@code prefix} grows. */
  int findBucket(int prefix) {
    return Math.clamp((prefix - firstPrefix) >> shift, 0, lowerKeyCounts.length - 2);
  }

  /** {@code bucket} may be one beyond the last. */
  int countKeysBelow(int bucket) {
    return lowerKeyCounts[bucket];
  }
}
