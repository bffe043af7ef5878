package io.tierflow.engine.background;

import com.google.protobuf.ByteString;
import io.tierflow.engine.EngineHost;
import io.tierflow.engine.state.RecordKind;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the first index entry of each acquired slot. The indexes are adjacent, with those that are
 * usually empty first, so one seek per slot tells each of them whether it must scan that slot.
 */
public final class SlotProbe {
  private static final int MAX_SLOTS_PER_SCAN = 256;

  /** An index that treats an acquired slot as unknown until it is probed. */
  public interface ProbedIndex {
    /**
     * Every index entry that the slot had when it was acquired, and still has, is at or after
     * {@code firstKey}. The index itself notes the entries that were added since.
     */
    void onSlotProbed(int slot, ByteString firstKey);

    /** Follows each batch of {@link #onSlotProbed} calls. */
    void onBatchProbed();
  }

  private final EngineHost host;
  private final List<ProbedIndex> indexes;
  private final BitSet waitingSlots = new BitSet();

  /** The slots of the scan in progress that have not been released since it began. */
  private final BitSet scannedSlots = new BitSet();

  private boolean isScanning;

  public SlotProbe(EngineHost host, List<ProbedIndex> indexes) {
    this.host = host;
    this.indexes = indexes;
  }

  /** Returns false if a slot with this first key has no entry of {@code kind}. */
  public static boolean mayHaveEntries(ByteString firstKey, RecordKind kind) {
    return kind.compareToKindOf(firstKey) >= 0;
  }

  public void acquireSlots(SlotRange slots) {
    releaseSlots(slots);
    waitingSlots.set(slots.getStart(), slots.getEnd());
    scanSlots();
  }

  public void releaseSlots(SlotRange slots) {
    waitingSlots.clear(slots.getStart(), slots.getEnd());
    scannedSlots.clear(slots.getStart(), slots.getEnd());
  }

  private void scanSlots() {
    if (isScanning || waitingSlots.isEmpty()) {
      return;
    }
    int[] slots = waitingSlots.stream().limit(MAX_SLOTS_PER_SCAN).toArray();
    List<KeyRange> ranges = new ArrayList<>();
    for (int slot : slots) {
      waitingSlots.clear(slot);
      scannedSlots.set(slot);
      ranges.add(RecordKind.createIndexRange(slot));
    }
    isScanning = true;
    host.scanRanges(
        ranges,
        1,
        pages -> {
          isScanning = false;
          for (int index = 0; index < slots.length; index++) {
            List<KeyValue> page = pages.get(index);
            reportSlot(
                slots[index], page.isEmpty() ? ranges.get(index).end() : page.getFirst().key());
          }
          indexes.forEach(ProbedIndex::onBatchProbed);
          scanSlots();
        });
  }

  private void reportSlot(int slot, ByteString firstKey) {
    if (scannedSlots.get(slot)) {
      scannedSlots.clear(slot);
      indexes.forEach(index -> index.onSlotProbed(slot, firstKey));
    }
  }
}
