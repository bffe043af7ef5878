package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.ConfirmHit;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response.Status;
import io.tierflow.protocol.schema.UserTaskView;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A list of all user tasks or incidents shows no part of a step before all of it has taken effect.
 * The key "remote" is in another slot than "k".
 */
class ListedRecordTest extends EngineFixture {
  private static final String USER_TASK = createExtensions("<zeebe:userTask/>");
  private static final String RECEIVE = createCatch("receive", createMessage("scan"));

  @Test
  void showsTheCompletedTaskAndNotTheNextUntilTheStepHasTakenEffect() {
    long key = startTwoUserTasks();
    Request.Builder completion = createCompletionRequest(key);
    cluster.lossProbability = 1;
    long callId = client.submitHeldRequest(completion);
    restartPartitions();

    assertThat(getElementIds(listUserTasks(key))).containsExactly("first");
    assertThat(listUserTasks(key).getUnconfirmedHitsList()).isEmpty();

    cluster.lossProbability = 0;
    assertThat(cluster.responses).doesNotContainKey(callId);
    client.sendAndExpectOk(completion.setIsRetry(true));
    assertThat(getElementIds(listUserTasks(key))).containsExactly("second");
  }

  @Test
  @ExpectedFailure(message = "the tasks in the events of an unconfirmed step")
  void recordsNoEventOfAStepUntilItHasTakenEffect() {
    cluster.historyLevel = Level.INSTANCES;
    long key = startTwoUserTasks();
    Request.Builder completion = createCompletionRequest(key);
    cluster.lossProbability = 1;
    client.submitHeldRequest(completion);

    List<String> elementIds =
        cluster.eventPages.stream()
            .flatMap(page -> EventPages.decodeEvents(page).stream())
            .map(event -> event.getUserTask().getElementId())
            .toList();

    cluster.lossProbability = 0;
    assertThat(elementIds).contains("first");
    assertThat(elementIds)
        .as("the tasks in the events of an unconfirmed step")
        .doesNotContain("second");
  }

  /** A checkpoint's time bounds `completeUntil`, so no later page may have an earlier event. */
  @Test
  void writesNoEventLaterThanItsTime() {
    cluster.historyLevel = Level.INSTANCES;
    client.deployResource(Models.createProcess(PROCESS, connectItems(START, RECEIVE, END)));
    cluster.lossProbability = 1;
    client.submitHeldRequest(client.createInstanceRequest(PROCESS, "k", "{'key':'remote'}"));
    cluster.runFor(2_000);
    int pageCount = cluster.eventPages.size();
    long completeMillis = cluster.nowMillis;

    cluster.lossProbability = 0;
    cluster.runFor(10_000);

    assertThat(cluster.eventPages).isNotEmpty();
    assertThat(cluster.eventPages.stream().skip(pageCount))
        .flatMap(EventPages::decodeEvents)
        .noneMatch(event -> event.getTimeMillis() < completeMillis);
  }

  /** NOT_FOUND would remove a task of format 1 or 2 from a list that lacks the next task. */
  @Test
  void readsTheAttributesOfACompletedTaskUntilTheStepHasTakenEffect() {
    client.deployResource(
        Models.createProcess(
            PROCESS, connectItems(START, createNode("userTask", "task", USER_TASK), RECEIVE)));
    Request.Builder creation = client.createInstanceRequest(PROCESS, "k", "{'key':'remote'}");
    creation.getCreateInstanceBuilder().addTags("urgent");

    assertAttributesOutlastCompletion(client.sendAndExpectOk(creation).getKey(), List.of("urgent"));
  }

  @Test
  void readsTheAttributesOfAnEndedInstanceUntilItsSuccessorHasSettled() {
    client.deployResource(
        Models.createProcess(
            PROCESS,
            connectItems(
                createNode("startEvent", "start", createMessage("order")),
                RECEIVE,
                createNode("userTask", "task", USER_TASK))));
    client.publishMessage("order", "k", 0, "{'key':'k'}");
    client.publishMessage("scan", "k", 0, "");
    client.publishMessage("order", "k", TestClient.TTL_MILLIS, "{'key':'remote'}");

    assertAttributesOutlastCompletion(client.findInstances("k").getFirst(), List.of());
  }

  @Test
  void showsAResolvedIncidentUntilTheStepHasTakenEffect() {
    long key = deployAndStart("{}", connectItems(START, RECEIVE, END));
    IncidentView incident = client.getIncident(key);
    client.setVariables(key, "{'key':'remote'}");
    Request.Builder resolution = client.startRequestForKey(key);
    resolution.getResolveIncidentBuilder().setIncidentKey(incident.getIncidentKey());
    Request.Builder list = client.startRequestForKey(key).clearRequestId();
    list.setListIncidents(createQuery(key));
    cluster.lossProbability = 1;
    long callId = client.submitHeldRequest(resolution);

    assertThat(client.sendAndExpectOk(list).getPage().getIncidentsList()).containsExactly(incident);

    cluster.lossProbability = 0;
    client.waitForResponse(callId);
    assertThat(client.sendAndExpectOk(list).getPage().getIncidentsList()).isEmpty();
  }

  /** The tasks are too many for the instance to hold their removal. */
  @Test
  void waitsForAStepThatRemovesManyTasks() {
    long key =
        deployAndStart(
            "{'key':'remote','items':" + formatRange(100) + "}",
            connectItems(
                START, createNode("userTask", "first", USER_TASK, createLoop(false, "", ""))),
            connectItems(
                createBoundary("timeout", "first", true, createTimer("timeDuration", "PT1S")),
                createNode("parallelGateway", "fork"),
                RECEIVE),
            connectItems(
                "fork", createNode("userTask", "second", USER_TASK, createLoop(false, "", ""))));
    client.setVariables(key, "{'items':" + formatRange(500) + "}");
    cluster.lossProbability = 1;
    cluster.runFor(2_000);
    restartPartitions();

    Page page = listUserTasks(key);
    long callId = client.submitHeldRequest(createConfirmation(page.getUnconfirmedHits(0)));

    assertThat(page.getUnconfirmedHitsCount()).isGreaterThan(page.getUserTasksCount());
    assertThat(page.getUnconfirmedHits(0).getIsUnsettled()).isTrue();
    cluster.lossProbability = 0;
    client.waitForResponse(callId);
    cluster.runFor(1_000);
    assertThat(getElementIds(listUserTasks(key))).hasSize(500).containsOnly("second");
    assertThat(listUserTasks(key).getUnconfirmedHitsList()).isEmpty();
    client.cancelInstance(key);
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void refutesTheTasksOfACancelledInstanceBeforeTheirRemoval(int limit) {
    long key =
        deployAndStart(
            "{'items':" + formatRange(2_000) + "}",
            connectItems(
                START, createNode("userTask", "task", USER_TASK, createLoop(false, "", ""))));
    cluster.pauseTasks();
    assertThat(client.cancelInstance(key).getStatus()).isEqualTo(Status.OK);
    Request.Builder list = client.startRequestForKey(key).clearRequestId();

    Page page =
        client.sendAndExpectOk(list.setListUserTasks(createQuery(key).setLimit(limit))).getPage();

    assertThat(page.getUserTasksList()).hasSize(limit);
    assertThat(page.getUnconfirmedHitsList()).noneMatch(ConfirmHit::getIsUnsettled);
    assertThat(page.getUnconfirmedHitsList())
        .filteredOn(
            hit -> client.sendRequest(createConfirmation(hit)).getStatus() == Status.NOT_FOUND)
        .extracting(ConfirmHit::getKey)
        .containsAll(page.getUserTasksList().stream().map(UserTaskView::getUserTaskKey).toList());
    cluster.resumeTasks();
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 250})
  void anInstanceViewTellsWhetherItMayOmitElements(int taskCount) {
    long key =
        deployAndStart(
            "{'items':" + formatRange(taskCount) + "}",
            connectItems(
                START, createNode("userTask", "task", USER_TASK, createLoop(false, "", ""))));

    assertThat(client.queryInstance(key).getInstance().getMayOmitElements())
        .isEqualTo(taskCount > 200);
    assertThat(listUserTasks(key).getUserTasksList())
        .hasSize(taskCount)
        .allMatch(task -> task.getRootInstanceKey() == key);
  }

  /** Completes the only task of {@code instanceKey}, with a step that waits for another slot. */
  private void assertAttributesOutlastCompletion(long instanceKey, List<String> expectedTags) {
    long taskKey = listUserTasks(instanceKey).getUserTasks(0).getUserTaskKey();
    ConfirmHit hit = ConfirmHit.newBuilder().setKey(taskKey).setReadsAttributes(true).build();
    Request.Builder completion = client.startRequestForKey(taskKey);
    completion.getCompleteUserTaskBuilder().setUserTaskKey(taskKey);
    cluster.lossProbability = 1;
    client.submitHeldRequest(completion);
    restartPartitions();

    assertThat(getElementIds(listUserTasks(instanceKey))).containsExactly("task");
    InstanceView attributes = client.sendAndExpectOk(createConfirmation(hit)).getInstance();
    assertThat(attributes.getRootInstanceKey()).isEqualTo(instanceKey);
    assertThat(attributes.getTagsList()).isEqualTo(expectedTags);

    cluster.lossProbability = 0;
    client.sendAndExpectOk(completion.setIsRetry(true));
    assertThat(listUserTasks(instanceKey).getUserTasksList()).isEmpty();
    assertThat(client.sendRequest(createConfirmation(hit)).getStatus()).isEqualTo(Status.NOT_FOUND);
  }

  private Page listUserTasks(long instanceKey) {
    Request.Builder list = client.startRequestForKey(instanceKey).clearRequestId();
    return client.sendAndExpectOk(list.setListUserTasks(createQuery(instanceKey))).getPage();
  }

  private Request.Builder createConfirmation(ConfirmHit hit) {
    return client.startRequestForKey(hit.getKey()).clearRequestId().setConfirmHit(hit);
  }

  /** Selects the records of all instances, from the slot of {@code instanceKey} on. */
  private static ListRecords.Builder createQuery(long instanceKey) {
    return ListRecords.newBuilder()
        .setStartKey(Keys.createKey(Keys.getSlot(instanceKey), 0))
        .setLimit(1_000);
  }

  private static List<String> getElementIds(Page page) {
    return page.getUserTasksList().stream().map(UserTaskView::getElementId).toList();
  }

  private long startTwoUserTasks() {
    return deployAndStart(
        "{'key':'remote'}",
        connectItems(
            START,
            createNode("userTask", "first", USER_TASK),
            createNode("userTask", "second", USER_TASK)),
        createBoundary("stopped", "second", true, createMessage("stop")));
  }

  private Request.Builder createCompletionRequest(long key) {
    Request.Builder completion = client.startRequestForKey(key);
    completion
        .getCompleteUserTaskBuilder()
        .setUserTaskKey(listUserTasks(key).getUserTasks(0).getUserTaskKey());
    return completion;
  }
}
