package io.tierflow.engine.job;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.SlotRange;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * A Bloom filter of job types for each slot. It is stored by filter bit, so finding the slots of a
 * type intersects four bit sets, however many slots there are.
 */
final class SlotTypeFilter {
  /** With this many types, a slot's filter matches most other types too. */
  static final int SATURATING_TYPE_COUNT = 512;

  private static final int FILTER_BITS = 1_024;
  private static final int HASH_COUNT = 4;

  private final Map<Integer, BitSet> slotsByBit = new HashMap<>();
  private final BitSet saturatedSlots = new BitSet();

  /** FNV-1a, followed by a multiplication that spreads the last bytes over all bits. */
  static long hashType(ByteString encodedType) {
    long hash = 0xCBF29CE484222325L;
    for (int index = 0; index < encodedType.size(); index++) {
      hash = (hash ^ (encodedType.byteAt(index) & 0xFF)) * 0x100000001B3L;
    }
    hash = (hash ^ hash >>> 32) * 0x9E3779B97F4A7C15L;
    return hash ^ hash >>> 29;
  }

  /** Adds the type of the backlog key {@code key} to the filter of its slot. */
  void addKey(ByteString key) {
    long typeHash = hashType(BacklogKeys.getEncodedType(key));
    for (int index = 0; index < HASH_COUNT; index++) {
      slotsByBit
          .computeIfAbsent(getBit(typeHash, index), _ -> new BitSet())
          .set(BacklogKeys.getSlot(key));
    }
  }

  /** From now on, {@code slot} matches every type. */
  void saturateSlot(int slot) {
    saturatedSlots.set(slot);
  }

  void clearSlots(SlotRange slots) {
    saturatedSlots.clear(slots.getStart(), slots.getEnd());
    slotsByBit.values().forEach(each -> each.clear(slots.getStart(), slots.getEnd()));
  }

  /** Returns a superset of the slots that have had the type with {@code typeHash}. */
  BitSet findSlots(long typeHash) {
    BitSet slots = (BitSet) getSlots(typeHash, 0).clone();
    for (int index = 1; index < HASH_COUNT; index++) {
      slots.and(getSlots(typeHash, index));
    }
    slots.or(saturatedSlots);
    return slots;
  }

  private BitSet getSlots(long typeHash, int index) {
    return slotsByBit.getOrDefault(getBit(typeHash, index), new BitSet(0));
  }

  private static int getBit(long typeHash, int index) {
    return (int) (typeHash >>> (index * Long.SIZE / HASH_COUNT)) & (FILTER_BITS - 1);
  }
}
