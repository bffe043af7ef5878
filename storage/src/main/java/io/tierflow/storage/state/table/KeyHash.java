package io.tierflow.storage.state.table;

import java.util.HexFormat;

/**
 * The hash of the table format's filters: a preview of Yann Collet's XXH3, with the seed 0. It
 * differs from the released XXH3, so no library has it.
 */
final class KeyHash {
  /** Longer keys need another algorithm. The engine has none, and they bypass the filters. */
  static final int MAX_KEY_BYTES = 240;

  private static final long SMALL_PRIME = 0x9E3779B1L;
  private static final long PRIME_1 = 0x9E3779B185EBCA87L;
  private static final long PRIME_2 = 0xC2B2AE3D27D4EB4FL;
  private static final long PRIME_3 = 0x165667B19E3779F9L;
  private static final byte[] SECRET =
      HexFormat.of()
          .parseHex(
              "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f"
                  + "cb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c"
                  + "3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
                  + "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364"
                  + "eac5ac8334d3ebc3");
  private static final int STRIPE_BYTES = 16;

  private KeyHash() {}

  static long computeHash(byte[] key) {
    return computeHash(key, key.length);
  }

  /**
   * Hashes the start of {@code key}. Returns 0 if {@code length} exceeds {@link #MAX_KEY_BYTES}.
   */
  static long computeHash(byte[] key, int length) {
    if (length <= STRIPE_BYTES) {
      return hashShortKey(key, length);
    }
    if (length > 8 * STRIPE_BYTES) {
      return length > MAX_KEY_BYTES ? 0 : hashLongKey(key, length);
    }
    long sum = length * PRIME_1;
    for (int offset = 0; 2 * offset < length; offset += STRIPE_BYTES) {
      sum += mixStripe(key, offset, 2 * offset);
      sum += mixStripe(key, length - STRIPE_BYTES - offset, 2 * offset + STRIPE_BYTES);
    }
    return spreadBits(sum);
  }

  private static long hashShortKey(byte[] key, int length) {
    if (length > Long.BYTES) {
      long first = readLong(key, 0) ^ readLong(SECRET, 0);
      long last = readLong(key, length - Long.BYTES) ^ readLong(SECRET, Long.BYTES);
      return spreadBits(length + first + last + foldProduct(first, last));
    }
    if (length >= Integer.BYTES) {
      long bits = readInt(key, 0) | readInt(key, length - Integer.BYTES) << Integer.SIZE;
      bits ^= readLong(SECRET, 0);
      bits = length + (bits ^ bits >>> 51) * SMALL_PRIME;
      return spreadBits((bits ^ bits >>> 47) * PRIME_2);
    }
    if (length == 0) {
      return foldProduct(readLong(SECRET, 0), PRIME_2);
    }
    byte[] combined = {key[0], key[length / 2], key[length - 1], (byte) length};
    return spreadBits((readInt(combined, 0) ^ readInt(SECRET, 0)) * PRIME_1);
  }

  private static long hashLongKey(byte[] key, int length) {
    long sum = length * PRIME_1;
    int offset = 0;
    for (; offset < 8 * STRIPE_BYTES; offset += STRIPE_BYTES) {
      sum += mixStripe(key, offset, offset);
    }
    sum = spreadBits(sum);
    for (; offset + STRIPE_BYTES <= length; offset += STRIPE_BYTES) {
      sum += mixStripe(key, offset, offset - 8 * STRIPE_BYTES + 3);
    }
    return spreadBits(
        sum + mixStripe(key, length - STRIPE_BYTES, SECRET.length - STRIPE_BYTES - 1));
  }

  private static long mixStripe(byte[] key, int keyOffset, int secretOffset) {
    return foldProduct(
        readLong(key, keyOffset) ^ readLong(SECRET, secretOffset),
        readLong(key, keyOffset + Long.BYTES) ^ readLong(SECRET, secretOffset + Long.BYTES));
  }

  private static long foldProduct(long left, long right) {
    return left * right ^ Math.unsignedMultiplyHigh(left, right);
  }

  private static long spreadBits(long bits) {
    long product = (bits ^ bits >>> 37) * PRIME_3;
    return product ^ product >>> Integer.SIZE;
  }

  private static long readLong(byte[] bytes, int offset) {
    return (long) TableFormat.LONGS.get(bytes, offset);
  }

  private static long readInt(byte[] bytes, int offset) {
    return Integer.toUnsignedLong((int) TableFormat.INTS.get(bytes, offset));
  }
}
