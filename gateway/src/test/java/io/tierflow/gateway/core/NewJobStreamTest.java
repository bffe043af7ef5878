package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stream's first 3 seconds, in which it waits for a poll and has a window of one job. */
class NewJobStreamTest {
  private final List<LeasedJob> delivered = new ArrayList<>();
  private CoreFixture fixture;
  private FakeJobs jobs;
  private GatewayCore core;

  private void openStream(int partitionCount) {
    fixture = new CoreFixture(1, partitionCount);
    jobs = fixture.cluster.jobs;
    core = fixture.addGateway();
    core.openJobStream(new JobSelection(FakeJobs.TYPE, 7_200_000, List.of()), delivered::addAll);
  }

  private long createJob() {
    return jobs.createJob(fixture.cluster.getFirstSlot(1), "");
  }

  private List<Long> getDeliveredKeys() {
    return delivered.stream().map(job -> job.getLease().getJobKey()).toList();
  }

  @Test
  void anIdleStreamRefreshesEachPartitionOnceInSevenSeconds() {
    openStream(512);
    fixture.runMillis(7_000);
    // The window grows to 4 jobs, and each credit costs one more demand.
    assertThat(fixture.cluster.demandCount).isBetween(2 * 512, 2 * 512 + 4);
  }

  @Test
  void aNewLeaderReturnsALostPush() {
    openStream(1);
    fixture.runMillis(5);
    fixture.setResponsesCut(0, true);
    long jobKey = createJob();
    assertThat(jobs.getLeasedCount()).isEqualTo(1);
    core.onLeaderHint(fixture.cluster.electLeader(1));
    fixture.runMillis(10);
    assertThat(getDeliveredKeys()).containsExactly(jobKey);
    assertThat(jobs.returnedLeaseIds).hasSize(1);
  }

  @Test
  void aNewLeaderDoesNotReturnADeliveredPush() {
    openStream(1);
    fixture.runMillis(5);
    long firstKey = createJob();
    fixture.runMillis(5);
    fixture.setResponsesCut(0, true);
    long secondKey = createJob();
    core.onLeaderHint(fixture.cluster.electLeader(1));
    fixture.runMillis(10);
    assertThat(getDeliveredKeys()).containsExactly(firstKey);
    core.submitRequest(CoreFixture.createCompletion(firstKey), 60_000, null, _ -> {});
    fixture.runMillis(10);
    assertThat(getDeliveredKeys()).containsExactly(firstKey, secondKey);
    assertThat(jobs.returnedLeaseIds).isEmpty();
  }
}
