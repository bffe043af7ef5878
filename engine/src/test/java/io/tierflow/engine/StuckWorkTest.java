package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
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
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.Response;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Work that is stuck without an incident keeps showing in what the host reports. */
class StuckWorkTest extends EngineFixture {
  private static final String SINGLE_WAIT =
      connectItems(START, createCatch("receive", createMessage("scan")), END);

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
    long key = createInstanceWhoseOpenFails(SINGLE_WAIT, 29_000);
    assertThat(failures).hasSizeGreaterThan(4);
    assertThat(getLongestOutboxWaitMillis()).isEqualTo(29_000);

    cluster.writeInterceptor = _ -> {};

    assertThat(client.awaitResult(key)).containsEntry("value", "1");
  }

  @ParameterizedTest
  @MethodSource("listWaits")
  void openThatKeepsFailingRaisesAnIncident(String path) {
    client.publishMessage("scan", "remote", TestClient.TTL_MILLIS, "{'value':1}");
    long key = createInstanceWhoseOpenFails(path, 31_000);

    IncidentView incident = client.getIncident(key);
    assertThat(incident.getErrorMessage()).contains("'remote'", "planted defect");
    cluster.writeInterceptor = _ -> {};
    client.resolveIncident(incident.getIncidentKey());

    assertThat(client.awaitResult(key)).containsEntry("value", "1");
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @MethodSource("listWaits")
  void instanceWhoseOpenKeepsFailingCanBeCancelled(String path) {
    long key = createInstanceWhoseOpenFails(path, 31_000);

    assertThat(client.cancelInstance(key).getStatus()).isEqualTo(Response.Status.OK);

    cluster.writeInterceptor = _ -> {};
    cluster.assertNoRecordRemains();
  }

  /** The second has two names, which one command registers. */
  static List<String> listWaits() {
    return List.of(
        SINGLE_WAIT,
        connectItems(START, createNode("receiveTask", "receive messageRef='scan'"), END)
            + createBoundary("stopped", "receive", true, createMessage("stop")));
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

  private long createInstanceWhoseOpenFails(String path, long failureMillis) {
    client.deployResource(createProcess(PROCESS, path));
    cluster.taskFailureListener = failures::add;
    cluster.writeInterceptor =
        key -> {
          if (StorageKeys.getSlotOrNamespace(key) == Slots.getSlotOfCorrelationKey("remote")) {
            throw new IllegalStateException("planted defect");
          }
        };
    long key = client.createHeldInstance(PROCESS, "k", "{'key':'remote'}");
    cluster.runFor(failureMillis);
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
