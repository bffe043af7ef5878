package io.tierflow.simulation.invariant;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.ResponseBatch;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.simulation.cluster.ClusterObserver;

/**
 * With one wrong clock, or brief steps of any number, partition time never runs ahead of the true
 * time.
 */
public final class PartitionTimeInvariant implements ClusterObserver {
  /** Two clocks agree within one second, and the correct ones drift by under half a second. */
  public static final long TOLERANCE_MILLIS = 1_500;

  private final Scheduler scheduler;
  private long majorityErrorMillis;

  public PartitionTimeInvariant(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void setMajorityErrorMillis(long errorMillis) {
    majorityErrorMillis = errorMillis;
  }

  @Override
  public void onMessageSent(int fromNodeId, int toNodeId, Envelope envelope) {
    if (envelope.hasResponses()) {
      ResponseBatch batch = envelope.getResponses();
      long aheadMillis =
          batch.getPartitionTimeMillis() - SimulatedClock.getTrueWallClockMillis(scheduler);
      Violation.require(
          aheadMillis <= TOLERANCE_MILLIS + majorityErrorMillis,
          "one wrong clock does not advance partition time",
          () ->
              "partition %d on node %d is %d ms ahead"
                  .formatted(batch.getPartitionId(), fromNodeId, aheadMillis));
    }
  }
}
