package io.tierflow.simulation.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.simulation.cluster.ClusterObserver;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The committed logs of all partitions, sources and targets alike, name one owner per slot epoch.
 */
public final class SlotOwnershipInvariant implements ClusterObserver {
  static final ByteString DIRECTORY_KEY =
      StorageKeys.getPrefix(StorageKeys.PARTITION_NAMESPACE).concat(ByteString.copyFromUtf8("s"));

  private final Set<ByteString> checkedDirectories = new HashSet<>();
  private final Map<Long, Set<SlotAssignment>> assignmentsByEpoch = new HashMap<>();

  /** Returns the slots that a partition's store records as its own. */
  public static BitSet readOwnedSlots(int partitionId, SimulatedKeyValueStore store) {
    BitSet slots = new BitSet();
    for (SlotAssignment assignment : parseDirectory(store.get(DIRECTORY_KEY))) {
      if (assignment.getPartitionId() == partitionId) {
        slots.set(assignment.getSlots().getStart(), assignment.getSlots().getEnd());
      }
    }
    return slots;
  }

  @Override
  public void onStoreWritten(
      int nodeId, int groupId, long appliedIndex, SimulatedKeyValueStore store) {
    ByteString directory = groupId == 0 ? null : store.get(DIRECTORY_KEY);
    if (directory == null
        || !checkedDirectories.add(StorageKeys.getPrefix(groupId).concat(directory))) {
      return;
    }
    for (SlotAssignment assignment : parseDirectory(directory)) {
      if (assignment.getPartitionId() != 0) {
        checkAssignment(assignment);
      }
    }
  }

  private void checkAssignment(SlotAssignment assignment) {
    Set<SlotAssignment> sameEpoch =
        assignmentsByEpoch.computeIfAbsent(assignment.getEpoch(), _ -> new HashSet<>());
    if (!sameEpoch.add(assignment)) {
      return;
    }
    SlotRange slots = assignment.getSlots();
    for (SlotAssignment other : sameEpoch) {
      Violation.require(
          other.getPartitionId() == assignment.getPartitionId()
              || other.getSlots().getEnd() <= slots.getStart()
              || other.getSlots().getStart() >= slots.getEnd(),
          "one owner per slot and epoch",
          () -> assignment + " and " + other);
    }
  }

  private static List<SlotAssignment> parseDirectory(@Nullable ByteString directory) {
    try {
      return SlotDirectoryRecord.parseFrom(directory == null ? ByteString.EMPTY : directory)
          .getEntriesList()
          .stream()
          .map(SlotDirectoryRecord.Entry::getAssignment)
          .toList();
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
