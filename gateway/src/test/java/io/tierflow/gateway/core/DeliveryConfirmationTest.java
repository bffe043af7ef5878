package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeliveryConfirmationTest {
  private static final JobSelection SELECTION = new JobSelection(FakeJobs.TYPE, 300_000, List.of());
  private static final int JOB_COUNT = 1_000;

  private final CoreFixture fixture = new CoreFixture(1, 4);
  private final FakeJobs jobs = fixture.cluster.jobs;
  private final GatewayCore core = fixture.addGateway();

  @BeforeEach
  void deliverJobs() {
    List<LeasedJob> delivered = new ArrayList<>();
    for (int index = 0; index < JOB_COUNT; index++) {
      jobs.createJob(0, "");
      core.pollJobs(SELECTION, 1, 10_000, delivered::addAll);
    }
    fixture.runMillis(5_000);
    assertThat(delivered).hasSize(JOB_COUNT);
    assertThat(jobs.confirmedLeaseIds).isEmpty();
  }

  @Test
  void stoppingGatewayConfirmsEveryDeliveryBeforeItIsIdle() {
    core.stopJobDelivery();
    for (int elapsedMillis = 0; elapsedMillis == 0 || !core.isIdle(); elapsedMillis++) {
      assertThat(elapsedMillis).isLessThan(500);
      fixture.runMillis(1);
    }

    assertThat(jobs.confirmedLeaseIds).hasSize(JOB_COUNT);
    assertThat(core.listUnconfirmedDeliveries()).isEmpty();
  }

  @Test
  void laterProcessConfirmsTheDeliveriesOfAStopWithoutLeader() {
    int partitionId = fixture.cluster.getOwner(0);
    fixture.cluster.deposeLeader(partitionId);
    GatewayCore successor = restartGateway(restartGateway(core));
    fixture.runMillis(20_000);
    assertThat(jobs.confirmedLeaseIds).isEmpty();

    fixture.cluster.electLeader(partitionId);
    fixture.runMillis(2_000);

    assertThat(jobs.confirmedLeaseIds).hasSize(JOB_COUNT);
    assertThat(successor.listUnconfirmedDeliveries()).isEmpty();
  }

  private GatewayCore restartGateway(GatewayCore gateway) {
    gateway.stopJobDelivery();
    fixture.runMillis(3_000);
    fixture.gatewayProcesses.getLast().terminateProcess(Termination.KILL);
    GatewayCore successor = fixture.addGateway();
    successor.confirmDeliveries(gateway.listUnconfirmedDeliveries());
    return successor;
  }
}
