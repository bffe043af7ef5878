package io.tierflow.simulation.invariant;

import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.simulation.cluster.ClusterObserver;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * An engine starts once per term, only on the replica that leads the term, and nothing that it
 * computes after a successor has started is ever released.
 */
public final class EngineFencingInvariant implements ClusterObserver {
  private record EngineId(int nodeId, int partitionId, long term) {}

  private final Scheduler scheduler;
  private final Map<Integer, TreeMap<Long, Long>> startNanosByTermByPartition = new HashMap<>();
  private final Set<EngineId> runningEngines = new HashSet<>();

  public EngineFencingInvariant(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public void onEngineStarted(RunningNode node, int partitionId, long term) {
    EngineId engine = new EngineId(node.getNodeId(), partitionId, term);
    ReplicaStatus replica = node.findReplica(partitionId);
    Violation.require(
        replica != null && replica.role() == Role.LEADER && replica.term() == term,
        "an engine starts only on the leader",
        () -> engine + " started on " + replica);
    Long earlierStartNanos =
        startNanosByTermByPartition
            .computeIfAbsent(partitionId, _ -> new TreeMap<>())
            .put(term, scheduler.getNowNanos());
    Violation.require(earlierStartNanos == null, "one engine per term", () -> engine);
    runningEngines.add(engine);
  }

  @Override
  public void onEngineStopped(RunningNode node, int partitionId, long term) {
    runningEngines.remove(new EngineId(node.getNodeId(), partitionId, term));
  }

  @Override
  public void onEffectsReleased(RunningNode node, int partitionId, long term, long commitNanos) {
    EngineId engine = new EngineId(node.getNodeId(), partitionId, term);
    Violation.require(
        runningEngines.contains(engine), "no effect from a stopped engine", () -> engine);
    // commitNanos was measured on a clock that may drift.
    long earliestProposalNanos =
        scheduler.getNowNanos() - (long) (commitNanos / (1 - Machine.MAX_CLOCK_DRIFT)) - 2;
    for (long successorStartNanos :
        startNanosByTermByPartition.get(partitionId).tailMap(term, false).values()) {
      Violation.require(
          earliestProposalNanos <= successorStartNanos,
          "no effect from a deposed engine",
          () ->
              "%s released a batch of %d ns, but a successor started at %d ns"
                  .formatted(engine, earliestProposalNanos, successorStartNanos));
    }
  }
}
