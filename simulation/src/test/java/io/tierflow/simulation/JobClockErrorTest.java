package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Leases and backoffs across two full restarts, the first of which may have wrong clocks. */
class JobClockErrorTest {
  private static final long DURATION_MILLIS = 120_000;
  private static final Duration FORWARD_ERROR = Duration.ofSeconds(60);
  private static final JobSelection SELECTION =
      new JobSelection("work", DURATION_MILLIS, List.of());
  private static final String EARLY_JOBS = "jobs offered before their deadline";

  private final Scenario scenario = new Scenario(1, 3, 1);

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
  @ExpectedFailure(message = EARLY_JOBS)
  void leaseThatOutlivesAForwardErrorKeepsItsDuration() {
    leaseNewJob();
    verifyDurationAcross(FORWARD_ERROR);
  }

  @Test
  @ExpectedFailure(message = EARLY_JOBS)
  void backoffThatOutlivesAForwardErrorKeepsItsDuration() {
    startBackoff(leaseNewJob());
    verifyDurationAcross(FORWARD_ERROR);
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

  private void verifyDurationAcross(Duration error) {
    long endMillis = SimulatedClock.getTrueWallClockMillis(scenario.scheduler) + DURATION_MILLIS;
    scenario.cluster.tolerateClockError(error);
    ClockErrorTest.restartMachines(scenario, scenario.cluster.getMachines(), error);
    ClockErrorTest.restartMachines(scenario, scenario.cluster.getMachines(), Duration.ZERO);

    scenario.runForMillis(
        endMillis - 3_000 - SimulatedClock.getTrueWallClockMillis(scenario.scheduler));
    assertThat(pollJobs()).as(EARLY_JOBS).isEmpty();
    scenario.runForMillis(15_000);
    assertThat(pollJobs()).hasSize(1);
  }

  private List<LeasedJob> pollJobs() {
    List<List<LeasedJob>> answers = new ArrayList<>();
    StockWorkerModel.callGateway(
        scenario.getLeader(1), gateway -> gateway.pollJobs(SELECTION, 1, -1, answers::add));
    return scenario.waitForResult(answers);
  }
}
