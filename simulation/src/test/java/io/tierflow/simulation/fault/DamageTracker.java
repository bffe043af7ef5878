package io.tierflow.simulation.fault;

import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.invariant.IntactStoreInvariant;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the loss of synced data within a minority: one machine, until all its groups are whole. */
final class DamageTracker {
  private static final Logger LOG = LoggerFactory.getLogger(DamageTracker.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final SimulatedCluster cluster;
  private final Map<Integer, Long> requiredIndexByGroup = new HashMap<>();
  private final Set<Integer> everDamagedNodeIds = new HashSet<>();
  private @Nullable Machine damagedMachine;
  private @Nullable RunningNode observedNode;

  /** The process that may create the cluster with the damaged machine's former disk id. */
  private @Nullable RunningNode creatorAtDamage;

  DamageTracker(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.addObserver(new IntactStoreInvariant(everDamagedNodeIds::contains));
    pollRepair();
  }

  @Nullable Machine getDamagedMachine() {
    return damagedMachine;
  }

  boolean tryBeginDamage(Machine machine) {
    if (damagedMachine == null) {
      damagedMachine = machine;
      everDamagedNodeIds.add(machine.getNodeId());
    }
    if (damagedMachine == machine) {
      creatorAtDamage = cluster.getMachine(0).findNode();
    }
    return damagedMachine == machine;
  }

  private void pollRepair() {
    cluster.getScheduler().schedule(POLL_INTERVAL, this::pollRepair);
    RunningNode node = damagedMachine == null ? null : damagedMachine.findNode();
    if (node != observedNode) {
      observedNode = node;
      requiredIndexByGroup.clear();
    }
    boolean mayJoinWithFormerDisk =
        cluster.getActiveGroups().isEmpty()
            && creatorAtDamage != null
            && creatorAtDamage == cluster.getMachine(0).findNode();
    if (node != null
        && !mayJoinWithFormerDisk
        && damagedMachine.getDisk().getState().getStores().values().stream()
            .noneMatch(SimulatedKeyValueStore::isDamaged)
        && cluster.getActiveGroups().stream().filter(group -> !isRepaired(node, group)).count()
            == 0) {
      LOG.info("Node {} is repaired", node.getNodeId());
      damagedMachine = null;
    }
  }

  /**
   * The replica must have applied what a leader had committed at an earlier poll of this process.
   */
  private boolean isRepaired(RunningNode node, Group group) {
    int groupId = group.getGroupId();
    List<ReplicaId> localIds =
        Stream.of(group.getCommitted(), group.getTarget())
            .flatMap(assignment -> assignment.getReplicasList().stream())
            .filter(id -> id.getNodeId() == node.getNodeId())
            .toList();
    RunningNode leaderNode = cluster.findLeader(groupId);
    if (leaderNode == null || group.getCommitted().getEpoch() != group.getTarget().getEpoch()) {
      return false;
    }
    if (localIds.isEmpty()) {
      return true;
    }
    ReplicaStatus leader = leaderNode.findReplica(groupId);
    ReplicaStatus replica = node.findReplica(groupId);
    if (replica == null
        || !replica.admitted()
        || replica.term() != leader.term()
        || localIds.stream().anyMatch(id -> id.getDiskId() != node.diskId())) {
      return false;
    }
    Long requiredIndex = requiredIndexByGroup.putIfAbsent(groupId, leader.lastIndex());
    return requiredIndex != null && replica.appliedIndex() >= requiredIndex;
  }
}
