package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.workload.Commands;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A partition with a running majority must serve again without an operator's command. */
@Tag("simulation")
class UnattendedRecoveryTest {
  private static final int PARTITION_ID = 1;
  private static final String READ = "read after the outage";

  private Scenario scenario;
  private long registerKey;

  @Test
  @ExpectedFailure(message = READ)
  void oneNodeClusterServesAfterAReboot() {
    startCluster(ClusterSettings.createDefault(1, 1).withReplicationFactor(1));
    Machine machine = scenario.getLeader(PARTITION_ID);

    machine.stop(Termination.POWER_LOSS);
    machine.start();

    assertPartitionServes(machine, "cluster confirm --disks");
  }

  @Test
  @ExpectedFailure(message = READ)
  void partitionServesAfterARebootOfAllMachinesWithoutATimeService() {
    startCluster(ClusterSettings.createDefault(3, 1));
    List<Machine> machines = scenario.cluster.getMachines();
    machines.forEach(machine -> machine.getClock().setSynchronized(false));

    machines.forEach(machine -> machine.stop(Termination.POWER_LOSS));
    scenario.runForMillis(60_000);
    machines.forEach(Machine::start);

    assertPartitionServes(machines.getFirst(), "cluster confirm --time");
  }

  @Test
  @ExpectedFailure(message = READ)
  void demotedReplicaTakesOverBesideASurvivorThatHasRestarted() {
    startCluster(ClusterSettings.createDefault(7, 1));
    Machine survivor = scenario.getLeader(PARTITION_ID);
    List<Machine> followers = scenario.getFollowers(PARTITION_ID);
    followers.getFirst().stop(Termination.KILL);
    scenario.runForMillis(5_000);
    followers.getLast().stop(Termination.KILL);

    survivor.stop(Termination.KILL);
    survivor.start();
    followers.getFirst().start();

    assertPartitionServes(survivor, "cluster confirm --disks");
  }

  private void startCluster(ClusterSettings settings) {
    scenario = new Scenario(1, settings);
    registerKey = scenario.createRegister();
    scenario.runForMillis(1_000);
  }

  /** A failure of the read counts only if the status names {@code expectedCause}. */
  private void assertPartitionServes(Machine gateway, String expectedCause) {
    scenario.runForMillis(15_000);
    boolean isServed = scenario.callGateway(gateway, Commands.getInstance(registerKey)).isOk();
    if (!isServed) {
      assertThat(scenario.getStatusProblems(gateway)).contains(expectedCause);
    }
    assertThat(isServed).as(READ).isTrue();
  }
}
