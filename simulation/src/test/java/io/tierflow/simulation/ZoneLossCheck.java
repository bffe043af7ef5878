package io.tierflow.simulation;

import io.tierflow.control.state.Zones;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.invariant.ConvergenceCheck;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Checks a settled cluster for which {@code status} warns of no zone: every group survives the loss
 * of a zone, and then a reboot of any of the survivors.
 */
final class ZoneLossCheck {
  private static final Duration DEMOTION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);

  private ZoneLossCheck() {}

  static void verifyZoneLoss(SimulatedCluster cluster, RandomGenerator random) {
    Metadata metadata = cluster.getNewestMetadata();
    List<String> zones =
        metadata.getMembersList().stream().map(Member::getZone).distinct().toList();
    if (zones.size() < 3 || !Zones.findDependentGroupIds(metadata).isEmpty()) {
      return;
    }
    List<Machine> lost = cluster.getZoneMachines(zones.get(random.nextInt(zones.size())));
    lost.forEach(machine -> machine.stop(Termination.POWER_LOSS));
    cluster.waitUntil(
        "the demotion of a zone",
        () ->
            cluster.getActiveGroups().stream()
                .allMatch(group -> hasLeaderWithout(cluster, group, lost)),
        DEMOTION_TIMEOUT);
    cluster.runFor(Duration.ofSeconds(1));

    for (Machine machine : cluster.getMachines()) {
      if (!lost.contains(machine) && random.nextBoolean()) {
        machine.stop(Termination.POWER_LOSS);
        machine.start();
      }
    }
    cluster.runFor(Duration.ofSeconds(1));
    cluster.waitUntil(
        "elections after reboots in a zone's outage",
        () ->
            cluster.getActiveGroups().stream()
                .allMatch(group -> hasLeaderWithout(cluster, group, lost)),
        ELECTION_TIMEOUT);

    lost.forEach(Machine::start);
    cluster.waitUntilEmpty(
        "convergence after a zone's return",
        new ConvergenceCheck(cluster, Set.of())::findProblems,
        Scenario.TIMEOUT);
  }

  private static boolean hasLeaderWithout(
      SimulatedCluster cluster, Group group, List<Machine> lost) {
    RunningNode leader = cluster.findLeader(group.getGroupId());
    return leader != null
        && leader.findReplica(group.getGroupId()).voters().stream()
            .noneMatch(voter -> lost.contains(cluster.getMachine(voter.getNodeId())));
  }
}
