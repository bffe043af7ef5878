package io.tierflow.protocol;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.NavigableMap;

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

  private Keys() {}

  /**
   * Returns the least counter after a restore at {@code timeMillis}. It grows by 2^19 a second,
   * which is faster than a partition's, so it exceeds the keys that the backup lacks and those of
   * every earlier restore. See journal/backup.md.
   */
  public static long getRestoredCounter(long timeMillis) {
    return (Math.max(0, timeMillis - RESTORE_EPOCH_MILLIS) << 16) / 125;
  }

  /**
   * Like {@link #getRestoredCounter}, for the control group's keys, at 2^11 a second. Their
   * counters stay below {@link #FIRST_COUNTER}, so the high bits of the time take the position of
   * the slot.
   */
  public static long getRestoredDefinitionKey(long timeMillis) {
    long count = getRestoredCounter(timeMillis) >> 8;
    long countPerSlot = FIRST_COUNTER / 2;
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
