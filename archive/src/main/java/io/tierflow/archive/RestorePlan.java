package io.tierflow.archive;

import com.google.protobuf.ByteString;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.OwnedLog;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.archive.schema.SlotOrigin;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The objects of a backup, or of one record of an archive, from which one partition loads its
 * slots, in order. Equal arguments give an equal plan, so a new leader continues at a stored index.
 *
 * @param sequence the record's, or 0 for a backup
 */
public record RestorePlan(
    long sequence, long cutMillis, List<Step> steps, List<SlotOrigin> origins) {
  /**
   * @param slots the ranges of slots, or of namespaces, whose mutations count
   */
  public record Step(StoredObject object, NavigableMap<Integer, SlotRange> slots) {
    /** Blocks. */
    public MutationBatch.Builder readMutations(DataFiles files) throws IOException {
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
    List<Step> steps = new ArrayList<>();
    List<SlotOrigin> origins = new ArrayList<>();
    selectSources(manifest, ownedRanges)
        .forEach((index, origin) -> {
          PartitionBackup partition = manifest.getPartitions(index);
          origins.add(origin);
          addSteps(steps, partition.getDefinitionsList(), List.of(DEFINITIONS));
          addSteps(steps, partition.getBaseList(), origin.getSlotsList());
          addSteps(steps, partition.getLogList(), origin.getSlotsList());
        });
    return new RestorePlan(0, manifest.getCutMillis(), steps, origins);
  }

  /**
   * A slot gets the logs of its owners in the order of their epochs. Each round takes the next
   * epoch of every slot, so an object is read again only if some of its slots have moved.
   */
  public static RestorePlan create(ArchiveRecord record, List<SlotRange> ownedRanges) {
    List<OwnedLog> logs =
        record.getCut().getPartitionsList().stream()
            .flatMap(partition -> partition.getOwnedLogsList().stream())
            .toList();
    BitSet ownedSlots = toBitSet(ownedRanges);
    List<Step> steps = new ArrayList<>();
    long[] epochBySlot = new long[Slots.COUNT];
    Arrays.fill(epochBySlot, -1);
    while (advanceEpochs(logs, epochBySlot)) {
      for (OwnedLog log : logs) {
        BitSet slots = new BitSet();
        for (SlotAssignment owned : log.getSlotsList()) {
          streamSlots(owned)
              .filter(slot -> epochBySlot[slot] == owned.getEpoch())
              .forEach(slots::set);
        }
        slots.and(ownedSlots);
        addSteps(steps, log.getObjectsList(), Slots.listRanges(slots));
      }
    }
    return new RestorePlan(
        record.getSequence(),
        record.getCut().getCutMillis(),
        steps,
        List.copyOf(selectSources(record.getCut(), ownedRanges).values()));
  }

  /** Returns the stored size of the objects before {@code stepIndex}. */
  public long sumSizeBytes(int stepIndex) {
    return steps.subList(0, stepIndex).stream()
        .mapToLong(step -> step.object().getSizeBytes())
        .sum();
  }

  /**
   * Sets each slot to its next epoch in {@code logs}, or to one beyond all. False if none has one.
   */
  private static boolean advanceEpochs(List<OwnedLog> logs, long[] epochBySlot) {
    long[] previousEpochs = epochBySlot.clone();
    Arrays.fill(epochBySlot, Long.MAX_VALUE);
    for (OwnedLog log : logs) {
      for (SlotAssignment owned : log.getSlotsList()) {
        streamSlots(owned)
            .filter(slot -> owned.getEpoch() > previousEpochs[slot])
            .forEach(slot -> epochBySlot[slot] = Math.min(epochBySlot[slot], owned.getEpoch()));
      }
    }
    return Arrays.stream(epochBySlot).anyMatch(epoch -> epoch != Long.MAX_VALUE);
  }

  /** Returns the origins of {@code ownedRanges}, by the index of their partition in {@code cut}. */
  private static Map<Integer, SlotOrigin> selectSources(
      BackupManifest cut, List<SlotRange> ownedRanges) {
    BitSet ownedSlots = toBitSet(ownedRanges);
    SlotSources sources = new SlotSources(cut);
    Map<Integer, SlotOrigin> originByIndex = new TreeMap<>();
    for (int index = 0; index < cut.getPartitionsCount(); index++) {
      PartitionBackup partition = cut.getPartitions(index);
      List<SlotRange> ranges =
          Slots.listRanges(sources.selectSlots(partition.getPartitionId(), ownedSlots));
      if (!ranges.isEmpty()) {
        originByIndex.put(
            index,
            SlotOrigin.newBuilder().addAllSlots(ranges).setHeader(partition.getHeader()).build());
      }
    }
    return originByIndex;
  }

  private static IntStream streamSlots(SlotAssignment assignment) {
    return IntStream.range(assignment.getSlots().getStart(), assignment.getSlots().getEnd());
  }

  private static BitSet toBitSet(List<SlotRange> ranges) {
    BitSet slots = new BitSet();
    ranges.forEach(range -> slots.set(range.getStart(), range.getEnd()));
    return slots;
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
