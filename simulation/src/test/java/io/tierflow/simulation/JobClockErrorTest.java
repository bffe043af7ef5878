package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Leases and backoffs across outages, after which the clocks may be wrong. */
@Tag("simulation")
class JobClockErrorTest {
  private static final long DURATION_MILLIS = 120_000;
  private static final Duration FORWARD_ERROR = Duration.ofSeconds(60);
  private static final Duration LARGE_ERROR = Duration.ofHours(2);
  private static final JobSelection SELECTION =
      new JobSelection("work", DURATION_MILLIS, List.of());
  private static final String EARLY_JOBS = "jobs offered before their deadline";

  private Scenario scenario = new Scenario(1, 3, 1);

  @Test
  void leaseKeepsItsDurationAcrossFullRestarts() {
    leaseNewJob();
    verifyDurationAcross(Duration.ZERO);
  }

  @Test
  void backoffKeepsItsDurationAcrossFullRestarts() {
    startBackoff(leaseNewJob());
    verifyDurationAcross(Duration.ZERO);
  }

  @Test
  void leaseThatOutlivesAForwardErrorKeepsItsDuration() {
    leaseNewJob();
    verifyDurationAcross(FORWARD_ERROR);
  }

  @Test
  void backoffThatOutlivesAForwardErrorKeepsItsDuration() {
    startBackoff(leaseNewJob());
    verifyDurationAcross(FORWARD_ERROR);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void errorBeyondTheDeadlineDoesNotEndAWait(boolean isBackoff, boolean isCorrected) {
    LeasedJob job = leaseNewJob();
    if (isBackoff) {
      startBackoff(job);
    }
    verifyDurationAcross(() -> {
      scenario.runForMillis(40_000);
      restartAll(LARGE_ERROR);
      scenario.runForMillis(20_000);
      restartAll(isCorrected ? Duration.ZERO : LARGE_ERROR.multipliedBy(2));
    });
  }

  /** One of the two slots moves. */
  @ParameterizedTest
  @ValueSource(ints = {0, Slots.COUNT - 1})
  void leaseKeepsItsDurationIfItsSlotMovesAfterTheError(int slot) {
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0, slot));
    assertThat(pollJobs()).hasSize(1);
    verifyDurationAcross(() -> {
      restartAll(FORWARD_ERROR);
      scenario.startResize(2);
      scenario.waitForConvergence();
    });
  }

  @Test
  void gatewayThatOutlivesTheVotersDoesNotReturnAPostponedLease() {
    scenario = new Scenario(1, 4, 1);
    List<Machine> voters = new ArrayList<>(scenario.getFollowers(1));
    voters.add(scenario.getLeader(1));
    Machine gateway =
        scenario.cluster.getMachines().stream()
            .filter(machine -> !voters.contains(machine))
            .findFirst()
            .orElseThrow();
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0));
    assertThat(pollJobs(gateway)).hasSize(1);
    scenario.cluster.tolerateClockError(LARGE_ERROR);
    verifyDurationAcross(() -> {
      ClockErrorTest.restartMachines(scenario, voters, LARGE_ERROR);
      ClockErrorTest.restartMachines(scenario, List.of(scenario.getLeader(1)), LARGE_ERROR);
      assertThat(pollJobs(gateway)).as(EARLY_JOBS).isEmpty();
    });
  }

  @Test
  void fullStopThatAnUptimeHasMeasuredCountsTowardALease() {
    leaseNewJob();
    verifyDurationAcross(() -> {
      scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.KILL));
      scenario.runForMillis(DURATION_MILLIS / 2);
      restartAll(LARGE_ERROR);
    });
  }

  /** The kernels wrongly report that they are synchronized. */
  @Test
  void leaseKeepsItsDurationAcrossRebootsWithClocksThatAreAhead() {
    leaseNewJob();
    verifyDurationAcross(() -> {
      scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.POWER_LOSS));
      restartAll(LARGE_ERROR);
    });
  }

  @Test
  void leaseLastsItsRemainingTimeAfterAFullStop() {
    leaseNewJob();
    scenario.runForMillis(DURATION_MILLIS / 2);
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.POWER_LOSS));
    scenario.runForMillis(10 * DURATION_MILLIS);
    long endMillis =
        SimulatedClock.getTrueWallClockMillis(scenario.scheduler) + DURATION_MILLIS / 2;
    restartAll(Duration.ZERO);

    verifyEnd(endMillis);
  }

  @Test
  void outageThatOneVoterHasRunThroughCountsTowardALease() {
    leaseNewJob();
    List<Machine> followers = scenario.getFollowers(1);
    verifyDurationAcross(() -> {
      followers.forEach(machine -> machine.stop(Termination.KILL));
      scenario.runForMillis(60_000);
      ClockErrorTest.restartMachines(scenario, followers, Duration.ZERO);
    });
  }

  private LeasedJob leaseNewJob() {
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0));
    return pollJobs().getFirst();
  }

  private void startBackoff(LeasedJob job) {
    FailJob.Builder failure =
        FailJob.newBuilder()
            .setJobKey(job.getLease().getJobKey())
            .setRetries(3)
            .setRetryBackoffMillis(DURATION_MILLIS);
    Machine gateway = scenario.getLeader(1);
    assertThat(scenario.callGateway(gateway, Request.newBuilder().setFailJob(failure)).isOk())
        .isTrue();
  }

  private void restartAll(Duration error) {
    if (error.isPositive()) {
      scenario.cluster.tolerateClockError(error);
    }
    ClockErrorTest.restartMachines(scenario, scenario.cluster.getMachines(), error);
  }

  private void verifyDurationAcross(Duration error) {
    verifyDurationAcross(() -> {
      restartAll(error);
      restartAll(Duration.ZERO);
    });
  }

  private void verifyDurationAcross(Runnable fault) {
    long endMillis = SimulatedClock.getTrueWallClockMillis(scenario.scheduler) + DURATION_MILLIS;
    fault.run();
    verifyEnd(endMillis);
  }

  private void verifyEnd(long endMillis) {
    scenario.runForMillis(
        endMillis - 3_000 - SimulatedClock.getTrueWallClockMillis(scenario.scheduler));
    assertThat(pollJobs()).as(EARLY_JOBS).isEmpty();
    scenario.runForMillis(15_000);
    assertThat(pollJobs()).hasSize(1);
  }

  private List<LeasedJob> pollJobs() {
    return pollJobs(scenario.getLeader(1));
  }

  private List<LeasedJob> pollJobs(Machine machine) {
    List<List<LeasedJob>> answers = new ArrayList<>();
    StockWorkerModel.callGateway(
        machine, gateway -> gateway.pollJobs(SELECTION, 1, -1, answers::add));
    return scenario.waitForResult(answers);
  }
}
