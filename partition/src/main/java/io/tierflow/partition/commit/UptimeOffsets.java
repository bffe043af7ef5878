package io.tierflow.partition.commit;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.UptimeOffsetRecord;
import io.tierflow.protocol.schema.UptimeOffsetRecord.Offset;
import io.tierflow.raft.api.GroupClocks;
import io.tierflow.raft.api.GroupClocks.Reading;
import io.tierflow.raft.api.LeaderSession;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures a partition's downtime without any wall clock. A machine's uptime continues across
 * pauses and restarts of its node, so its stored offset gives the calendar time until the machine
 * reboots. See journal/verified-downtime.md.
 */
public final class UptimeOffsets {
  public static final ByteString STORAGE_KEY =
      StorageKeys.getPrefix(StorageKeys.PARTITION_NAMESPACE).concat(ByteString.copyFromUtf8("u"));

  private static final long UPDATE_INTERVAL_MILLIS = 500;

  /** A smaller error of an offset is not worth a write. */
  private static final long MAX_ERROR_MILLIS = 100;

  /** A larger change of the local offset is a step of the calendar time, not drift. */
  private static final long MAX_DRIFT_MILLIS = 1000;

  private final Map<Integer, Offset> offsetByNodeId = new TreeMap<>();
  private final Consumer<Mutation> writer;
  private final int localNodeId;
  private long nextUpdateMillis = Long.MIN_VALUE;
  private long localOffsetMillis;
  private List<Integer> updatedNodeIds = List.of();

  /** {@code writer} adds a mutation to the entry that carries the next header. */
  public UptimeOffsets(int localNodeId, UptimeOffsetRecord stored, Consumer<Mutation> writer) {
    this.localNodeId = localNodeId;
    this.writer = writer;
    stored.getOffsetsList().forEach(offset -> offsetByNodeId.put(offset.getNodeId(), offset));
  }

  /**
   * Returns the calendar time by the uptime of {@code reading}, or 0 if its machine has rebooted.
   *
   * @param minMillis a time that has passed. An uptime that contradicts it has started again, as
   *     that of a container can.
   */
  long measureMillis(Reading reading, long minMillis) {
    Offset offset = findOffset(reading);
    long timeMillis = offset == null ? 0 : reading.uptimeMillis() + offset.getMillis();
    return timeMillis >= minMillis ? timeMillis : 0;
  }

  /**
   * Call whenever the calendar time has advanced, so that a step and its offsets commit together.
   */
  void updateOffsets(long timeMillis, long uptimeMillis, LeaderSession session) {
    if (uptimeMillis < nextUpdateMillis
        && !haveReplicasChanged(session)
        && Math.abs(timeMillis - uptimeMillis - localOffsetMillis) <= MAX_DRIFT_MILLIS) {
      return;
    }
    nextUpdateMillis = uptimeMillis + UPDATE_INTERVAL_MILLIS;
    localOffsetMillis = timeMillis - uptimeMillis;
    updatedNodeIds = session.getClockNodeIds();
    GroupClocks clocks = session.readClocks();
    List<Offset> previous = List.copyOf(offsetByNodeId.values());
    offsetByNodeId.keySet().retainAll(clocks.nodeIds());
    // The offsets of the nodes without a sample belong to the calendar before the step.
    if (clocks.readings().stream()
        .anyMatch(reading ->
            reading.nodeId() == localNodeId
                && !matchesOffset(reading, timeMillis, MAX_DRIFT_MILLIS))) {
      offsetByNodeId.clear();
    }
    for (Reading reading : clocks.readings()) {
      if (!matchesOffset(reading, timeMillis, MAX_ERROR_MILLIS)) {
        offsetByNodeId.put(
            reading.nodeId(),
            Offset.newBuilder()
                .setNodeId(reading.nodeId())
                .setBootId(reading.bootId())
                .setMillis(timeMillis - reading.uptimeMillis() - reading.maxLagMillis())
                .build());
      }
    }
    if (!previous.equals(List.copyOf(offsetByNodeId.values()))) {
      UptimeOffsetRecord record =
          UptimeOffsetRecord.newBuilder().addAllOffsets(offsetByNodeId.values()).build();
      writer.accept(
          Mutation.newBuilder().setKey(STORAGE_KEY).setValue(record.toByteString()).build());
    }
  }

  boolean haveReplicasChanged(LeaderSession session) {
    return !session.getClockNodeIds().equals(updatedNodeIds);
  }

  private boolean matchesOffset(Reading reading, long timeMillis, long toleranceMillis) {
    Offset offset = findOffset(reading);
    long maxMillis = timeMillis - reading.uptimeMillis();
    return offset != null
        && offset.getMillis() <= maxMillis + toleranceMillis
        && offset.getMillis() >= maxMillis - reading.maxLagMillis() - toleranceMillis;
  }

  private @Nullable Offset findOffset(Reading reading) {
    Offset offset = offsetByNodeId.get(reading.nodeId());
    return offset != null && offset.getBootId() == reading.bootId() ? offset : null;
  }
}
