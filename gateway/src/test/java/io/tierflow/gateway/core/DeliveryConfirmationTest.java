package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeliveryConfirmationTest {
  private static final JobSelection SELECTION = new JobSelection(FakeJobs.TYPE, 300_000, List.of());
  private static final int JOB_COUNT = 1_000;

  private final CoreFixture fixture = new CoreFixture(1, 4);
  private final FakeJobs jobs = fixture.cluster.jobs;
  private final GatewayCore core = fixture.addGateway();

  @Test
  void stoppingGatewayConfirmsEveryDeliveryBeforeItIsIdle() {
    List<LeasedJob> delivered = new ArrayList<>();
    for (int index = 0; index < JOB_COUNT; index++) {
      jobs.createJob(0, "");
      core.pollJobs(SELECTION, 1, 10_000, delivered::addAll);
    }
    fixture.runMillis(5_000);
    assertThat(delivered).hasSize(JOB_COUNT);
    assertThat(jobs.confirmedLeaseIds).isEmpty();

    core.stopJobDelivery();
    for (int elapsedMillis = 0; elapsedMillis == 0 || !core.isIdle(); elapsedMillis++) {
      assertThat(elapsedMillis).isLessThan(500);
      fixture.runMillis(1);
    }

    assertThat(jobs.confirmedLeaseIds).hasSize(JOB_COUNT);
  }
}
