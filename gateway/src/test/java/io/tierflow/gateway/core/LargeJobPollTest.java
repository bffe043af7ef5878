package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A poll that does not wait gets the small jobs that fit beside large ones. */
class LargeJobPollTest {
  private static final JobSelection SELECTION = new JobSelection(FakeJobs.TYPE, 60_000, List.of());

  private final CoreFixture fixture = new CoreFixture(1, 3);
  private final GatewayCore core = fixture.addGateway();
  private final List<LeasedJob> delivered = new ArrayList<>();

  @Test
  void getsAllSmallJobsAfterALargeOne() {
    createJobs(1, 1, 1 << 20);
    core.pollJobs(SELECTION, 1, -1, delivered::addAll);
    fixture.runMillis(20);
    IntStream.rangeClosed(1, 3).forEach(partitionId -> createJobs(partitionId, 40, 0));

    core.pollJobs(SELECTION, 200, -1, delivered::addAll);
    fixture.runMillis(300);

    assertThat(delivered.size()).isEqualTo(121);
  }

  @Test
  void getsTheSmallJobsBehindOneThatDoesNotFit() {
    createJobs(1, 2, 2 << 20);
    createJobs(1, 10, 0);

    core.pollJobs(SELECTION, 200, -1, delivered::addAll);
    fixture.runMillis(1_000);

    assertThat(delivered.size()).as("jobs that fit").isEqualTo(11);
  }

  private void createJobs(int partitionId, int count, int sizeBytes) {
    for (int index = 0; index < count; index++) {
      fixture.cluster.jobs.createJob(
          fixture.cluster.getFirstSlot(partitionId), "x".repeat(sizeBytes));
    }
  }
}
