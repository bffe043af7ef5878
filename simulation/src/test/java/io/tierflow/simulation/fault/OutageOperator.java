package io.tierflow.simulation.fault;

import io.tierflow.protocol.schema.ConfirmDiskRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Group;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.raft.core.Configurations;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@code confirm-disk} and {@code continue-without}, but only in the outages for which
 * docs/guarantees.md prescribes them. Any other outage thus fails the run.
 */
final class OutageOperator {
  private static final Logger LOG = LoggerFactory.getLogger(OutageOperator.class);

  /** An outage counts once two checks in a row have found it. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);

  private final SimulatedCluster cluster;

  OutageOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** One of two voters was wiped, and the other has restarted. */
  void confirmPartners(Machine damaged) {
    for (RunningNode node : cluster.getRunningNodes()) {
      if (node.getReplicas().stream()
          .anyMatch(replica ->
              replica.awaitedNodeIds().equals(List.of(damaged.getNodeId()))
                  && replica.requiredNodeIds().contains(damaged.getNodeId()))) {
        confirmDisk(node);
      }
    }
  }

  void watchBrokenMachine(Machine broken) {
    confirmDisksIfRequired(broken.getNodeId(), Set.of());
    continueWithoutIfRequired(broken, false);
  }

  /** A voter has restarted before the demotion of the broken one has committed. */
  private void confirmDisksIfRequired(int brokenId, Set<Integer> previousNodeIds) {
    Set<Integer> nodeIds = new TreeSet<>();
    for (RunningNode node : getOtherNodes(brokenId)) {
      if (node.getReplicas().stream()
          .anyMatch(replica ->
              replica.awaitedNodeIds().contains(brokenId)
                  && !hasLeaderWithQuorum(replica.groupId(), brokenId))) {
        nodeIds.add(node.getNodeId());
        if (previousNodeIds.contains(node.getNodeId())) {
          confirmDisk(node);
        }
      }
    }
    cluster
        .getScheduler()
        .schedule(CHECK_INTERVAL, () -> confirmDisksIfRequired(brokenId, nodeIds));
  }

  /** A voter with a stalled disk keeps a leader in its role, although that commits nothing. */
  private boolean hasLeaderWithQuorum(int groupId, int brokenId) {
    return getReplicas(groupId, brokenId).stream()
        .filter(replica -> replica.role() == Role.LEADER)
        .anyMatch(leader ->
            Configurations.hasQuorum(
                leader.configuration(),
                voter ->
                    voter.getNodeId() != brokenId
                        && !awaitsNode(voter.getNodeId(), groupId, brokenId)));
  }

  private boolean awaitsNode(int nodeId, int groupId, int awaitedId) {
    RunningNode node = cluster.getMachine(nodeId).findNode();
    ReplicaStatus replica = node == null ? null : node.findReplica(groupId);
    return replica != null && replica.awaitedNodeIds().contains(awaitedId);
  }

  /** The broken machine has one of a group's two voters. */
  private void continueWithoutIfRequired(Machine broken, boolean wasRequired) {
    int brokenId = broken.getNodeId();
    boolean isRequired =
        cluster.getActiveGroups().stream()
            .anyMatch(
                group -> hasNoQuorumWithout(group, brokenId) && !canTakeOver(group, brokenId));
    if (wasRequired && isRequired) {
      LOG.info("An operator continues without node {}", brokenId);
      broken.stop(Termination.KILL);
      boolean acceptsDataLoss =
          cluster.getActiveGroups().stream().anyMatch(group -> lacksMajority(group, brokenId));
      getOtherNodes(brokenId).forEach(node -> node.continueWithout(brokenId, acceptsDataLoss));
    }
    cluster
        .getScheduler()
        .schedule(CHECK_INTERVAL, () -> continueWithoutIfRequired(broken, isRequired));
  }

  /** The arbiter ends this outage, once the control group serves. */
  private boolean canTakeOver(Group group, int brokenId) {
    return !lacksMajority(group, brokenId)
        && getReplicas(group.getGroupId(), brokenId).stream()
            .map(ReplicaStatus::configuration)
            .reduce(Configurations::selectNewer)
            .filter(Configurations::isArbitrated)
            .isPresent();
  }

  /** The group has only two replicas, or has already deleted the demoted one. */
  private boolean lacksMajority(Group group, int brokenId) {
    return getReplicas(group.getGroupId(), brokenId).stream()
        .map(ReplicaStatus::configuration)
        .reduce(Configurations::selectNewer)
        .filter(configuration ->
            !Configurations.hasQuorum(
                Configurations.includeDemoted(configuration),
                member ->
                    getOtherNodes(brokenId).stream()
                        .anyMatch(node ->
                            node.getNodeId() == member.getNodeId()
                                && node.findReplica(group.getGroupId()) != null)))
        .isPresent();
  }

  /** A replica that is behind may have a configuration that the group has left. */
  private boolean hasNoQuorumWithout(Group group, int brokenId) {
    List<ReplicaStatus> replicas = getReplicas(group.getGroupId(), brokenId);
    long commitIndex = replicas.stream().mapToLong(ReplicaStatus::commitIndex).max().orElse(0);
    return replicas.stream()
        .anyMatch(replica ->
            replica.lastIndex() >= commitIndex && replica.requiredNodeIds().contains(brokenId));
  }

  /**
   * A restored disk has caught up by now, but a crash may have preceded the record of that. No node
   * returns to an earlier machine once the faults have ended. Only those two refusals are
   * overridden, so any other one fails the run.
   */
  private void confirmDisk(RunningNode node) {
    LOG.info("An operator confirms the disk of node {}", node.getNodeId());
    Consumer<ControlResponse> onResponse =
        response -> {
          MachineDisk disk = cluster.getMachine(node.getNodeId()).getDisk();
          if (disk.mayHaveLostWrites()
              && response.getErrorMessage().contains("is older than the node's last run")) {
            LOG.info("An operator accepts data loss on node {}", node.getNodeId());
            node.confirmDisk(true);
          } else if (disk.hasMoved() && response.getErrorMessage().contains("--moved-disks")) {
            LOG.info("An operator confirms the moved disk of node {}", node.getNodeId());
            node.confirmDisk(ConfirmDiskRequest.newBuilder().setPermitsMovedDisk(true).build());
          }
        };
    node.loop()
        .execute(() ->
            node.core()
                .getRecoveryCommands()
                .confirmDisk(ConfirmDiskRequest.getDefaultInstance(), onResponse));
  }

  private List<ReplicaStatus> getReplicas(int groupId, int brokenId) {
    return getOtherNodes(brokenId).stream()
        .map(node -> node.findReplica(groupId))
        .filter(Objects::nonNull)
        .toList();
  }

  private List<RunningNode> getOtherNodes(int brokenId) {
    return cluster.getRunningNodes().stream().filter(node -> node.getNodeId() != brokenId).toList();
  }
}
