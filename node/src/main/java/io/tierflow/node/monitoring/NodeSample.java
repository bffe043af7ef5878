package io.tierflow.node.monitoring;

import io.tierflow.gateway.call.GatewayStats;
import io.tierflow.node.core.NodeCore;
import io.tierflow.node.replica.ReplicaLoops;
import io.tierflow.partition.EngineStatus;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.raft.api.ReplicaStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An immutable copy of the core's state, for other threads.
 *
 * @param ledGroupIds the groups that are assigned to the node, unless no node leads them
 * @param recordLagSeconds by partition, how long the local engine has run without being recorded
 */
record NodeSample(
    long sampledNanos,
    Metadata metadata,
    List<ReplicaStatus> replicas,
    List<Integer> ledGroupIds,
    List<EngineStatus> engines,
    Map<Integer, Double> recordLagSeconds,
    GatewayStats gateway,
    Set<Integer> reachableNodeIds,
    Set<Integer> nearlyFullNodeIds,
    boolean reachesEngine,
    boolean isRecordedMember,
    boolean warmingUp,
    boolean isDiskStalled,
    boolean lacksLease,
    NodeHealth health,
    long delayNanos) {

  /** Call on the core's loop. */
  static NodeSample create(NodeCore core, ReplicaLoops.Status local, EventMetrics events) {
    List<EngineStatus> engines = local.engines();
    Map<Integer, Long> recordedTerms = new HashMap<>();
    for (Group group : core.getMetadata().getGroupsList()) {
      recordedTerms.put(group.getGroupId(), group.getLeaderTerm());
    }
    Map<Integer, Double> recordLagSeconds = new HashMap<>();
    for (EngineStatus engine : engines) {
      int id = engine.partitionId();
      boolean isRecorded = recordedTerms.getOrDefault(id, 0L) >= engine.term();
      recordLagSeconds.put(id, isRecorded ? 0 : events.getEngineAgeSeconds(id));
    }
    return new NodeSample(
        System.nanoTime(),
        core.getMetadata(),
        local.replicas(),
        core.getAssignedGroupIds().stream()
            .filter(groupId -> !core.getClusterHealth().isLeaderless(groupId))
            .toList(),
        engines,
        recordLagSeconds,
        core.getGateway().getStats(),
        core.getMetadata().getMembersList().stream()
            .map(Member::getNodeId)
            .filter(core.getClusterHealth()::isNodeReachable)
            .collect(Collectors.toUnmodifiableSet()),
        core.getMetadata().getMembersList().stream()
            .filter(core.getClusterHealth()::reportsNearlyFullDisk)
            .map(Member::getNodeId)
            .collect(Collectors.toUnmodifiableSet()),
        core.getClusterHealth().hasRunningEngine(),
        core.isRecordedMember(),
        core.isWarmingUp(),
        core.getControlPlane().isDiskStalled(),
        core.getGateway().lacksLease(),
        core.getHealthMonitor().getHealth(),
        core.getHealthMonitor().getDelayNanos());
  }
}
