package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.Standby;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A downtime that only the wall clocks show, after an earlier clock error. */
@Tag("simulation")
class UnmeasuredDowntimeTest extends TimeTestBase {
  private static final ClusterSettings SETTINGS = ClusterSettings.createDefault(3, 2);
  private static final Duration ERROR = Duration.ofSeconds(50);

  private enum Outage {
    REBOOT,
    RESTORE
  }

  private List<Machine> machines;
  private ArchiveScenario archive;

  @ParameterizedTest
  @EnumSource
  void returnFromAConfirmedStepBackIsNoDowntime(Outage outage) {
    startCluster(FeatureLevels.SUPPORTED);
    restartWithSkew(ERROR.negated());
    machines.forEach(machine -> machine.getNode().confirmTime());
    scenario.runForMillis(3_000);

    verifyDurationsAcross(() -> interruptCluster(outage, 5_000), Duration.ofSeconds(70));
  }

  /**
   * The disks and the clocks are those of the test above, if its outage is shorter by the error.
   */
  @Test
  @ExpectedFailure(message = "delay")
  void downtimeCountsAfterAVerifiedCorrection() {
    startCluster(FeatureLevels.SUPPORTED);
    correctClocksThatWereAhead();
    machines.forEach(machine -> machine.getNode().confirmTime());

    verifyDowntimeCounts(Outage.RESTORE, () -> {});
  }

  @Test
  void movedSlotsKeepAStepBackUnverified() {
    startCluster(FeatureLevels.SUPPORTED);
    restartWithSkew(ERROR.negated());
    addPartitions();

    verifyDurationsAcross(() -> interruptCluster(Outage.REBOOT, 5_000), Duration.ofSeconds(70));
  }

  /** The disks and the clocks are those of the next test, if its outage is shorter by the error. */
  @Test
  @ExpectedFailure(message = "delay")
  void downtimeCountsAfterAnUnverifiedCorrection() {
    startCluster(FeatureLevels.SUPPORTED);
    correctClocksThatWereAhead();

    verifyDowntimeCounts(Outage.REBOOT, () -> {});
  }

  @ParameterizedTest
  @EnumSource
  void returnFromAnUnverifiedStepBackIsNoDowntime(Outage outage) {
    startCluster(FeatureLevels.SUPPORTED);
    restartWithSkew(ERROR.negated());

    verifyDurationsAcross(() -> interruptCluster(outage, 5_000), Duration.ofSeconds(70));
  }

  @ParameterizedTest
  @EnumSource
  void downtimeCountsAlthoughAStepWasIgnored(Outage outage) {
    startCluster(FeatureLevels.SUPPORTED);
    scenario.cluster.tolerateClockError(Duration.ofHours(1));

    verifyDowntimeCounts(outage, () -> restartWithSkew(Duration.ofHours(1)));
  }

  @ParameterizedTest
  @EnumSource
  void ignoredStepThatWasRightIsNoDowntime(Outage outage) {
    startCluster(FeatureLevels.SUPPORTED);
    machines.forEach(machine -> machine.stop(Termination.KILL));
    scenario.runForMillis(ERROR.toMillis());
    restartWithSkew(ERROR.negated());

    verifyDurationsAcross(
        () -> {
          restartWithSkew(Duration.ZERO);
          interruptCluster(outage, 5_000);
        },
        Duration.ofSeconds(70));
  }

  @ParameterizedTest
  @ValueSource(strings = {"PT-80S", "PT-2H", "PT2H"})
  void sealedSwitchFromAPrimaryWithWrongClocksKeepsDurations(Duration error) {
    startCluster(FeatureLevels.SUPPORTED);
    scenario.cluster.tolerateClockError(error.abs());
    restartWithSkew(error);
    machines.forEach(machine -> machine.getNode().confirmTime());
    scenario.runForMillis(3_000);

    verifyDurationsAcross(
        () -> assertThat(switchToStandby().getStandby().getIsSealed()).isTrue(),
        Duration.ofSeconds(70));
  }

  /** The outage hides the step, so no offset tells the standby of the error. */
  @Test
  void sealedSwitchFromAPrimaryThatSawNoStepKeepsDurations() {
    Duration error = Duration.ofSeconds(80);
    startCluster(FeatureLevels.SUPPORTED);
    scenario.cluster.tolerateClockError(error);
    archive.stopPrimary();
    machines.forEach(machine -> machine.getClock().setSkewMillis(-error.toMillis()));
    rebootMachines(error.toMillis());

    verifyDurationsAcross(
        () -> assertThat(switchToStandby().getStandby().getIsSealed()).isTrue(),
        Duration.ofSeconds(70));
  }

  @Test
  void noNewFieldIsStoredAtLevel4() {
    startCluster(FeatureLevels.SUPPORTED.toBuilder().setMax(4).build());
    correctClocksThatWereAhead();
    machines.forEach(machine -> machine.getNode().confirmTime());
    scenario.runForMillis(3_000);
    restartWithSkew(ERROR);

    assertThat(archive.waitForPoint().getCut().toString())
        .contains("is_time_unconfirmed", "time_offsets")
        .doesNotContain("lag_millis");
    assertThat(switchToStandby().getStandby().getPromotionMillis()).isZero();
  }

  private void startCluster(VersionRange levels) {
    scenario = new Scenario(1, SETTINGS, levels);
    scenario.cluster.tolerateClockError(ERROR);
    scenario.cluster.expectUnverifiedClocks();
    machines = scenario.cluster.getMachines();
    machines.forEach(machine -> machine.getClock().setSynchronized(false));
    archive = new ArchiveScenario(scenario).startArchive();
  }

  /** A reboot with confirmed clocks leaves the slots' time ahead by the error. */
  private void correctClocksThatWereAhead() {
    machines.forEach(machine -> machine.getClock().setSkewMillis(ERROR.toMillis()));
    rebootMachines(0);
    restartWithSkew(Duration.ZERO);
  }

  private void addPartitions() {
    scenario.startResize(4);
    scenario.waitForConvergence();
  }

  private void verifyDowntimeCounts(Outage outage, Runnable fault) {
    scenario.runForMillis(3_000);
    List<Long> timers = createTimers(Duration.ofSeconds(60), Duration.ofDays(1));
    publishMessages("key-", 60_000);
    fault.run();

    interruptCluster(outage, 60_000);

    assertElement(timers, "due");
    assertElement(createReceivers("key-"), "receive");
  }

  /** The cluster continues with right clocks. */
  private void interruptCluster(Outage outage, long outageMillis) {
    long checkpoint = archive.waitForPoint().getCut().getCheckpoint();
    if (outage == Outage.REBOOT) {
      machines.forEach(machine -> machine.stop(Termination.POWER_LOSS));
      machines.forEach(machine -> machine.getClock().setSkewMillis(0));
      rebootMachines(outageMillis);
    } else {
      archive.stopPrimary();
      scenario.runForMillis(outageMillis);
      assertThat(archive.restoreInto(SETTINGS, 0).getCheckpoint())
          .isGreaterThanOrEqualTo(checkpoint);
    }
    scenario.runForMillis(2_000);
  }

  private Restore switchToStandby() {
    archive.startStandby(SETTINGS);
    archive.waitForStandby(archive.waitForPoint());
    return archive.promoteStandby(Standby.Promotion.FENCED);
  }

  private void rebootMachines(long outageMillis) {
    archive.stopPrimary();
    scenario.runForMillis(outageMillis);
    machines.forEach(Machine::start);
    scenario.runForMillis(3_000);
    machines.forEach(machine -> machine.getNode().confirmTime());
    scenario.waitForConvergence();
  }

  private void restartWithSkew(Duration skew) {
    ClockErrorTest.restartMachines(scenario, machines, skew);
  }
}
