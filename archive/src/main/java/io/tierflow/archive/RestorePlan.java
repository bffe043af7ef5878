package io.tierflow.archive;

import com.google.protobuf.ByteString;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.archive.schema.SlotOrigin;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.SlotRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The objects from which one partition loads its slots, in order. Equal arguments give an equal
 * plan, so a new leader continues at a stored index.
 */
public record RestorePlan(List<Step> steps, List<SlotOrigin> origins) {
  /**
   * @param slots the ranges of slots, or of namespaces, whose mutations count
   */
  public record Step(StoredObject object, NavigableMap<Integer, SlotRange> slots) {
    /** Blocks. */
    public MutationBatch.Builder readMutations(BackupFiles files) throws IOException {
      MutationBatch.Builder selected = MutationBatch.newBuilder();
      for (Mutation mutation :
          files.readObject(object, MutationBatch.parser()).getMutationsList()) {
        int slot = StorageKeys.getSlotOrNamespace(mutation.getKey());
        if (mutation.hasRangeEnd()) {
          int endSlot = StorageKeys.getSlotOrNamespace(mutation.getRangeEnd());
          findRanges(slot, endSlot + 1).forEach(range -> addClipped(selected, mutation, range));
        } else if (containsSlot(slot)) {
          selected.addMutations(mutation);
        }
      }
      return selected;
    }

    private boolean containsSlot(int slot) {
      Map.Entry<Integer, SlotRange> lower = slots.floorEntry(slot);
      return lower != null && slot < lower.getValue().getEnd();
    }

    private Collection<SlotRange> findRanges(int start, int end) {
      return slots.subMap(containsSlot(start) ? slots.floorKey(start) : start, end).values();
    }
  }

  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();
  private static final SlotRange DEFINITIONS =
      Slots.createRange(StorageKeys.DEFINITION_NAMESPACE, StorageKeys.DEFINITION_NAMESPACE + 1);

  public static RestorePlan create(BackupManifest manifest, List<SlotRange> ownedRanges) {
    BitSet ownedSlots = new BitSet();
    ownedRanges.forEach(range -> ownedSlots.set(range.getStart(), range.getEnd()));
    SlotSources sources = new SlotSources(manifest);
    List<Step> steps = new ArrayList<>();
    List<SlotOrigin> origins = new ArrayList<>();
    for (PartitionBackup partition : manifest.getPartitionsList()) {
      List<SlotRange> ranges =
          Slots.listRanges(sources.selectSlots(partition.getPartitionId(), ownedSlots));
      if (!ranges.isEmpty()) {
        origins.add(
            SlotOrigin.newBuilder().addAllSlots(ranges).setHeader(partition.getHeader()).build());
        addSteps(steps, partition.getDefinitionsList(), List.of(DEFINITIONS));
        addSteps(steps, partition.getBaseList(), ranges);
        addSteps(steps, partition.getLogList(), ranges);
      }
    }
    return new RestorePlan(steps, origins);
  }

  /** Returns the stored size of the objects before {@code stepIndex}. */
  public long sumSizeBytes(int stepIndex) {
    return steps.subList(0, stepIndex).stream()
        .mapToLong(step -> step.object().getSizeBytes())
        .sum();
  }

  private static void addSteps(
      List<Step> steps, List<StoredObject> objects, List<SlotRange> ranges) {
    NavigableMap<Integer, SlotRange> rangeByStart = new TreeMap<>();
    ranges.forEach(range -> rangeByStart.put(range.getStart(), range));
    for (StoredObject object : objects) {
      Step step = new Step(object, rangeByStart);
      if (!step.findRanges(object.getStart(), object.getEnd()).isEmpty()) {
        steps.add(step);
      }
    }
  }

  /** A source deletes whole moves at once, whose other slots may come from another partition. */
  private static void addClipped(MutationBatch.Builder batch, Mutation deletion, SlotRange slots) {
    ByteString start =
        Collections.max(
            List.of(deletion.getKey(), StorageKeys.getPrefix(slots.getStart())), KEY_ORDER);
    ByteString end =
        Collections.min(
            List.of(deletion.getRangeEnd(), StorageKeys.getPrefix(slots.getEnd())), KEY_ORDER);
    if (KEY_ORDER.compare(start, end) < 0) {
      batch.addMutations(Mutation.newBuilder().setKey(start).setRangeEnd(end));
    }
  }
}
