package io.tierflow.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.protocol.schema.SlotRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;

/** The fixed set of slots to which all workflow state belongs. */
public final class Slots {
  public static final int BITS = 14;
  public static final int COUNT = 1 << BITS;

  private Slots() {}

  /** The result is part of the disk format: stored subscriptions and messages depend on it. */
  public static int getSlotOfCorrelationKey(String correlationKey) {
    CRC32C crc = new CRC32C();
    crc.update(correlationKey.getBytes(UTF_8));
    // A CRC is linear, so the multiplication is what spreads keys that differ in a few digits.
    return (int) ((crc.getValue() * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - BITS));
  }

  /** Returns the slots from {@code start} inclusive to {@code end} exclusive. */
  public static SlotRange createRange(int start, int end) {
    return SlotRange.newBuilder().setStart(start).setEnd(end).build();
  }

  /** Returns the runs of consecutive {@code slots}, in order. */
  public static List<SlotRange> listRanges(BitSet slots) {
    List<SlotRange> ranges = new ArrayList<>();
    for (int start = slots.nextSetBit(0); start >= 0; ) {
      int end = slots.nextClearBit(start);
      ranges.add(createRange(start, end));
      start = slots.nextSetBit(end);
    }
    return ranges;
  }

  public static boolean containsSlot(SlotRange range, int slot) {
    return slot >= range.getStart() && slot < range.getEnd();
  }
}
