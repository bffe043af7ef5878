package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Work that is stuck without an incident keeps showing in what the host reports. */
class StuckWorkTest extends EngineFixture {
  private final List<RuntimeException> failures = new ArrayList<>();

  @Test
  void reportsHowLongACloseIsUnanswered() {
    long key =
        deployAndStart(
            "{'key':'remote'}",
            connectItems(START, createCatch("receive", createMessage("scan")), END));
    cluster.lossProbability = 1;
    client.cancelInstance(key);

    cluster.runFor(5_000);
    assertThat(getLongestOutboxWaitMillis()).isEqualTo(5_000);

    cluster.lossProbability = 0;
    cluster.runFor(5_000);
    assertThat(getLongestOutboxWaitMillis()).isZero();
  }

  @Test
  void repeatsAFailedOpenAndLosesNoMessage() {
    client.publishMessage("scan", "remote", TestClient.TTL_MILLIS, "{'value':1}");
    long key = createInstanceWhoseOpenFails();
    assertThat(failures).hasSizeGreaterThan(4);
    assertThat(getLongestOutboxWaitMillis()).isEqualTo(60_000);

    cluster.writeInterceptor = _ -> {};

    assertThat(client.awaitResult(key)).containsEntry("value", "1");
  }

  @Test
  @ExpectedFailure(message = "incidents of the failing open")
  void openThatKeepsFailingRaisesAnIncident() {
    createInstanceWhoseOpenFails();

    assertThat(cluster.countRecords())
        .as("incidents of the failing open")
        .containsKey(RecordKind.INCIDENT);
  }

  @Test
  void repeatsAFailedUpdateOfStartTimers() {
    cluster.taskFailureListener = failures::add;
    cluster.writeInterceptor =
        key -> {
          if (RecordKind.getKind(key) == RecordKind.START_TIMERS) {
            throw new IllegalStateException("planted defect");
          }
        };
    client.deployResource(createProcess(PROCESS, createTimerPath("work", "R1/PT1S")));

    cluster.runFor(25_000);
    assertThat(failures).hasSize(4);

    cluster.writeInterceptor = _ -> {};
    cluster.runFor(25_000);
    assertThat(client.activateJobs("work")).hasSize(1);
    assertThat(failures).hasSize(4);
  }

  @Test
  void keepsFailingWhileAStartTimerIsInvalidAndStartsTheOthers() {
    cluster.taskFailureListener = failures::add;
    // The expression is valid for the deployment's check, which uses the year 1970.
    String cycle =
        "=if now().year = 1970 or now() > date and time(\"%s\") then \"R1/PT1S\" else null"
            .formatted(Instant.ofEpochMilli(cluster.nowMillis + 60_000));
    client.deployResource(
        createProcess(
            PROCESS, createTimerPath("late", cycle), createTimerPath("early", "R1/PT1S")));
    restartPartitions();

    cluster.runFor(50_000);
    assertThat(client.activateJobs("early")).hasSize(1);
    assertThat(client.activateJobs("late")).isEmpty();
    assertThat(failures)
        .hasSizeGreaterThan(4)
        .allMatch(failure -> failure.getMessage().contains("has no valid timer"));

    cluster.runFor(25_000);
    assertThat(client.activateJobs("late")).hasSize(1);
  }

  private long createInstanceWhoseOpenFails() {
    client.deployResource(
        createProcess(
            PROCESS, connectItems(START, createCatch("receive", createMessage("scan")), END)));
    cluster.taskFailureListener = failures::add;
    cluster.writeInterceptor =
        key -> {
          if (StorageKeys.getSlotOrNamespace(key) == Slots.getSlotOfCorrelationKey("remote")) {
            throw new IllegalStateException("planted defect");
          }
        };
    long key = client.createHeldInstance(PROCESS, "k", "{'key':'remote'}");
    cluster.runFor(60_000);
    return key;
  }

  private static String createTimerPath(String jobType, String cycle) {
    return connectItems(
        createNode("startEvent", jobType + "Start", createTimer("timeCycle", cycle)),
        createTask(jobType));
  }

  private long getLongestOutboxWaitMillis() {
    return cluster.partitions.stream()
        .mapToLong(partition -> partition.engine.getLongestOutboxWaitMillis())
        .max()
        .orElseThrow();
  }
}
