package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.WallClock;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No kernel here reports a synchronized clock, unless a test says so. */
@Tag("simulation")
class VerifiedTimeTest extends TimeTestBase {
  private static final Duration ERROR = Duration.ofHours(2);
  private static final long OUTAGE_MILLIS = 60_000;

  private List<Machine> machines;

  @ParameterizedTest
  @CsvSource({"1,0", "3,0", "3,2"})
  void downtimeCountsIfOneMachineHasNotRebooted(int nodeCount, int rebootCount) {
    startCluster(nodeCount);
    List<Long> timers = createTimers(Duration.ofSeconds(40), Duration.ofDays(1));
    publishMessages("key-", 40_000);

    interruptCluster(rebootCount, OUTAGE_MILLIS, Duration.ZERO);

    assertElement(timers, "due");
    assertElement(createReceivers("key-"), "receive");
    verifyTimersAndMessages();
  }

  @ParameterizedTest
  @CsvSource({"1,0", "3,0", "3,2"})
  void uptimeSeparatesTheDowntimeFromAnError(int nodeCount, int rebootCount) {
    startCluster(nodeCount);
    List<Long> dates = createTimers(Duration.ZERO, Duration.ofHours(1));

    verifyDurationsAcross(
        () -> interruptCluster(rebootCount, OUTAGE_MILLIS, ERROR), Duration.ofSeconds(120));

    assertElement(dates, "due");
    verifyTimersAndMessages();
    assertThat(getProblems()).contains("Partitions [1, 2] ignore that the clocks are PT");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ignoredStepMovesOnlyDatesOnceItIsConfirmedOrHasLasted(boolean isConfirmed) {
    startCluster(3);
    List<Long> dates = createTimers(Duration.ZERO, Duration.ofHours(1));
    List<Long> durations = createTimers(Duration.ofHours(1), Duration.ZERO);
    interruptCluster(0, 0, ERROR);
    scenario.cluster.tolerateClockError(ERROR);

    if (isConfirmed) {
      machines.forEach(machine -> machine.getNode().confirmTime());
    }
    scenario.runForMillis(isConfirmed ? 3_000 : WallClock.STEP_DELAY_MILLIS);

    assertElement(dates, "report");
    assertElement(durations, "delay");
    assertThat(getProblems()).doesNotContain("clocks");
  }

  @Test
  void newPartitionIgnoresTheStepThatItsSourceIgnores() {
    startCluster(3);
    List<Long> dates = createTimers(Duration.ZERO, Duration.ofHours(1));
    interruptCluster(0, 0, ERROR);
    scenario.cluster.expectUnverifiedClocks();

    scenario.startResize(6);
    scenario.waitForConvergence();
    scenario.runForMillis(3_000);

    assertElement(dates, "due");
    verifyTimersAndMessages();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rebootOfAllMachinesWaitsForAMajorityOfVerifiedClocks(boolean isConfirmed) {
    startCluster(3);
    List<Long> timers = createTimers(Duration.ofSeconds(40), Duration.ofDays(1));
    Consumer<Machine> verifyClock =
        isConfirmed
            ? machine -> machine.getNode().confirmTime()
            : machine -> machine.getClock().setSynchronized(true);
    interruptCluster(3, OUTAGE_MILLIS, Duration.ZERO);

    verifyClock.accept(machines.get(1));
    scenario.runForMillis(WallClock.STEP_DELAY_MILLIS + 5_000);
    assertPartitionsWait("PT1M");
    verifyClock.accept(machines.get(2));

    scenario.waitForConvergence();
    scenario.runForMillis(2_000);
    assertElement(timers, "due");
    verifyTimersAndMessages();
    assertThat(getProblems()).doesNotContain("clocks");
  }

  @Test
  void rebootWithClocksThatAreAheadEndsNothing() {
    startCluster(3);
    List<Long> dates = createTimers(Duration.ZERO, Duration.ofHours(1));

    verifyDurationsAcross(
        () -> {
          interruptCluster(3, 10_000, ERROR);
          assertPartitionsWait("PT2H");
          // A process that has only waited verifies nothing for its successor.
          interruptCluster(0, 0, ERROR);
          assertPartitionsWait("PT2H");
          machines.forEach(machine -> machine.getClock().stepSystemClock(-ERROR.toMillis()));
          machines.forEach(machine -> machine.getNode().confirmTime());
        },
        Duration.ofSeconds(120));

    assertElement(dates, "due");
    verifyTimersAndMessages();
  }

  /** The clocks resume from their stop, or from earlier, until a time service starts. */
  @ParameterizedTest
  @CsvSource({"PT-1M,PT", "PT-2H1M,PT-"})
  void rebootWithClocksThatAreBehindCancelsNoDowntime(Duration error, String downtimePrefix) {
    startCluster(3);
    publishMessages("key-", 40_000);
    interruptCluster(3, OUTAGE_MILLIS, error);
    assertPartitionsWait(downtimePrefix);

    for (Machine machine : machines) {
      machine.getClock().stepSystemClock(-error.toMillis());
      machine.getClock().setSynchronized(true);
    }
    scenario.runForMillis(3_000);

    assertElement(createReceivers("key-"), "receive");
    verifyTimersAndMessages();
  }

  @Test
  void rollingRebootNeedsNoConfirmation() {
    startCluster(3);
    for (Machine machine : machines) {
      machine.stop(Termination.POWER_LOSS);
      scenario.runForMillis(5_000);
      machine.start();
      scenario.runForMillis(5_000);
    }
    List<Long> timers = createTimers(Duration.ofSeconds(40), Duration.ofDays(1));

    interruptCluster(2, OUTAGE_MILLIS, Duration.ZERO);

    assertElement(timers, "due");
  }

  @Test
  void jumpOfOneUptimeDuringAnOutageIsNoDowntime() {
    startCluster(3);
    machines.getLast().stop(Termination.KILL);
    machines.getLast().getClock().stepClockSource(ERROR.toMillis());

    verifyDurationsAcross(
        () -> {
          machines.subList(0, 2).forEach(machine -> machine.stop(Termination.POWER_LOSS));
          scenario.runForMillis(10_000);
          machines.forEach(Machine::start);
        },
        Duration.ofSeconds(60));
  }

  private void startCluster(int nodeCount) {
    scenario =
        new Scenario(
            1, ClusterSettings.createDefault(nodeCount, 2).withReplicationFactor(nodeCount));
    machines = scenario.cluster.getMachines();
    machines.forEach(machine -> machine.getClock().setSynchronized(false));
    scenario.runForMillis(1_000);
  }

  /** Stops all nodes, and starts them with {@code error}. The first {@code rebootCount} reboot. */
  private void interruptCluster(int rebootCount, long outageMillis, Duration error) {
    for (Machine machine : machines) {
      machine.stop(machine.getNodeId() < rebootCount ? Termination.POWER_LOSS : Termination.KILL);
    }
    scenario.runForMillis(outageMillis);
    machines.forEach(machine -> machine.getClock().setSkewMillis(error.toMillis()));
    machines.forEach(Machine::start);
    scenario.runForMillis(10_000);
  }

  private void assertPartitionsWait(String downtimePrefix) {
    assertThat(machines).allMatch(machine -> machine.getNode().getEngineStatuses().isEmpty());
    assertThat(getProblems())
        .contains(
            "Partitions [1, 2] wait, because nothing has verified a downtime of " + downtimePrefix)
        .contains("tierflow cluster confirm --time");
  }

  private String getProblems() {
    return scenario.getStatusProblems(machines.getFirst());
  }
}
