package io.tierflow.engine.index;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.SlotRange;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells each index which of the acquired slots it must scan, and from which key. */
public final class SlotProbe {
  /**
   * Bounds the time for which one batch occupies the event loop, to a few milliseconds. Each later
   * batch waits for a commit and its apply, and so do the calls that need its slots.
   */
  private static final int MAX_SLOTS_PER_BATCH = 4_096;

  /** An index that treats an acquired slot as unknown until it is probed. */
  public interface ProbedIndex {
    RecordKind getKind();

    /**
     * Every entry that the slot had when it was acquired, and still has, is at or after {@code
     * lowerBound}, which is null if there is none. The index itself notes those added since.
     */
    void onSlotProbed(int slot, @Nullable ByteString lowerBound);

    /** Follows each batch of {@link #onSlotProbed} calls. */
    void onBatchProbed();
  }

  private final EngineHost host;
  private final List<ProbedIndex> indexes;
  private final BitSet waitingSlots = new BitSet();

  /** The slots of the batch in progress that have not been released since it began. */
  private final BitSet probedSlots = new BitSet();

  private boolean isProbing;

  public SlotProbe(EngineHost host, List<ProbedIndex> indexes) {
    indexes.forEach(index -> index.getKind().requireIndex());
    this.host = host;
    this.indexes = indexes;
  }

  public void acquireSlots(SlotRange slots) {
    releaseSlots(slots);
    waitingSlots.set(slots.getStart(), slots.getEnd());
    probeSlots();
  }

  public void releaseSlots(SlotRange slots) {
    waitingSlots.clear(slots.getStart(), slots.getEnd());
    probedSlots.clear(slots.getStart(), slots.getEnd());
  }

  private void probeSlots() {
    if (isProbing || waitingSlots.isEmpty()) {
      return;
    }
    List<Integer> slots = waitingSlots.stream().limit(MAX_SLOTS_PER_BATCH).boxed().toList();
    slots.forEach(waitingSlots::clear);
    slots.forEach(probedSlots::set);
    isProbing = true;
    host.findIndexBounds(
        slots,
        bounds -> {
          isProbing = false;
          for (int index = 0; index < slots.size(); index++) {
            reportSlot(slots.get(index), bounds.get(index));
          }
          indexes.forEach(ProbedIndex::onBatchProbed);
          probeSlots();
        });
  }

  private void reportSlot(int slot, List<ByteString> bounds) {
    if (probedSlots.get(slot)) {
      probedSlots.clear(slot);
      indexes.forEach(index -> index.onSlotProbed(slot, findBound(bounds, index.getKind())));
    }
  }

  private static @Nullable ByteString findBound(List<ByteString> bounds, RecordKind kind) {
    for (ByteString bound : bounds) {
      if (kind.isKindOf(bound)) {
        return bound;
      }
    }
    return null;
  }
}
