package io.tierflow.protocol;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;

/** Public keys are {@code slot << 49 | counter}, so a key stays valid when its slot moves. */
public final class Keys {
  public static final int COUNTER_BITS = 49;

  /** Lower values are reserved for the control group's deployment and definition keys. */
  public static final long FIRST_COUNTER = 1L << 28;

  /** The start of 2024, from which the keys after a restore count. */
  public static final long RESTORE_EPOCH_MILLIS = 1_704_067_200_000L;

  /**
   * The start of 2025. The counters of an earlier restore could be those of a cluster without one.
   */
  public static final long MIN_RESTORE_MILLIS = 1_735_689_600_000L;

  /** A restore after this time, in 2054, would leave less than a tenth of the counters. */
  public static final long MAX_RESTORE_MILLIS = RESTORE_EPOCH_MILLIS + 960_000_000_000L;

  /** The counters that a restored partition may use at once while it is ahead of the time. */
  public static final long MAX_COUNTER_BURST = getCounterIncrement(1_000);

  /** Covers a burst, the commands that ran past the limit, and the skew of correct clocks. */
  private static final long COUNTER_TOLERANCE = 4 * MAX_COUNTER_BURST;

  /** The counters of 3 days. A larger margin would let repeated clock errors exhaust them. */
  private static final long UNKNOWN_COUNTER_MARGIN = 1L << 37;

  private Keys() {}

  /**
   * Returns the least counter after a restore at {@code timeMillis}. It grows by 2^19 a second,
   * which a restored partition may not outrun, so it exceeds the keys that the backup lacks and
   * those of every earlier restore. See journal/backup.md.
   */
  public static long getRestoredCounter(long timeMillis) {
    return getCounterIncrement(Math.max(0, timeMillis - RESTORE_EPOCH_MILLIS));
  }

  /** Returns by how much {@link #getRestoredCounter} grows in {@code durationMillis}. */
  public static long getCounterIncrement(long durationMillis) {
    return (durationMillis << 16) / 125;
  }

  /**
   * Returns the least counter after a restore at {@code finishMillis} of a cluster that was itself
   * restored, and had {@code sourceCounter} at {@code sourceMillis}. It exceeds the time's counter
   * only if a clock was wrong.
   */
  public static long getCounterAfterSource(
      long sourceCounter, long sourceMillis, long finishMillis) {
    long finishCounter = getRestoredCounter(finishMillis);
    long pointCounter = getRestoredCounter(sourceMillis);
    long elapsedCount = finishCounter - pointCounter;
    boolean isOrdered = elapsedCount > -COUNTER_TOLERANCE;
    if (isOrdered && sourceCounter <= Math.min(pointCounter, finishCounter)) {
      return finishCounter;
    }
    long margin =
        isOrdered && elapsedCount < UNKNOWN_COUNTER_MARGIN
            ? elapsedCount + COUNTER_TOLERANCE
            : computeUnknownMargin(finishMillis);
    return Math.max(finishCounter, sourceCounter + margin);
  }

  /** Pseudorandom, so that two restores of one point differ. */
  private static long computeUnknownMargin(long finishMillis) {
    return new SplittableRandom(finishMillis)
        .nextLong(UNKNOWN_COUNTER_MARGIN, 2 * UNKNOWN_COUNTER_MARGIN);
  }

  /**
   * Like {@link #getRestoredCounter}, for the control group's keys, at 2^11 a second. Their
   * counters stay below {@link #FIRST_COUNTER}, so the high bits of the time take the position of
   * the slot. If {@code sourceKey}, the last key of the point, is ahead of the time, a clock was
   * wrong, and the result exceeds it by a margin for the lost deployments.
   */
  public static long getRestoredDefinitionKey(long timeMillis, long sourceKey) {
    long countPerSlot = FIRST_COUNTER / 2;
    long sourceCounter = (getSlot(sourceKey) * countPerSlot + getCounter(sourceKey)) << 8;
    long counter = getRestoredCounter(timeMillis);
    long count =
        (sourceCounter < counter ? counter : sourceCounter + computeUnknownMargin(timeMillis)) >> 8;
    return createKey((int) (count / countPerSlot), count % countPerSlot);
  }

  public static long createKey(int slot, long counter) {
    return (long) slot << COUNTER_BITS | counter;
  }

  /** Returns a valid slot for any input, so that an unknown key is answered by a partition. */
  public static int getSlot(long key) {
    return (int) (key >>> COUNTER_BITS) & (Slots.COUNT - 1);
  }

  /** Returns a view of the entries of {@code valuesByKey} whose keys are in {@code slot}. */
  public static <V> Map<Long, V> getSlotEntries(NavigableMap<Long, V> valuesByKey, int slot) {
    return valuesByKey.subMap(createKey(slot, 0), true, createKey(slot, getCounter(-1)), true);
  }

  /** A variable has no generated key, so searches derive one. The history store persists it. */
  public static long computeVariableKey(long scopeKey, String name) {
    ByteString digest = Deployments.computeDigest(ByteString.copyFromUtf8(scopeKey + " " + name));
    return digest.asReadOnlyByteBuffer().getLong() >>> 1;
  }

  public static long getCounter(long key) {
    return key & ((1L << COUNTER_BITS) - 1);
  }
}
