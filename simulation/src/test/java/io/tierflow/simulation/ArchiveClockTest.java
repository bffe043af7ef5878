package io.tierflow.simulation;

import static io.tierflow.simulation.BackupCutTest.readValue;
import static io.tierflow.simulation.BackupCutTest.writeValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Standby;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Wrong clocks change neither what a time selects nor what expires, and stop no primary. */
@Tag("simulation")
class ArchiveClockTest {
  private static final ClusterSettings ONE_NODE =
      ClusterSettings.createDefault(1, 1).withReplicationFactor(1);
  private static final VersionRange LEVEL_FOUR =
      VersionRange.newBuilder().setMin(4).setMax(4).build();
  private static final long TWO_DAYS_MILLIS = 2 * 86_400_000L;

  /** With one wrong clock, that is the control leader's, and another node is down meanwhile. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, -1", "3, 1", "3, -1"})
  void timeSelectsItsPointAfterAClockError(int wrongCount, int sign) {
    Scenario scenario = new Scenario(1, 3, 2);
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    long instanceKey = scenario.createRegister();
    writeValue(archive.backups, instanceKey, 1);
    long pointMillis = archive.waitForPoint().getCut().getCutMillis();
    writeValue(archive.backups, instanceKey, 2);
    archive.backups.createBackup();
    scenario.cluster.expectUnverifiedClocks();
    List<Machine> machines = scenario.cluster.getMachines();
    restartWithSkew(machines.subList(0, wrongCount), sign * TWO_DAYS_MILLIS);
    while (wrongCount == 1 && scenario.getLeader(0) != machines.getFirst()) {
      Machine leader = scenario.getLeader(0);
      leader.stop(Termination.KILL);
      scenario.runForMillis(3_000);
      leader.start();
      scenario.runForMillis(3_000);
    }
    scenario.runForMillis(5_000);
    machines.getLast().stop(Termination.KILL);
    scenario.runForMillis(30_000);
    restartWithSkew(machines, 0);
    archive.waitForPoint();
    archive.backups.createBackup();
    scenario.runForMillis(3_000);

    assertThat(archive.restoreInto(ONE_NODE, pointMillis).getCutMillis()).isEqualTo(pointMillis);
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  /** The partitions' calendar time ignores the step for 10 minutes, and so do the points. */
  @Test
  void timeSelectsNoLaterWorkAfterAnUnverifiedCorrectionOfALateClock() {
    assertTimeSelectsNoLaterWork(machine -> restartWithSkew(List.of(machine), 120_000));
  }

  /** The node ignores the step itself, so no partition's header has its size. */
  @Test
  void timeSelectsNoLaterWorkAfterACorrectionUnderARunningNode() {
    assertTimeSelectsNoLaterWork(machine -> {
      machine.getClock().setSynchronized(false);
      machine.getClock().stepSystemClock(120_000);
    });
  }

  private static void assertTimeSelectsNoLaterWork(Consumer<Machine> stepClock) {
    Scenario scenario = new Scenario(1, ONE_NODE);
    scenario.cluster.expectUnverifiedClocks();
    Machine machine = scenario.cluster.getMachine(0);
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    long instanceKey = scenario.createRegister();
    writeValue(archive.backups, instanceKey, 1);
    stepClock.accept(machine);
    scenario.runForMillis(10_000);
    archive.waitForPoint();
    long limitMillis = machine.getClock().getSystemMillis();
    scenario.runForMillis(5_000);
    writeValue(archive.backups, instanceKey, 2);
    archive.waitForPoint();

    archive.restoreInto(ONE_NODE, limitMillis);

    assertThat(readValue(archive.backups, instanceKey))
        .as("the value at the selected time")
        .isEqualTo(1);
  }

  @Test
  void timeSelectsItsPointAfterTheEndOfAnIgnoredStep() {
    Scenario scenario = new Scenario(1, ONE_NODE);
    scenario.cluster.expectUnverifiedClocks();
    List<Machine> machines = scenario.cluster.getMachines();
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    restartWithSkew(machines, 120_000);
    scenario.runForMillis(30_000);
    restartWithSkew(machines, 0);
    archive.waitForPoint();
    long pointMillis = archive.waitForPoint().getCut().getCutMillis();
    archive.waitForPoint();

    assertThat(archive.restoreInto(ONE_NODE, pointMillis).getCutMillis()).isEqualTo(pointMillis);
  }

  @ParameterizedTest
  @CsvSource({"5, 1, 0", "5, 2, 120000", "4, 3, 0"})
  void pointHasTheStepThatAMajorityIgnores(int featureLevel, int stepCount, long expectedMillis) {
    Scenario scenario =
        new Scenario(
            1,
            ClusterSettings.createDefault(3, 1),
            LEVEL_FOUR.toBuilder().setMax(featureLevel).build());
    scenario.cluster.expectUnverifiedClocks();
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    Stream.concat(Stream.of(scenario.getLeader(0)), scenario.getFollowers(0).stream())
        .limit(stepCount)
        .forEach(machine -> machine.getClock().stepSystemClock(120_000));
    scenario.runForMillis(2_000);

    assertThat(archive.waitForPoint().getCut().getIgnoredStepMillis())
        .isCloseTo(expectedMillis, within(10L));
  }

  @Test
  void recordsOfLevelFourNameNoStep() {
    Scenario scenario = new Scenario(1, ONE_NODE, LEVEL_FOUR);
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    long earlierMillis = archive.waitForPoint().getCut().getCutMillis();
    scenario.cluster.expectUnverifiedClocks();
    restartWithSkew(scenario.cluster.getMachines(), -TWO_DAYS_MILLIS);
    scenario.runForMillis(5_000);

    ArchiveRecord record = archive.waitForPoint();

    assertThat(record.getCut().getCutMillis()).isLessThan(earlierMillis);
    assertThat(record.getTimeStepSequence()).isZero();
  }

  @Test
  void promotionIsRefusedWhileTheStandbysClocksDisagree() {
    ArchiveScenario archive = new ArchiveScenario(new Scenario(1, ONE_NODE)).startArchive();
    SimulatedCluster standby = archive.startStandby(ClusterSettings.createDefault(3, 1));
    standby.expectUnverifiedClocks();
    restartWithSkew(List.of(standby.getMachine(0)), 1_500);
    restartWithSkew(List.of(standby.getMachine(1)), -1_500);
    standby.runFor(Duration.ofSeconds(10));

    assertThat(archive.startPromotion(Standby.Promotion.PLANNED).getErrorMessage())
        .contains("clocks must agree");
  }

  @Test
  void standbyBelowThePrimarysLevelRefusesASwitchAndFailsOver() {
    Scenario scenario = new Scenario(1, ONE_NODE, LEVEL_FOUR);
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    long instanceKey = scenario.createRegister();
    writeValue(archive.backups, instanceKey, 1);
    archive.startStandby(ONE_NODE);
    archive.waitForStandby(archive.waitForPoint());
    scenario.cluster.getMachine(0).setFeatureLevels(LEVEL_FOUR.toBuilder().setMax(5).build());
    restartWithSkew(scenario.cluster.getMachines(), 0);
    scenario.runForMillis(3_000);
    BackupScenario.submitOperation(
        scenario.cluster, ControlRequest.newBuilder().setRaiseFeatureLevel(5));
    scenario.runForMillis(3_000);

    assertThat(List.of(Standby.Promotion.PLANNED, Standby.Promotion.FENCED))
        .allMatch(promotion ->
            archive.startPromotion(promotion).getErrorMessage().contains("feature level"));
    archive.stopPrimary();
    archive.promoteStandby(Standby.Promotion.PRIMARY_STOPPED);
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  static void restartWithSkew(List<Machine> machines, long skewMillis) {
    for (Machine machine : machines) {
      if (machine.findNode() != null) {
        machine.stop(Termination.KILL);
      }
      machine.getClock().setSkewMillis(skewMillis);
      machine.getClock().setSynchronized(skewMillis == 0);
    }
    machines.forEach(Machine::start);
  }
}
