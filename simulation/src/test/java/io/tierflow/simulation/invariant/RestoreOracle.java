package io.tierflow.simulation.invariant;

import io.tierflow.control.state.Groups;
import io.tierflow.partition.compression.DecompressingReader;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.TimeOffsets;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.simulation.cluster.ClusterObserver;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Copies each partition's store at the end of each checkpoint, from the entries that replicas
 * apply, and compares a restored cluster with one of those cuts. It reads no backup.
 */
public final class RestoreOracle implements ClusterObserver {
  private static final KeyRange ALL_SLOTS =
      new KeyRange(StorageKeys.getPrefix(0), StorageKeys.getPrefix(Slots.COUNT));

  /** By partition, the store before the first entry of each checkpoint. */
  private final Map<Integer, NavigableMap<Long, SimulatedKeyValueStore>> storesByPartition =
      new TreeMap<>();

  private long maxKeyCounter;
  private long maxCheckpoint;

  private record SlotCopy(SimulatedKeyValueStore store, PartitionHeader header) {}

  @Override
  public void beforeEntriesApplied(
      int groupId, SimulatedKeyValueStore store, List<MutationBatch> entries) {
    if (groupId == Groups.CONTROL_GROUP_ID) {
      return;
    }
    PartitionRecords records = PartitionRecords.readFrom(store);
    for (int index = 0; index < entries.size(); index++) {
      long checkpoint = records.parseHeader().getCheckpoint();
      records = records.applyEntry(entries.get(index));
      PartitionHeader header = records.parseHeader();
      maxKeyCounter = Math.max(maxKeyCounter, header.getNextKeyCounter());
      maxCheckpoint = Math.max(maxCheckpoint, header.getCheckpoint());
      if (header.getCheckpoint() > checkpoint) {
        List<MutationBatch> earlierEntries = entries.subList(0, index);
        storesByPartition
            .computeIfAbsent(groupId, _ -> new TreeMap<>())
            .computeIfAbsent(header.getCheckpoint(), _ -> copyStore(store, earlierEntries));
      }
    }
  }

  /** Requires that {@code target} has loaded the backup, and has not served yet. */
  public void verifyRecords(long checkpoint, SimulatedCluster target) {
    verifyRecords(checkpoint, findNewestStores(target).values());
    Violation.require(
        target.getNewestMetadata().getPurgeWatermarkMillis() == 0,
        "a restore purges no message before its slots have reported",
        () -> target.getNewestMetadata().getPurgeWatermarkMillis());
  }

  /** Requires that {@code stores} together have exactly the slots' records of the cut. */
  public void verifyRecords(long checkpoint, Collection<SimulatedKeyValueStore> stores) {
    SlotCopy[] copyBySlot = selectCopies(checkpoint);
    Set<KeyValue> expected = new HashSet<>();
    for (SlotCopy copy : new HashSet<>(Arrays.asList(copyBySlot))) {
      readSlotRecords(copy.store()).stream()
          .filter(record -> copy.equals(copyBySlot[StorageKeys.getSlotOrNamespace(record.key())]))
          .forEach(expected::add);
    }
    List<KeyValue> actual = new ArrayList<>();
    stores.forEach(store -> actual.addAll(readSlotRecords(store)));
    Violation.require(
        actual.size() == expected.size() && expected.containsAll(actual),
        "a restore has exactly the records of the cut",
        () ->
            "checkpoint %d has %d records, and the restore %d, of which %d differ"
                .formatted(
                    checkpoint,
                    expected.size(),
                    actual.size(),
                    actual.stream().filter(record -> !expected.contains(record)).count()));
  }

  /** Requires that every partition of {@code target} has committed the finish of the restore. */
  public void verifyHeaders(long checkpoint, SimulatedCluster target) {
    SlotCopy[] copyBySlot = selectCopies(checkpoint);
    findNewestStores(target)
        .forEach((partitionId, store) -> {
          PartitionHeader header = readHeader(store);
          BitSet slots = SlotOwnershipInvariant.readOwnedSlots(partitionId, store);
          Violation.require(
              slots.isEmpty()
                  || (header.getNextKeyCounter() > maxKeyCounter
                      && header.getCheckpoint() > maxCheckpoint),
              "a restore reuses no key and no checkpoint",
              () -> header + " after " + maxKeyCounter + " and " + maxCheckpoint);
          slots.stream()
              .forEach(slot ->
                  Violation.require(
                      getSlotMillis(header, slot) >= getSlotMillis(copyBySlot[slot].header(), slot),
                      "a restore moves no slot's time back",
                      () -> copyBySlot[slot].header() + " became " + header));
        });
  }

  /** Whether each partition has a replica whose store shows the end of a restore. */
  public static boolean hasFinished(SimulatedCluster target) {
    return findNewestStores(target).values().stream()
        .noneMatch(store -> readHeader(store).getIsRestoring());
  }

  /** In a consistent cut a slot has at most one owner, or else is between two. */
  private SlotCopy[] selectCopies(long checkpoint) {
    SlotCopy[] copyBySlot = new SlotCopy[Slots.COUNT];
    NavigableMap<Long, List<Runnable>> fillsByPriority = new TreeMap<>();
    storesByPartition.forEach((partitionId, stores) -> {
      Map.Entry<Long, SimulatedKeyValueStore> end = stores.higherEntry(checkpoint);
      if (end == null) {
        return;
      }
      SlotCopy copy = new SlotCopy(end.getValue(), readHeader(end.getValue()));
      SlotDirectoryRecord directory =
          PartitionRecords.readFrom(copy.store()).parseDirectory(Group.getDefaultInstance());
      for (SlotDirectoryRecord.Entry entry : directory.getEntriesList()) {
        SlotAssignment assignment = entry.getAssignment();
        boolean isOwner = assignment.getPartitionId() == partitionId;
        SlotRange slots = assignment.getSlots();
        if (isOwner || entry.getHasReleasedCopy()) {
          fillsByPriority
              .computeIfAbsent(
                  isOwner ? Long.MAX_VALUE : assignment.getEpoch(), _ -> new ArrayList<>())
              .add(() -> Arrays.fill(copyBySlot, slots.getStart(), slots.getEnd(), copy));
        }
      }
    });
    fillsByPriority.values().forEach(fills -> fills.forEach(Runnable::run));
    Violation.require(
        !Arrays.asList(copyBySlot).contains(null),
        "a backup's cut has every slot",
        () -> checkpoint);
    return copyBySlot;
  }

  private static Map<Integer, SimulatedKeyValueStore> findNewestStores(SimulatedCluster cluster) {
    Map<Integer, SimulatedKeyValueStore> storeByPartition = new TreeMap<>();
    BinaryOperator<SimulatedKeyValueStore> selectNewer =
        BinaryOperator.maxBy(
            Comparator.comparingLong(store -> StoreRecords.readAppliedState(store).getIndex()));
    for (Machine machine : cluster.getMachines()) {
      machine
          .getDisk()
          .getState()
          .getStores()
          .forEach((groupId, store) -> {
            if (groupId != Groups.CONTROL_GROUP_ID && !store.isDamaged()) {
              storeByPartition.merge(groupId, store, selectNewer);
            }
          });
    }
    return storeByPartition;
  }

  private static SimulatedKeyValueStore copyStore(
      SimulatedKeyValueStore store, List<MutationBatch> laterEntries) {
    SimulatedKeyValueStore copy = new SimulatedKeyValueStore();
    copy.write(List.of(StoreRecords.createPutBatch(store.getRecords())));
    copy.write(laterEntries);
    return copy;
  }

  private static List<KeyValue> readSlotRecords(SimulatedKeyValueStore store) {
    return new DecompressingReader(store, SlotTransferInvariant::reportMissingDictionary)
        .scan(List.of(ALL_SLOTS), Integer.MAX_VALUE, Integer.MAX_VALUE)
        .getFirst();
  }

  private static PartitionHeader readHeader(SimulatedKeyValueStore store) {
    return PartitionRecords.readFrom(store).parseHeader();
  }

  private static long getSlotMillis(PartitionHeader header, int slot) {
    return header.getTimeMillis()
        + new TimeOffsets(header.getTimeOffsetsList()).getOffsetMillis(slot);
  }
}
