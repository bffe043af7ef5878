package io.tierflow.simulation.invariant;

import com.google.protobuf.ByteString;
import io.tierflow.partition.compression.DecompressingReader;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The header and the slot directory of a partition after one entry, as they are stored. */
record PartitionRecords(ByteString headerBytes, @Nullable ByteString directoryBytes) {
  static PartitionRecords readFrom(SimulatedKeyValueStore store) {
    return new PartitionRecords(
        Objects.requireNonNullElse(store.get(SlotTransferInvariant.HEADER_KEY), ByteString.EMPTY),
        store.get(SlotOwnershipInvariant.DIRECTORY_KEY));
  }

  PartitionRecords applyEntry(MutationBatch entry) {
    PartitionRecords records = this;
    for (Mutation mutation : entry.getMutationsList()) {
      if (mutation.getKey().equals(SlotTransferInvariant.HEADER_KEY)) {
        records = new PartitionRecords(mutation.getValue(), records.directoryBytes);
      } else if (mutation.getKey().equals(SlotOwnershipInvariant.DIRECTORY_KEY)) {
        records = new PartitionRecords(records.headerBytes, mutation.getValue());
      }
    }
    return records;
  }

  PartitionHeader parseHeader() {
    return SlotTransferInvariant.parseRecord(PartitionHeader.parser(), headerBytes);
  }

  /** Before its first entry, a partition has the initial slots of {@code group}. */
  SlotDirectoryRecord parseDirectory(Group group) {
    if (directoryBytes != null) {
      return SlotTransferInvariant.parseRecord(SlotDirectoryRecord.parser(), directoryBytes);
    }
    SlotDirectoryRecord.Builder directory = SlotDirectoryRecord.newBuilder();
    for (SlotRange slots : group.getInitialSlotsList()) {
      directory
          .addEntriesBuilder()
          .getAssignmentBuilder()
          .setSlots(slots)
          .setPartitionId(group.getGroupId());
    }
    return directory.build();
  }

  /** Returns the uncompressed values that {@code entry} writes to slots. */
  static List<KeyValue> decodeSlotValues(MutationBatch entry) {
    SimulatedKeyValueStore values = new SimulatedKeyValueStore();
    values.write(List.of(entry));
    KeyRange slots = new KeyRange(StorageKeys.getPrefix(0), StorageKeys.getPrefix(Slots.COUNT));
    return new DecompressingReader(values, SlotTransferInvariant::reportMissingDictionary)
        .scan(List.of(slots), Integer.MAX_VALUE, Integer.MAX_VALUE)
        .getFirst();
  }
}
