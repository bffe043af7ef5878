package io.tierflow.simulation.invariant;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.ResponseBatch;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.simulation.cluster.ClusterObserver;
import java.util.HashMap;
import java.util.Map;

/**
 * With one wrong clock, or brief steps of any number, partition time never runs ahead of the true
 * time.
 */
public final class PartitionTimeInvariant implements ClusterObserver {
  /** Two clocks agree within one second, and the correct ones drift by under half a second. */
  public static final long TOLERANCE_MILLIS = 1_500;

  private record Replica(int nodeId, int groupId) {}

  private final Scheduler scheduler;
  private final Map<Replica, SimulatedKeyValueStore> storesByReplica = new HashMap<>();
  private long majorityErrorMillis;
  private boolean checksPartitionsWithoutSlots = true;

  public PartitionTimeInvariant(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void setMajorityErrorMillis(long errorMillis) {
    majorityErrorMillis = errorMillis;
  }

  /** A partition without slots, which only refuses, takes its first time from unverified clocks. */
  public void ignoreRefusals() {
    checksPartitionsWithoutSlots = false;
  }

  @Override
  public void onStoreWritten(
      int nodeId, int groupId, long appliedIndex, SimulatedKeyValueStore store) {
    storesByReplica.put(new Replica(nodeId, groupId), store);
  }

  private boolean isExempt(int nodeId, ResponseBatch batch) {
    SimulatedKeyValueStore store = storesByReplica.get(new Replica(nodeId, batch.getPartitionId()));
    return !checksPartitionsWithoutSlots
        && !hasFinalAnswer(batch)
        && store != null
        && SlotOwnershipInvariant.readOwnedSlots(batch.getPartitionId(), store).isEmpty();
  }

  private static boolean hasFinalAnswer(ResponseBatch batch) {
    return batch.getResponsesList().stream()
        .anyMatch(response -> response.getStatusValue() < Response.Status.NOT_LEADER_VALUE);
  }

  @Override
  public void onMessageSent(int fromNodeId, int toNodeId, Envelope envelope) {
    if (envelope.hasResponses()) {
      ResponseBatch batch = envelope.getResponses();
      long aheadMillis =
          batch.getPartitionTimeMillis() - SimulatedClock.getTrueWallClockMillis(scheduler);
      Violation.require(
          aheadMillis <= TOLERANCE_MILLIS + majorityErrorMillis || isExempt(fromNodeId, batch),
          "one wrong clock does not advance partition time",
          () ->
              "partition %d on node %d is %d ms ahead"
                  .formatted(batch.getPartitionId(), fromNodeId, aheadMillis));
    }
  }
}
