package io.tierflow.protocol;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.NavigableMap;

/** Public keys are {@code slot << 49 | counter}, so a key stays valid when its slot moves. */
public final class Keys {
  public static final int COUNTER_BITS = 49;

  /** Lower values are reserved for the control group's deployment and definition keys. */
  public static final long FIRST_COUNTER = 1L << 28;

  private Keys() {}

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
