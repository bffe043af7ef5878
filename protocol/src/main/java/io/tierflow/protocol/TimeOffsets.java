package io.tierflow.protocol;

import io.tierflow.protocol.schema.TimeOffset;
import io.tierflow.protocol.schema.TimeOffsetRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * By how much each slot's time is ahead of its partition's calendar time. There is no range unless
 * a clock error has been corrected.
 *
 * @param ranges disjoint and in slot order
 */
public record TimeOffsets(List<TimeOffsetRange> ranges) {
  public static final TimeOffsets NONE = new TimeOffsets(List.of());

  /** Returns the offsets that {@code offsetOfSlot} gives. It takes a call for every slot. */
  public static TimeOffsets computeOffsets(IntFunction<TimeOffset> offsetOfSlot) {
    List<TimeOffsetRange> ranges = new ArrayList<>();
    for (int start = 0; start < Slots.COUNT; ) {
      TimeOffset offset = offsetOfSlot.apply(start);
      int end = start + 1;
      while (end < Slots.COUNT && offsetOfSlot.apply(end).equals(offset)) {
        end++;
      }
      if (offset.getMillis() != 0) {
        ranges.add(
            TimeOffsetRange.newBuilder()
                .setSlots(Slots.createRange(start, end))
                .setOffset(offset)
                .build());
      }
      start = end;
    }
    return new TimeOffsets(List.copyOf(ranges));
  }

  public TimeOffset getOffset(int slot) {
    int low = 0;
    int high = ranges.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      TimeOffsetRange range = ranges.get(middle);
      if (slot < range.getSlots().getStart()) {
        high = middle;
      } else if (slot >= range.getSlots().getEnd()) {
        low = middle + 1;
      } else {
        return range.getOffset();
      }
    }
    return TimeOffset.getDefaultInstance();
  }

  public long getOffsetMillis(int slot) {
    return getOffset(slot).getMillis();
  }
}
