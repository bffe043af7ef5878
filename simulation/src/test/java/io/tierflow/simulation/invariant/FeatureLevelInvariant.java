package io.tierflow.simulation.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.simulation.cluster.ClusterObserver;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * No envelope and no header exceeds the level that the control group has committed, no record
 * exceeds the header of its entry, and no header's level goes back.
 */
public final class FeatureLevelInvariant implements ClusterObserver {
  /** Row 0 of table 0 in the control group's store. */
  private static final ByteString CONTROL_HEADER_KEY = ByteString.copyFrom(new byte[10]);

  private final IntSupplier maxBuildLevel;
  private int clusterLevel;

  /**
   * {@code maxBuildLevel} returns the highest level that any machine's build supports. {@code
   * initialLevel} is that of the machines' disks, or 0.
   */
  public FeatureLevelInvariant(IntSupplier maxBuildLevel, int initialLevel) {
    clusterLevel = Math.max(FeatureLevels.SUPPORTED.getMin(), initialLevel);
    this.maxBuildLevel = maxBuildLevel;
  }

  /** A committed version is sent or applied to a store before any node acts on it. */
  @Override
  public void onMessageSent(int fromNodeId, int toNodeId, Envelope envelope) {
    ControlMessage control = envelope.getControl();
    recordVersion(control.getProbeReply().getSnapshot());
    recordVersion(control.getUpdate().getSnapshot());
    control.getUpdate().getDeltasList().forEach(delta -> recordVersion(delta.getChanged()));
    requireClusterLevel(envelope.getFeatureLevel(), envelope);
  }

  @Override
  public void beforeEntriesApplied(
      int groupId, SimulatedKeyValueStore store, List<MutationBatch> entries) {
    if (groupId == Groups.CONTROL_GROUP_ID) {
      entries.stream()
          .flatMap(entry -> entry.getMutationsList().stream())
          .filter(mutation -> mutation.getKey().equals(CONTROL_HEADER_KEY))
          .forEach(mutation ->
              recordVersion(
                  SlotTransferInvariant.parseRecord(Metadata.parser(), mutation.getValue())));
      return;
    }
    PartitionRecords records = PartitionRecords.readFrom(store);
    int level = records.parseHeader().getFeatureLevel();
    for (MutationBatch entry : entries) {
      records = records.applyEntry(entry);
      PartitionHeader header = records.parseHeader();
      Violation.require(
          header.getFeatureLevel() >= level, "a partition's level never goes back", () -> header);
      level = header.getFeatureLevel();
      requireClusterLevel(level, header);
      // Decompressing every entry would slow down the runs in which no build has a higher level.
      if (level < maxBuildLevel.getAsInt()) {
        checkRecords(entry, level);
      }
    }
  }

  private void recordVersion(Metadata committed) {
    clusterLevel = Math.max(clusterLevel, committed.getFeatureLevel());
  }

  private void requireClusterLevel(int level, Object subject) {
    Violation.require(
        level <= clusterLevel,
        "nothing exceeds the cluster's level",
        () -> "at level " + clusterLevel + ": " + subject);
  }

  private static void checkRecords(MutationBatch entry, int level) {
    for (KeyValue record : PartitionRecords.decodeSlotValues(entry)) {
      ByteString value = record.value();
      boolean hasVersionMarker = value.size() >= 2 && value.byteAt(0) < 0 && value.byteAt(1) == 0;
      Violation.require(
          !hasVersionMarker || (value.byteAt(0) & 0x7F) <= level,
          "no record exceeds its partition's level",
          () -> "at level %d: %s".formatted(level, TextFormat.escapeBytes(value)));
    }
  }
}
