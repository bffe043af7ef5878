package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.TrafficMeter.Purpose;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.invariant.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Prints the traffic of a cluster that gets no requests. The system properties simulation.nodes and
 * simulation.partitions set its size. See journal/scale-limits.md.
 */
@Tag("simulation")
class BackgroundTrafficTest {
  private static final int MACHINE_COUNT = Integer.getInteger("simulation.nodes", 48);
  private static final int PARTITION_COUNT = Integer.getInteger("simulation.partitions", 64);
  private static final Duration WINDOW = Duration.ofSeconds(4);

  /** Contains at least one refresh of idle job demand. */
  private static final Duration WORKER_WINDOW =
      Duration.ofMillis(Math.max(WINDOW.toMillis(), 13L * PARTITION_COUNT + 200));

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler, ClusterSettings.createDefault(MACHINE_COUNT, PARTITION_COUNT));

  @Test
  void measuresIdleClusterLossOfATenthAndAttachedWorkers() {
    cluster.getMachines().forEach(Machine::start);
    waitForLeaders(Set.of());
    cluster.runFor(Duration.ofSeconds(8));
    TrafficMeter idle = measureTraffic("idle", WINDOW, () -> {});
    assertThat(idle.getMeanMessageCount(Purpose.GATEWAY)).isZero();
    assertThat(idle.getMeanMessageCount(Purpose.LEADER_HINT)).isZero();

    Set<Integer> lostNodeIds = selectLostNodeIds();
    measureTraffic("loss", WINDOW, () -> loseNodes(lostNodeIds));
    cluster.getMachines().forEach(Machine::start);
    waitForLeaders(Set.of());
    cluster.runFor(Duration.ofSeconds(8));

    cluster.getRunningNodes().forEach(BackgroundTrafficTest::attachWorker);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(
            measureTraffic("workers", WORKER_WINDOW, () -> {}).getMeanMessageCount(Purpose.GATEWAY))
        .isPositive();
  }

  private TrafficMeter measureTraffic(String phase, Duration window, Runnable firstStep) {
    TrafficMeter meter = new TrafficMeter(MACHINE_COUNT);
    long startNanos = scheduler.getNowNanos();
    cluster.addObserver(meter);
    firstStep.run();
    cluster.runFor(window.minusNanos(scheduler.getNowNanos() - startNanos));
    cluster.removeObserver(meter);
    meter.printRates(phase, Duration.ofNanos(scheduler.getNowNanos() - startNanos));
    return meter;
  }

  /** Returns the control leader and random nodes outside the control group. */
  private Set<Integer> selectLostNodeIds() {
    List<Integer> candidateIds =
        cluster.getRunningNodes().stream()
            .filter(node -> node.findReplica(Scenario.CONTROL_GROUP_ID) == null)
            .map(RunningNode::getNodeId)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(candidateIds, scheduler.getRandom());
    candidateIds.addFirst(cluster.findLeader(Scenario.CONTROL_GROUP_ID).getNodeId());
    return new TreeSet<>(candidateIds.subList(0, Math.ceilDiv(MACHINE_COUNT, 10)));
  }

  private void loseNodes(Set<Integer> lostNodeIds) {
    long groupCountWithoutQuorum =
        cluster.getActiveGroups().stream().filter(group -> !hasQuorum(group, lostNodeIds)).count();
    lostNodeIds.forEach(nodeId -> cluster.getMachine(nodeId).stop(Termination.POWER_LOSS));
    Duration catchUpTime = waitForLeaders(lostNodeIds);
    System.out.printf(
        "%d nodes, %d lost: %d partitions have no quorum; every node knows the others' leaders after %d ms%n",
        MACHINE_COUNT, lostNodeIds.size(), groupCountWithoutQuorum, catchUpTime.toMillis());
    assertThat(catchUpTime).isLessThan(Scenario.CATCH_UP_LIMIT);
  }

  /** Waits until each node's record names a running leader for each group that has a quorum. */
  private Duration waitForLeaders(Set<Integer> lostNodeIds) {
    Predicate<Group> isRecorded =
        group ->
            !hasQuorum(group, lostNodeIds)
                || (group.getLeaderTerm() > 0 && !lostNodeIds.contains(group.getLeaderNodeId()));
    Duration elapsed = Duration.ZERO;
    while (!cluster.getRunningNodes().stream()
        .map(node -> node.core().getMetadata().getGroupsList())
        .allMatch(groups -> !groups.isEmpty() && groups.stream().allMatch(isRecorded))) {
      assertThat(elapsed).isLessThan(Scenario.TIMEOUT);
      cluster.runFor(POLL_INTERVAL);
      elapsed = elapsed.plus(POLL_INTERVAL);
    }
    return elapsed;
  }

  private static boolean hasQuorum(Group group, Set<Integer> lostNodeIds) {
    List<ReplicaId> voters = group.getTarget().getReplicasList();
    return voters.stream().filter(voter -> lostNodeIds.contains(voter.getNodeId())).count() * 2
        < voters.size();
  }

  private static void attachWorker(RunningNode node) {
    JobReceiver receiver =
        new JobReceiver() {
          @Override
          public void onJobs(List<LeasedJob> jobs) {
            throw new Violation("no unexpected job", jobs);
          }

          @Override
          public void onStreamClosed() {
            throw new Violation("a stream stays open", node.getNodeId());
          }
        };
    JobSelection selection = new JobSelection("work", 30_000, List.of());
    node.loop().execute(() -> node.core().getGateway().openJobStream(selection, receiver));
  }
}
