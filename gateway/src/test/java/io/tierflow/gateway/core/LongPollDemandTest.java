package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobSelection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The demands that idle long polls send for the evidence of their empty answers. */
class LongPollDemandTest {
  private static final int PARTITION_COUNT = 16;

  private final CoreFixture fixture = new CoreFixture(1, PARTITION_COUNT);
  private final GatewayCore core = fixture.addGateway();

  @Test
  void pollsOfAllJobTypesShareOneDemandPerFourSeconds() {
    for (int index = 0; index < 200; index++) {
      JobSelection selection = new JobSelection("type-" + index, 300_000, List.of());
      fixture.scheduler.schedule(Duration.ofMillis(50L * index), () -> pollForever(selection));
    }
    fixture.runMillis(20_000);
    fixture.cluster.demandCount = 0;

    fixture.runMillis(60_000);

    assertThat(fixture.cluster.demandCount).isLessThanOrEqualTo(15 * PARTITION_COUNT);
  }

  private void pollForever(JobSelection selection) {
    core.pollJobs(selection, 32, 10_000, _ -> pollForever(selection));
  }
}
