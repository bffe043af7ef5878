package io.tierflow.engine;

import static io.tierflow.engine.Models.ERROR;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createEnd;
import static io.tierflow.engine.Models.createEventSubProcess;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A timer, message or signal whose event throws before any element takes a step. */
class FailedEventTest extends EngineFixture {
  @Test
  void raisesAnIncidentForATimerAndFiresItOnResolution() {
    long key = startWithBoundary(createTimer("timeDuration", "PT1S"), true, "{}");
    failWrites(RecordKind.BACKLOG);
    cluster.runFor(2_000);
    cluster.statistics.resetCounters();

    cluster.runFor(5_000);

    assertThat(cluster.statistics.transactionCount).as("retries of the timer").isZero();
    resolveIncident(key);
    cluster.writeInterceptor = _ -> {};
    resolveIncident(key);
    client.completeJob("react", "{}");
    assertThat(client.isRunning(key)).isFalse();
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "other"})
  void keepsAFailedMessageAndServesTheNextSubscriber(String correlationKey) {
    String variables = "{'key':'" + correlationKey + "'}";
    long key = startWithBoundary(createMessage("scan"), true, variables);
    cluster.runFor(100);
    client.createInstance(PROCESS, "k", variables);
    failWrites(RecordKind.BACKLOG);

    client.publishMessage("scan", correlationKey, 0, "{'number':1}");
    cluster.writeInterceptor = _ -> {};
    client.publishMessage("scan", correlationKey, 0, "{'number':2}");

    assertThat(client.completeJob("react", "{}")).containsEntry("number", "2");
    resolveIncident(key);
    assertThat(client.completeJob("react", "{}")).containsEntry("number", "1");
    cluster.assertNoRecordRemains();
  }

  @Test
  void acknowledgesASignalWhoseEventFailed() {
    long key = startWithBoundary(Models.SIGNAL, true, "{}");
    failWrites(RecordKind.BACKLOG);

    client.broadcastSignal("alert", "{'number':1}");

    cluster.writeInterceptor = _ -> {};
    resolveIncident(key);
    assertThat(client.completeJob("react", "{}")).containsEntry("number", "1");
    cluster.assertNoRecordRemains();
  }

  @Test
  void resumesANonInterruptingWaitAndKeepsTheLease() {
    long key = startWithBoundary(createMessage("scan"), false, "{'key':'other'}");
    LeasedJob job = client.activateJob("work");
    int[] failureCount = {0};
    cluster.missProbability = 0;
    cluster.writeInterceptor =
        storageKey -> {
          if (RecordKind.getKind(storageKey) == RecordKind.LARGE_VARIABLE) {
            failureCount[0]++;
            throw new IllegalStateException("planted defect");
          }
        };

    client.publishMessage("scan", "other", 0, "{'text':'" + "x".repeat(100_000) + "'}");
    cluster.writeInterceptor = _ -> {};
    client.publishMessage("scan", "other", TestClient.TTL_MILLIS, "{}");

    assertThat(failureCount[0]).as("runs of the delivery that failed").isBetween(1, 5);
    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.BACKLOG);
    resolveIncident(key);
    assertThat(client.activateJobs("react")).hasSize(2);
    assertThat(client.activateJobs("work")).isEmpty();
    client.completeJob(job, "{}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAFailedMessageWhenItsElementCompletes(boolean isInterrupting) {
    long key = startWithBoundary(createMessage("scan"), isInterrupting, "{'key':'k'}");
    LeasedJob job = client.activateJob("work");
    publishFailingMessage();

    client.completeJob(job, "{}");
    resolveIncident(key);

    assertThat(client.completeJob("react", "{}")).containsKey("text");
    assertThat(client.isRunning(key)).isFalse();
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @CsvSource({"false, message", "true, message", "false, error", "true, error"})
  void failedMessagePrecedesALaterInterruption(boolean isInterrupting, String laterEvent) {
    boolean isError = laterEvent.equals("error");
    long key =
        deployAndStart(
            "{'key':'k'}",
            connectItems(START, createTask("work")),
            connectItems(
                createBoundary("event", "work", isInterrupting, createMessage("scan")),
                createTask("react")),
            connectItems(
                createBoundary("later", "work", true, isError ? ERROR : createMessage("stop")),
                createTask("abort")));
    LeasedJob job = client.activateJob("work");
    publishFailingMessage();

    if (isError) {
      assertThat(throwError(job, "E1", "{}").getStatus()).isEqualTo(Response.Status.OK);
    } else {
      client.publishMessage("stop", "k", TestClient.TTL_MILLIS, "{}");
    }
    resolveIncident(key);

    assertThat(client.getActiveElementIds(key))
        .isEqualTo(isInterrupting ? List.of("react") : List.of("react", "abort"));
    // A message that the interrupted element could not have taken is still buffered.
    client.createInstance(PROCESS, "k", "{'key':'k'}");
    assertThat(client.activateJobs("abort")).hasSize(isInterrupting && isError ? 0 : 1);
  }

  @Test
  void keepsTheFailedStartOfAnEventSubProcessWhenItsScopeIsTerminated() {
    long key =
        deployAndStart(
            "{'key':'k'}",
            connectItems(
                START, createTask("work"), createEnd("end", "<terminateEventDefinition/>")),
            createEventSubProcess("handler", true, createMessage("scan"), createTask("react")));
    failWrites(RecordKind.BACKLOG);
    client.publishMessage("scan", "k", 0, "{'text':'x'}");
    cluster.writeInterceptor = _ -> {};

    client.completeJob("work", "{}");
    client.resolveIncident(client.getIncident(key).getIncidentKey());

    assertThat(client.completeJob("react", "{}")).containsKey("text");
    assertThat(client.isRunning(key)).isFalse();
  }

  private void publishFailingMessage() {
    failWrites(RecordKind.LARGE_VARIABLE);
    client.publishMessage("scan", "k", 0, "{'text':'" + "x".repeat(100_000) + "'}");
    cluster.writeInterceptor = _ -> {};
  }

  private long startWithBoundary(String definition, boolean isInterrupting, String variables) {
    return deployAndStart(
        variables,
        connectItems(START, createTask("work")),
        connectItems(
            createBoundary("event", "work", isInterrupting, definition), createTask("react")));
  }

  private void resolveIncident(long instanceKey) {
    IncidentView incident = client.getIncident(instanceKey);
    assertThat(incident.getElementId()).isEqualTo("work");
    assertThat(incident.getJobKey()).isZero();
    assertThat(incident.getErrorMessage()).contains("planted defect");
    assertThat(client.resolveIncident(incident.getIncidentKey()).getStatus())
        .isEqualTo(Response.Status.OK);
  }
}
