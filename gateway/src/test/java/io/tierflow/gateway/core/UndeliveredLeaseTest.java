package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobHandle;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A kill of the gateway makes each of its undelivered leases wait for the job's timeout. */
class UndeliveredLeaseTest {
  private static final JobSelection SELECTION = new JobSelection(FakeJobs.TYPE, 300_000, List.of());
  private static final int ROUND_TRIP_MILLIS = 2;

  private final CoreFixture fixture = new CoreFixture(1, 4);
  private final FakeJobs jobs = fixture.cluster.jobs;
  private final GatewayCore core = fixture.addGateway();
  private final List<LeasedJob> delivered = new ArrayList<>();

  @Test
  void leaseWithoutAWorkerEndsWithinARoundTrip() {
    JobHandle poll = core.pollJobs(SELECTION, 32, 10_000, delivered::addAll);
    fixture.runMillis(50);
    jobs.createJob(0, "");
    poll.close();
    assertThat(jobs.getLeasedCount()).isOne();

    fixture.runMillis(ROUND_TRIP_MILLIS);

    assertThat(jobs.getLeasedCount()).isZero();
  }

  @Test
  void creditEndsWithTheAnswerToTheLastPoll() {
    core.pollJobs(SELECTION, 32, 2_000, delivered::addAll);
    core.pollJobs(SELECTION, 32, 10_000, delivered::addAll);
    fixture.runMillis(2_050);

    jobs.createJob(0, "");
    fixture.runMillis(ROUND_TRIP_MILLIS);

    assertThat(delivered).hasSize(1);
    assertThat(jobs.getUnusedCredit()).isZero();
  }

  @Test
  void gatewayThatRecoversFromAPauseRequestsNoJob() {
    core.pollJobs(SELECTION, 32, 10_000, delivered::addAll);
    fixture.runMillis(500);
    fixture.gatewayProcesses.getFirst().setPaused(true);
    jobs.createJob(0, "");
    fixture.runMillis(2_000);
    fixture.gatewayProcesses.getFirst().setPaused(false);

    fixture.runMillis(210);

    assertThat(jobs.returnedLeaseIds).hasSize(1);
    assertThat(delivered).hasSize(1);
  }
}
