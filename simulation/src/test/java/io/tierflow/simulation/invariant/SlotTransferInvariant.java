package io.tierflow.simulation.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.TextFormat;
import io.tierflow.partition.compression.DecompressingReader;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.TimeOffsets;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.simulation.cluster.ClusterObserver;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A target acquires exactly the records that the source released, and released records do not
 * change. The first store that shows an acquisition has no later mutation of the slots, because no
 * engine serves them before its own store shows it.
 */
public final class SlotTransferInvariant implements ClusterObserver {
  static final ByteString HEADER_KEY =
      StorageKeys.getPrefix(StorageKeys.PARTITION_NAMESPACE).concat(ByteString.copyFromUtf8("h"));

  /** The last header that a store held while it owned the slots. */
  private final Map<SlotAssignment, PartitionHeader> ownerHeaders = new LinkedHashMap<>();

  private final Map<Long, List<KeyValue>> recordsByEpoch = new HashMap<>();
  private final Set<Long> acquiredEpochs = new HashSet<>();
  private final Map<ByteString, SlotDirectoryRecord> directoryByBytes = new HashMap<>();

  @Override
  public void onStoreWritten(
      int nodeId, int groupId, long appliedIndex, SimulatedKeyValueStore store) {
    ByteString bytes = groupId == 0 ? null : store.get(SlotOwnershipInvariant.DIRECTORY_KEY);
    if (bytes == null) {
      return;
    }
    PartitionHeader header =
        parseRecord(
            PartitionHeader.parser(),
            Objects.requireNonNullElse(store.get(HEADER_KEY), ByteString.EMPTY));
    SlotDirectoryRecord directory =
        directoryByBytes.computeIfAbsent(
            bytes, _ -> parseRecord(SlotDirectoryRecord.parser(), bytes));
    for (SlotDirectoryRecord.Entry entry : directory.getEntriesList()) {
      SlotAssignment assignment = entry.getAssignment();
      if (entry.getHasReleasedCopy()) {
        checkRecords(assignment, store);
      } else if (assignment.getPartitionId() == groupId) {
        if (acquiredEpochs.add(assignment.getEpoch())) {
          checkRecords(assignment, store);
          checkHeader(assignment, header);
        }
        ownerHeaders.put(assignment, header);
      }
    }
  }

  private void checkRecords(SlotAssignment assignment, SimulatedKeyValueStore store) {
    SlotRange slots = assignment.getSlots();
    KeyRange range =
        new KeyRange(
            StorageKeys.getPrefix(slots.getStart()), StorageKeys.getPrefix(slots.getEnd()));
    List<KeyValue> records =
        new DecompressingReader(store, SlotTransferInvariant::reportMissingDictionary)
            .scan(List.of(range), Integer.MAX_VALUE, Integer.MAX_VALUE)
            .getFirst();
    List<KeyValue> expected = recordsByEpoch.computeIfAbsent(assignment.getEpoch(), _ -> records);
    Violation.require(
        records.equals(expected),
        "the acquired records are the released records",
        () ->
            "move %d differs in the keys %s"
                .formatted(
                    assignment.getEpoch(),
                    Stream.concat(records.stream(), expected.stream())
                        .filter(record -> records.contains(record) != expected.contains(record))
                        .map(record -> TextFormat.escapeBytes(record.key()))
                        .distinct()
                        .toList()));
  }

  static void reportMissingDictionary(int dictionaryId) {
    Violation.require(
        false, "a store holds the dictionaries of its values", () -> "id " + dictionaryId);
  }

  private void checkHeader(SlotAssignment assignment, PartitionHeader header) {
    ownerHeaders.forEach((owned, earlier) ->
        Violation.require(
            owned.getEpoch() >= assignment.getEpoch()
                || !Slots.containsSlot(owned.getSlots(), assignment.getSlots().getStart())
                || (header.getNextKeyCounter() >= earlier.getNextKeyCounter()
                    && getSlotTimeMillis(header, assignment)
                        >= getSlotTimeMillis(earlier, assignment)
                    && header.getDeploymentSequence() >= earlier.getDeploymentSequence()),
            "a slot's key counter, time and deployments never go back",
            () -> earlier + " became " + header));
  }

  private static long getSlotTimeMillis(PartitionHeader header, SlotAssignment assignment) {
    return header.getTimeMillis()
        + new TimeOffsets(header.getTimeOffsetsList())
            .getOffsetMillis(assignment.getSlots().getStart());
  }

  static <T> T parseRecord(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
