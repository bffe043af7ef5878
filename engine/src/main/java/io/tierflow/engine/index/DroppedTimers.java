package io.tierflow.engine.index;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.Keys;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The due timers that could neither fire nor be held, and that stay in the index behind its cursor
 * until a retry scans them again. Only the first one per owner is kept.
 */
public final class DroppedTimers {
  /** An owner is an instance, or else the counter 0 or 1 of a slot, for its other instances. */
  private final NavigableMap<Long, ByteString> firstKeysByOwner = new TreeMap<>();

  /** Returns the index key of the first dropped timer, if the instance is an owner. */
  public @Nullable ByteString findFirstKey(long instanceKey) {
    return firstKeysByOwner.get(instanceKey);
  }

  public boolean containsSlot(int slot) {
    return !getFirstKeys(slot).isEmpty();
  }

  public Map<Long, ByteString> getFirstKeysByOwner() {
    return firstKeysByOwner;
  }

  public void addTimer(long ownerKey, ByteString key) {
    firstKeysByOwner.merge(
        ownerKey, key, BinaryOperator.minBy(ByteString.unsignedLexicographicalComparator()));
  }

  /**
   * Removes the timers of {@code slot} from {@code startMillis} on. Returns their earliest due
   * time, or the maximum value.
   */
  long removeTimers(int slot, long startMillis) {
    long earliestMillis = Long.MAX_VALUE;
    for (Iterator<ByteString> keys = getFirstKeys(slot).values().iterator(); keys.hasNext(); ) {
      long dueMillis = DueIndex.getDueMillis(keys.next());
      if (dueMillis >= startMillis) {
        earliestMillis = Math.min(earliestMillis, dueMillis);
        keys.remove();
      }
    }
    return earliestMillis;
  }

  private Map<Long, ByteString> getFirstKeys(int slot) {
    return Keys.getSlotEntries(firstKeysByOwner, slot);
  }
}
