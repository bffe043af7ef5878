package io.tierflow.partition.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** One index of one slot: all of its keys while they are few, and otherwise a lower bound. */
final class IndexHead {
  static final int MAX_KEY_COUNT = 8;

  private static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

  /** Sorted. Unless {@link #isComplete}, it holds only the lower bound. */
  private final List<byte[]> keys = new ArrayList<>(2);

  private boolean isComplete = true;
  private boolean isStale;

  boolean isEmpty() {
    return keys.isEmpty();
  }

  /** Requires that the head is not empty. */
  byte[] getLowerBound() {
    return keys.getFirst();
  }

  /** Whether the lower bound's key was deleted, so that only a scan can find the first key. */
  boolean isStale() {
    return isStale;
  }

  void addKey(byte[] key) {
    int index = Collections.binarySearch(keys, key, KEY_ORDER);
    if (isComplete && index < 0) {
      keys.add(-index - 1, key);
      if (keys.size() > MAX_KEY_COUNT) {
        keepOnlyLowerBound();
      }
    } else if (index == -1) {
      keys.set(0, key);
    }
  }

  void removeKey(byte[] key) {
    if (isComplete) {
      keys.removeIf(known -> Arrays.equals(known, key));
    } else {
      isStale |= Arrays.equals(getLowerBound(), key);
    }
  }

  void removeRange(byte[] start, byte[] end) {
    if (isComplete) {
      keys.removeIf(known -> isInRange(known, start, end));
    } else {
      isStale |= isInRange(getLowerBound(), start, end);
    }
  }

  /** Declares that the index may have keys beyond those that were added. */
  void keepOnlyLowerBound() {
    keys.subList(1, keys.size()).clear();
    isComplete = false;
  }

  private static boolean isInRange(byte[] key, byte[] start, byte[] end) {
    return KEY_ORDER.compare(start, key) <= 0 && KEY_ORDER.compare(key, end) < 0;
  }
}
