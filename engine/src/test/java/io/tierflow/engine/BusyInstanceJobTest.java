package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The oldest job of a backlog belongs to an instance that each "scan" message unsettles. */
class BusyInstanceJobTest extends EngineFixture {
  private static final int MESSAGE_COUNT = 100;

  private final List<Long> servedInstanceKeys = new ArrayList<>();
  private final List<Long> publicationCallIds = new ArrayList<>();
  private long busyInstanceKey;

  @BeforeEach
  void createBacklog() {
    client.deployResource(createProcess("parcel", connectItems(START, createTask("work"))));
    busyInstanceKey =
        deployAndStart(
            "{'key':'k'}",
            connectItems(START, createTask("work")),
            connectItems(
                createBoundary("scanned", "work", false, createMessage("scan")),
                createCatch("stopped", createMessage("stop"))));
    for (int index = 0; index < 20; index++) {
      cluster.advanceTime(1);
      client.createInstance("parcel", "k", "{}");
    }
    cluster.minDelayMillis = 20;
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      String variables = "{'key':'remote%d'}".formatted(index);
      publicationCallIds.add(
          client.submitHeldRequest(client.createPublishRequest("scan", "k", 0, variables)));
    }
  }

  @Test
  void oldestJobIsOvertakenOnlyOnce() {
    for (int index = 0; index < 5; index++) {
      requestJob();
      waitForJobs(200);
    }

    assertThat(cluster.responses).doesNotContainKeys(publicationCallIds.getLast());
    assertThat(servedInstanceKeys).hasSize(5).element(1).isEqualTo(busyInstanceKey);
  }

  @Test
  void creditGoesToTheNextJobIfTheInstanceStaysUnsettled() {
    requestJob();
    waitForJobs(200);
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("remote" + index));
    }
    waitForJobs(200);

    requestJob();
    waitForJobs(300);
    assertThat(servedInstanceKeys).hasSize(2);
    requestJob();
    waitForJobs(0);
    assertThat(servedInstanceKeys).hasSize(3);

    cluster.blockedSlots.clear();
    waitForJobs(2_000);
    assertThat(servedInstanceKeys).hasSize(3).doesNotContain(busyInstanceKey);
  }

  @Test
  void revokedCreditIsNotUsed() {
    requestJob();
    waitForJobs(200);
    requestJob();

    setIssueLimit(1);
    waitForJobs(200);

    assertThat(servedInstanceKeys).hasSize(1);
  }

  private void requestJob() {
    setIssueLimit(servedInstanceKeys.size() + 1);
  }

  private void setIssueLimit(int issueLimit) {
    client.sendDemand(TestClient.GATEWAY, 1, TestClient.createSubscription("work", issueLimit));
  }

  private void waitForJobs(long durationMillis) {
    cluster.runFor(durationMillis);
    client.takePushedJobs().stream()
        .map(LeasedJob::getInstanceKey)
        .forEach(servedInstanceKeys::add);
  }
}
