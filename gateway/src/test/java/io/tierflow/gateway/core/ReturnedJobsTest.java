package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.runtime.testing.Latency;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A poll ends with its first delivery, so the rest of its capacity must not be under way. */
class ReturnedJobsTest {
  private static final int PARTITION_COUNT = 32;
  private static final JobSelection SELECTION = new JobSelection(FakeJobs.TYPE, 600_000, List.of());

  private final CoreFixture fixture = new CoreFixture(1, PARTITION_COUNT);
  private final GatewayCore core = fixture.addGateway();
  private int deliveredCount;

  @BeforeEach
  void slowDownNetwork() {
    fixture.network.setLatency(Latency.ofMillis(1, 10));
  }

  @Test
  void backlogOfManyPartitionsFillsThePolls() {
    createJobsInEachPartition(200);
    startWorkers(8);

    fixture.scheduler.waitUntil(
        "5,000 jobs", () -> deliveredCount >= 5_000, Duration.ofSeconds(60));

    assertThat(core.getStats().returnedJobCount()).isLessThan(deliveredCount / 3);
  }

  @Test
  void batchesOfNewJobsDoNotUseUpThePolls() {
    startWorkers(40);
    fixture.runMillis(100);

    for (int round = 0; round < 40; round++) {
      createJobsInEachPartition(8);
      fixture.runMillis(200);
    }

    assertThat(deliveredCount).isEqualTo(40 * 8 * PARTITION_COUNT);
    assertThat(core.getStats().returnedJobCount()).isLessThan(deliveredCount / 4);
  }

  private void createJobsInEachPartition(int count) {
    for (int partitionId = 1; partitionId <= PARTITION_COUNT; partitionId++) {
      fixture.cluster.jobs.createJobs(fixture.cluster.getFirstSlot(partitionId), count);
    }
  }

  private void startWorkers(int count) {
    for (int index = 0; index < count; index++) {
      pollForever();
    }
  }

  private void pollForever() {
    core.pollJobs(
        SELECTION,
        32,
        10_000,
        batch -> {
          deliveredCount += batch.size();
          fixture.scheduler.schedule(Duration.ofMillis(30), this::pollForever);
        });
  }
}
