package io.tierflow.simulation;

import static io.tierflow.simulation.Scenario.CONTROL_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.workload.WorkerProfile;
import io.tierflow.simulation.workload.Workload.CaseType;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mass failovers at the size for which the product is designed. */
@Tag("simulation")
class LargeClusterTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void recordCatchesUpAfterBusiestNodeAndControlLeaderDie(long seed) {
    Scenario scenario = new Scenario(seed, 48, 64).startLoad(20);
    Latency reportDelay = Latency.ofMillis(0, 300);
    scenario.network.addFilter((_, _, envelope) ->
        envelope.getControl().hasHeartbeat()
            ? reportDelay.sampleNanos(scenario.scheduler.getRandom())
            : 0);
    Machine controlLeader = scenario.getLeader(CONTROL_GROUP_ID);
    Machine busiest = findBusiestMachine(scenario, controlLeader);

    controlLeader.stop(Termination.KILL);
    busiest.stop(Termination.KILL);
    Duration catchUpTime = scenario.waitForRecord(controlLeader, busiest);

    System.out.printf(
        "48 nodes, seed %d: record and engines match after %d ms%n", seed, catchUpTime.toMillis());
    scenario.finishAndVerify(controlLeader, busiest);
  }

  /** Skips machines that share a group with {@code other}, whose loss would leave no majority. */
  private static Machine findBusiestMachine(Scenario scenario, Machine other) {
    return scenario.cluster.getMachines().stream()
        .filter(machine ->
            machine.getNode().getReplicas().stream()
                .allMatch(replica -> other.getNode().findReplica(replica.groupId()) == null))
        .max(Comparator.comparingInt(machine -> machine.getNode().getEngineStatuses().size()))
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void twoThousandWorkersReconnectWhileLeadersDie(long seed) {
    Scenario scenario = new Scenario(seed, 6, 8);
    scenario.workload.startWorkers(
        1_000, new WorkerProfile(30_000, Latency.ofMillis(100, 2_000), 0));
    scenario.workload.startArrivals(List.of(CaseType.JOBS), 500);
    scenario.runForMillis(3_000);

    for (int partitionId = 1; partitionId <= 2; partitionId++) {
      Machine leader = scenario.getLeader(partitionId);
      leader.stop(Termination.KILL);
      scenario.workload.reconnectWorkers();
      scenario.runForMillis(500);
      leader.start();
      scenario.runForMillis(500);
    }
    scenario.finishAndVerify();

    assertThat(scenario.workload.getCaseCount()).isGreaterThan(2_000);
    // Every worker finishes its job long before the deadline, so none may be delivered again.
    assertThat(scenario.workload.getRedeliveryCount()).isZero();
  }
}
