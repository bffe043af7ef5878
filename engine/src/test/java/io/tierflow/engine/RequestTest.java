package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createCollector;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.CompleteUserTask;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestTest extends EngineFixture {
  @Test
  void repeatedCreationReturnsTheSameInstance() {
    client.deployResource(createProcess(PROCESS, connectItems(START, createTask("work"))));
    Request.Builder request = client.createInstanceRequest(PROCESS, "k", "");
    long key = client.sendAndExpectOk(request.setIsRetry(true)).getKey();
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    cluster.advanceTime(Limits.REQUEST_RETENTION_MILLIS - 1);
    assertThat(client.sendAndExpectOk(request.setIsRetry(false)).getKey()).isEqualTo(key);
    assertThat(client.activateJobs("work")).hasSize(1);
  }

  @Test
  void clientSuppliedIdHoldsForItsRetentionWhateverTheIssueTime() {
    requireDefaultBudget();
    client.deployResource(createProcess(PROCESS, connectItems(START, END)));
    Request.Builder request = client.createInstanceRequest(PROCESS, "k", "{'a':1}");
    request.getRequestIdBuilder().setClientSupplied(true);
    InstanceView first = client.sendAndExpectOk(request).getInstance();
    assertThat(first.getCompleted()).isTrue();
    cluster.advanceTime(Limits.IDEMPOTENCY_RETENTION_MILLIS - 1);
    assertThat(client.sendRequest(request.setIssuedAtMillis(cluster.nowMillis)).getInstance())
        .isEqualTo(first);
    cluster.advanceTime(1);
    assertThat(client.sendRequest(request).getKey()).isNotEqualTo(first.getInstanceKey());
    cluster.assertNoRecordRemains();
  }

  @Test
  void clientSuppliedIdThatIsReusedAtItsExpiryHoldsForAnotherRetention() {
    client.deployResource(createProcess(PROCESS, connectItems(START, createTask("work"), END)));
    Request.Builder request = client.createInstanceRequest(PROCESS, "k", "");
    request.getRequestIdBuilder().setClientSupplied(true);
    long firstKey = client.sendAndExpectOk(request).getKey();
    cluster.advanceTime(Limits.IDEMPOTENCY_RETENTION_MILLIS);
    long secondKey = client.sendAndExpectOk(request.setIssuedAtMillis(cluster.nowMillis)).getKey();
    cluster.advanceTime(Limits.IDEMPOTENCY_RETENTION_MILLIS / 2);
    cluster.runFor(1_000);

    assertThat(client.sendAndExpectOk(request.setIssuedAtMillis(cluster.nowMillis)).getKey())
        .isEqualTo(secondKey)
        .isNotEqualTo(firstKey);
  }

  @Test
  void clientSuppliedIdsOfOneSlotExpireWithFewScans() {
    client.deployResource(createProcess(PROCESS, connectItems(START, END)));
    for (int index = 0; index < 100; index++) {
      Request.Builder request = client.createInstanceRequest(PROCESS, "k", "");
      request.getRequestIdBuilder().setClientSupplied(true);
      client.sendAndExpectOk(request);
      cluster.advanceTime(1_000);
    }
    cluster.advanceTime(Limits.IDEMPOTENCY_RETENTION_MILLIS - 101_000);
    cluster.statistics.resetCounters();
    for (int second = 0; second < 240; second++) {
      cluster.advanceTime(1_000);
    }

    assertThat(cluster.countRecords()).isEmpty();
    assertThat(cluster.statistics.scannedRangeCount).isLessThan(10);
  }

  @Test
  void rejectedRetryKeepsTheDelayedFirstAttemptFromSucceeding() {
    Request.Builder request = client.createInstanceRequest(PROCESS, "k", "");
    assertThat(client.sendRequest(request.setIsRetry(true)).getErrorMessage())
        .contains("'process'");
    client.deployResource(createProcess(PROCESS, connectItems(START, END)));
    assertThat(client.sendRequest(request.setIsRetry(false)).getStatus())
        .isEqualTo(Response.Status.NOT_FOUND);
  }

  @Test
  void runningInstanceKeepsItsVersion() {
    long key = deployAndStart("", connectItems(START, createTask("first"), createTask("old")));
    client.deployResource(createProcess(PROCESS, connectItems(START, createTask("new"))));
    client.completeJob("first", "");
    assertThat(client.getActiveElementIds(key)).containsExactly("old");
    Request.Builder request = client.createInstanceRequest(PROCESS, "k", "");
    request.getCreateInstanceBuilder().setVersion(1);
    assertThat(client.getActiveElementIds(client.sendRequest(request).getKey()))
        .containsExactly("first");
    assertThat(client.getActiveElementIds(client.createInstance(PROCESS, "k", "")))
        .containsExactly("new");
  }

  @Test
  void cancellationAnswersTheWaitingCallAndRemovesEverything() {
    long key =
        deployAndStart(
            "{'key':'remote'}",
            connectItems(START, createSubProcess("scope", createTask("work")), END),
            connectItems(createBoundary("stopped", "scope", true, createMessage("stop"))),
            connectItems(
                createBoundary("timeout", "scope", true, createTimer("timeDuration", "P1000D"))));
    long callId = client.submitRequest(client.createAwaitRequest(key), 0);
    assertThat(client.cancelInstance(key).getStatus()).isEqualTo(Response.Status.OK);
    assertThat(cluster.responses.get(callId).getErrorMessage()).contains("cancelled");
    assertThat(client.cancelInstance(key).getStatus()).isEqualTo(Response.Status.NOT_FOUND);
    cluster.assertNoRecordRemains();
  }

  @Test
  void unknownKeysAreNotFound() {
    for (long key : new long[] {0, 1, -1, Long.MAX_VALUE, Long.MIN_VALUE}) {
      assertThat(
              List.of(
                  client.cancelInstance(key),
                  client.resolveIncident(key),
                  client.queryInstance(key),
                  client.sendRequest(client.createAwaitRequest(key)),
                  client.sendRequest(client.createCompleteRequest(key, ""))))
          .allMatch(response -> response.getStatus() == Response.Status.NOT_FOUND);
    }
  }

  @Test
  void findsPlacedAndSubscribedInstances() {
    client.deployResource(createCollector(PROCESS));
    List<Long> keys = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      keys.add(client.createInstance(PROCESS, "k", "{'key':'other'}"));
      keys.add(client.createInstance(PROCESS, "slot" + index, "{'key':'k'}"));
    }
    client.createInstance(PROCESS, "unrelated", "{'key':'unrelated'}");
    assertThat(client.findInstances("k")).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void pagesThroughUserTasksAndIncidentsInKeyOrder() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                START,
                createNode("userTask", "review", createExtensions("<zeebe:userTask/>")),
                createCatch("wait", createMessage("scan")))));
    IntStream.range(0, 120)
        .forEach(index -> client.createInstance(PROCESS, index < 50 ? "k" : "key" + index, ""));
    List<Long> taskKeys = new ArrayList<>();
    forEachPage(
        Request.Builder::setListUserTasks,
        page -> page.getUserTasksList().forEach(task -> taskKeys.add(task.getUserTaskKey())));
    assertThat(taskKeys).hasSize(120).isSorted().doesNotHaveDuplicates();
    for (long key : taskKeys) {
      CompleteUserTask.Builder command = CompleteUserTask.newBuilder().setUserTaskKey(key);
      client.sendAndExpectOk(client.startRequestForKey(key).setCompleteUserTask(command));
      assertThat(
              client
                  .sendRequest(client.startRequestForKey(key).setCompleteUserTask(command))
                  .getStatus())
          .isEqualTo(Response.Status.NOT_FOUND);
    }
    List<IncidentView> incidents = new ArrayList<>();
    forEachPage(
        Request.Builder::setListIncidents, page -> incidents.addAll(page.getIncidentsList()));
    assertThat(incidents).hasSize(120).allMatch(incident -> incident.getElementId().equals("wait"));
    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.USER_TASK);
  }

  private void forEachPage(
      BiConsumer<Request.Builder, ListRecords> setCommand, Consumer<Page> action) {
    for (Page page = Page.newBuilder().setNextKey(0).build();
        page.hasNextKey();
        action.accept(page)) {
      Request.Builder request = client.startRequestForKey(page.getNextKey()).clearRequestId();
      setCommand.accept(
          request, ListRecords.newBuilder().setStartKey(page.getNextKey()).setLimit(17).build());
      page = client.sendAndExpectOk(request).getPage();
      assertThat(page.getIncidentsCount() + page.getUserTasksCount()).isLessThanOrEqualTo(17);
    }
  }
}
