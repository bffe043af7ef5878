package io.tierflow.partition.commit;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.Records;
import io.tierflow.protocol.CausalContext;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.TimeOffsets;
import io.tierflow.protocol.schema.EventLogHeader;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.protocol.schema.UnverifiedDowntime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of the partition header, including the effects of uncommitted transactions. */
public final class PartitionCounters {
  public static final ByteString STORAGE_KEY =
      StorageKeys.getPrefix(StorageKeys.PARTITION_NAMESPACE).concat(ByteString.copyFromUtf8("h"));

  public long nextKeyCounter = Keys.FIRST_COUNTER;

  /** Calendar time. Only {@link PartitionClock} changes it and the offsets. */
  public long timeMillis;

  public TimeOffsets timeOffsets = TimeOffsets.NONE;

  /** The calendar time may lack a period in which the partition had no leader. */
  boolean isTimeUnconfirmed;

  /** By how much an unconfirmed calendar time may be behind, or {@link StoredTimeLag#UNKNOWN}. */
  long lagMillis;

  public UnverifiedDowntime unverifiedDowntime = UnverifiedDowntime.getDefaultInstance();

  public long deploymentSequence;
  public int deploymentPosition;
  public long referenceScanId;
  public List<Long> referencedSealedKeys = List.of();
  public boolean retainsDefinitions;
  public EventLogHeader eventLog = EventLogHeader.getDefaultInstance();

  public long restoredKeyCounter;
  public long restoreId;
  public boolean isRestoring;
  public boolean requiresLease;
  public boolean isSealed;

  /**
   * Every entry carries the header as of its proposal, so no record commits before the level that
   * permitted it, or with a lower checkpoint than its cause.
   */
  public final CausalContext causalContext = new CausalContext();

  private final RestoredKeyLimit restoredKeyLimit = new RestoredKeyLimit();

  /** Returns the header among the mutations of one entry, or null. */
  public static @Nullable PartitionHeader findHeader(List<Mutation> mutations) {
    for (Mutation mutation : mutations.reversed()) {
      if (mutation.getKey().equals(STORAGE_KEY)) {
        return Records.parseRecord(PartitionHeader.parser(), mutation.getValue());
      }
    }
    return null;
  }

  public void loadTime(PartitionHeader stored) {
    timeMillis = stored.getTimeMillis();
    timeOffsets = new TimeOffsets(stored.getTimeOffsetsList());
    isTimeUnconfirmed = stored.getIsTimeUnconfirmed();
    lagMillis = StoredTimeLag.readLagMillis(stored);
    unverifiedDowntime = stored.getUnverifiedDowntime();
  }

  /** Merges what may only grow, except the deployments, from a stored or foreign header. */
  public void mergeHeader(PartitionHeader header) {
    causalContext.mergeHeader(header);
    skipKeysBelow(header.getNextKeyCounter());
    restoredKeyCounter = Math.max(restoredKeyCounter, header.getRestoredKeyCounter());
    retainsDefinitions |= header.getRetainsDefinitions();
  }

  public void skipKeysBelow(long counter) {
    nextKeyCounter = Math.max(nextKeyCounter, counter);
    restoredKeyLimit.raiseLimit(counter);
  }

  /** Returns false while further keys could be generated again after the next restore. */
  public boolean canGenerateKeys(long monotonicMillis) {
    return restoredKeyCounter == 0
        || nextKeyCounter
            <= restoredKeyLimit.advanceLimit(nextKeyCounter, timeMillis, monotonicMillis);
  }

  /** Makes {@link #eventLog} hold for the acquired {@code slots} too. */
  public void mergeEventLog(SlotRange slots, EventLogHeader source) {
    EventLogHeader.Builder merged =
        eventLog.toBuilder()
            .setDeletedCheckpoint(
                Math.max(eventLog.getDeletedCheckpoint(), source.getDeletedCheckpoint()))
            .setSnapshotCheckpoint(
                Math.min(eventLog.getSnapshotCheckpoint(), source.getSnapshotCheckpoint()));
    if (source.getSnapshotCheckpoint() < eventLog.getWalkCheckpoint()) {
      merged.setWalkSlot(Math.min(eventLog.getWalkSlot(), slots.getStart()));
    }
    eventLog = merged.build();
  }

  public PartitionHeader toHeader() {
    PartitionHeader.Builder header = PartitionHeader.newBuilder();
    if (eventLog.getSerializedSize() > 0) {
      header.setEventLog(eventLog);
    }
    if (unverifiedDowntime.getTotalMillis() > 0) {
      header.setUnverifiedDowntime(unverifiedDowntime);
    }
    if (causalContext.getFeatureLevel() >= 5
        && isTimeUnconfirmed
        && lagMillis != StoredTimeLag.UNKNOWN) {
      header.setLagMillis(lagMillis);
    }
    return header
        .setNextKeyCounter(nextKeyCounter)
        .setTimeMillis(timeMillis)
        .addAllTimeOffsets(timeOffsets.ranges())
        .setIsTimeUnconfirmed(isTimeUnconfirmed)
        .setDeploymentSequence(deploymentSequence)
        .setDeploymentPosition(deploymentPosition)
        .setReferenceScanId(referenceScanId)
        .addAllReferencedSealedKeys(referencedSealedKeys)
        .setRetainsDefinitions(retainsDefinitions)
        .setRestoredKeyCounter(restoredKeyCounter)
        .setRestoreId(restoreId)
        .setIsRestoring(isRestoring)
        .setRequiresLease(requiresLease)
        .setIsSealed(isSealed)
        .setFeatureLevel(causalContext.getFeatureLevel())
        .setCheckpoint(causalContext.getCheckpoint())
        .build();
  }
}
