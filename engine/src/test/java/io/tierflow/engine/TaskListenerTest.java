package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createListeners;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.TestClient.parseVariables;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.Response.Status;
import io.tierflow.protocol.schema.UpdateUserTask;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskListenerTest extends EngineFixture {
  private final EventReplay replay = new EventReplay(cluster);
  private long instanceKey;
  private long taskKey;

  @Test
  void theModelsAssigneeIsAssignedAfterTheCreation() {
    startTask("assignee='ann'", "assigning assign", "creating create");
    LeasedJob creation = client.activateJob("create");
    assertThat(creation.getListener().getProperties().getAssignee()).isEqualTo("ann");
    assertThat(creation.getListener().getChangedAttributesList()).isEmpty();
    assertThat(describeTask()).isEqualTo("CREATING  50");
    assertThat(sendCorrections(creation, createChangeset().setAssignee("bob")).getStatus())
        .isEqualTo(Status.INVALID_ARGUMENT);
    assertThat(sendDenial(creation).getStatus()).isEqualTo(Status.INVALID_ARGUMENT);

    sendCorrections(creation, createChangeset().setPriority(80));
    assertThat(describeTask()).isEqualTo("ASSIGNING  80");
    LeasedJob assignment = client.activateJob("assign");
    assertThat(assignment.getListener().getChangedAttributesList()).containsExactly("assignee");
    client.completeJob(assignment, "{}");

    assertThat(describeTask()).isEqualTo("UNSPECIFIED ann 80");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "move"})
  void correctionsReachLaterListenersAndTheTask(String fault) {
    startTask("", "assigning first", "assigning second");
    long pendingKey = sendPending(createAssignment());
    assertThat(client.sendRequest(createCompletion("{}")).getStatus())
        .isEqualTo(Status.FAILED_PRECONDITION);

    sendCorrections(client.activateJob("first"), createChangeset().setPriority(7));
    injectFault(fault);
    LeasedJob second = client.activateJob("second");
    assertThat(second.getListener().getAction()).isEqualTo("claim");
    assertThat(second.getListener().getChangedAttributesList())
        .containsExactly("assignee", "priority");
    assertThat(describeTask()).isEqualTo("ASSIGNING  50");
    long waitId = client.submitHeldRequest(createWait(pendingKey));
    sendCorrections(second, createChangeset().setAssignee("bob"));

    assertThat(client.waitForResponse(waitId).getIsPending()).isTrue();
    injectFault(fault);
    assertThat(client.sendRequest(createWait(pendingKey)))
        .returns(Status.OK, Response::getStatus)
        .returns(false, Response::getIsPending);
    assertThat(describeTask()).isEqualTo("UNSPECIFIED bob 7");
  }

  @Test
  void aDenialDiscardsTheCompletionAndItsCorrections() {
    startTask("", "completing first", "completing second", "completing third");
    long pendingKey = sendPending(createCompletion("{'approved':false}"));
    LeasedJob first = client.activateJob("first");
    assertThat(parseVariables(first.getVariables())).containsEntry("approved", "false");
    sendCorrections(first, createChangeset().setPriority(7));

    sendDenial(client.activateJob("second"));

    Response outcome = client.sendRequest(createWait(pendingKey));
    assertThat(outcome.getStatus()).isEqualTo(Status.FAILED_PRECONDITION);
    assertThat(outcome.getErrorMessage()).contains("no signature");
    assertThat(client.activateJobs("third")).isEmpty();
    assertThat(describeTask()).isEqualTo("UNSPECIFIED  50");

    pendingKey = sendPending(createCompletion("{'signed':true}"));
    List.of("first", "second", "third").forEach(type -> client.completeJob(type, "{}"));
    client.sendAndExpectOk(createWait(pendingKey));
    assertThat(client.awaitResult(instanceKey)).containsOnlyKeys("key", "signed");
    cluster.assertNoRecordRemains();
  }

  @Test
  void aRetryAwaitsTheSameOutcome() {
    startTask("", "completing first");
    Request.Builder completion = createCompletion("{}");
    long pendingKey = sendPending(completion);
    sendDenial(client.activateJob("first"));

    assertThat(sendPending(completion.setIsRetry(true))).isEqualTo(pendingKey);
    assertThat(client.activateJobs("first")).isEmpty();
  }

  @Test
  void anUpdateOfTheTasksVariablesWaitsForItsListeners() {
    startTask("", "updating first");
    Request.Builder update = client.startRequestForKey(taskKey);
    update
        .getSetVariablesBuilder()
        .setElementInstanceKey(taskKey)
        .setVariables(TestClient.toJson("{'a':1}"));
    long pendingKey = sendPending(update);
    LeasedJob job = client.activateJob("first");
    assertThat(job.getListener().getChangedAttributesList()).containsExactly("variables");
    assertThat(client.getVariables(instanceKey)).doesNotContainKey("a");
    assertThat(
            client
                .sendRequest(client.createCompleteRequest(job.getLease().getJobKey(), "{'b':1}"))
                .getStatus())
        .isEqualTo(Status.INVALID_ARGUMENT);

    client.completeJob(job, "{}");

    client.sendAndExpectOk(createWait(pendingKey));
    assertThat(client.getVariables(instanceKey)).containsOnlyKeys("key", "a");
  }

  @Test
  void aCancellationEndsTheListenerAndTheCall() {
    startTask("", "completing first");
    long pendingKey = sendPending(createCompletion("{}"));
    long waitId = client.submitHeldRequest(createWait(pendingKey));

    client.cancelInstance(instanceKey);

    assertThat(client.waitForResponse(waitId).getIsPending()).isTrue();
    assertThat(client.sendRequest(createWait(pendingKey)))
        .returns(Status.NOT_FOUND, Response::getStatus)
        .returns(pendingKey, Response::getKey);
    assertThat(client.activateJobs("first")).isEmpty();
    cluster.assertNoRecordRemains();
  }

  /** Otherwise the caller's next message, without a TTL, could precede the subscription. */
  @Test
  void theOutcomeFollowsTheNextSubscription() {
    String task = createUserTask("", "completing first");
    instanceKey =
        deployAndStart(
            "{'key':'other'}",
            connectItems(START, task, createCatch("receive", createMessage("scan")), END));
    taskKey = findTaskKey();
    long pendingKey = sendPending(createCompletion("{}"));
    LeasedJob job = client.activateJob("first");
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("other"));
    client.submitHeldRequest(client.createCompleteRequest(job.getLease().getJobKey(), "{}"));

    long waitId = client.submitHeldRequest(createWait(pendingKey));
    cluster.runFor(1_000);
    assertThat(cluster.responses).doesNotContainKey(waitId);
    cluster.blockedSlots.clear();

    assertThat(client.waitForResponse(waitId).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void eventsAndListsShowTheTransitions() {
    startTask("", "creating create", "completing first");
    assertThat(listTasks(true)).isEmpty();
    assertThat(listTasks(false)).hasSize(1);
    client.completeJob("create", "{}");
    assertThat(listTasks(true)).hasSize(1);
    sendPending(createCompletion("{}"));
    sendCorrections(client.activateJob("first"), createChangeset().setAssignee("ann"));

    assertThat(replay.readEvents())
        .filteredOn(Event::hasUserTask)
        .map(event -> event.getUserTask().getState() + " " + event.getUserTask().getAssignee())
        .containsExactly("CREATING ", "CREATED ", "COMPLETING ", "COMPLETED ann");
  }

  @Test
  void correctionOfAFailedListenerNeedsNoUpdateAndReachesTheCompletion() {
    startTask("", "completing check", "updating update");
    sendPending(createCompletion("{'iban':1,'amount':2}"));
    IncidentView incident = client.failJobWithoutRetries(client.activateJob("check"), "{}");
    assertThat(incident.getErrorType()).isEqualTo("TASK_LISTENER_NO_RETRIES");

    client.setVariables(taskKey, "{'iban':3}");
    client.retryFailedJob(incident);

    assertThat(client.completeJob("check", "{}")).containsEntry("iban", "3");
    assertThat(client.awaitResult(instanceKey))
        .containsEntry("iban", "3")
        .containsEntry("amount", "2");
  }

  private void startTask(String assignment, String... listeners) {
    instanceKey =
        deployAndStart(
            "{'key':'k'}", connectItems(START, createUserTask(assignment, listeners), END));
    taskKey = findTaskKey();
  }

  private static String createUserTask(String assignment, String... listeners) {
    return createNode(
        "userTask",
        "task",
        createExtensions(
            "<zeebe:userTask/><zeebe:assignmentDefinition " + assignment + "/>",
            createListeners("task", listeners)));
  }

  private long findTaskKey() {
    return listTasks(false).getFirst().getUserTaskKey();
  }

  private List<UserTaskView> listTasks(boolean skipsTransitions) {
    Request.Builder request = client.startRequestForKey(instanceKey).clearRequestId();
    request
        .getListUserTasksBuilder()
        .setInstanceKey(instanceKey)
        .setStartKey(instanceKey)
        .setSkipsTransitions(skipsTransitions);
    return client.sendAndExpectOk(request).getPage().getUserTasksList();
  }

  private String describeTask() {
    Request.Builder request = client.startRequestForKey(taskKey).clearRequestId();
    request.getGetUserTaskBuilder().setUserTaskKey(taskKey);
    UserTaskView task = client.sendAndExpectOk(request).getUserTask();
    return "%s %s %d"
        .formatted(
            task.getTransition(),
            task.getProperties().getAssignee(),
            task.getProperties().getPriority());
  }

  private Request.Builder createAssignment() {
    Request.Builder request = client.startRequestForKey(taskKey);
    request
        .getUpdateUserTaskBuilder()
        .setUserTaskKey(taskKey)
        .getAssignBuilder()
        .setAssignee("ann");
    return request;
  }

  private Request.Builder createCompletion(String variables) {
    Request.Builder request = client.startRequestForKey(taskKey);
    request
        .getCompleteUserTaskBuilder()
        .setUserTaskKey(taskKey)
        .setVariables(TestClient.toJson(variables));
    return request;
  }

  private Request.Builder createWait(long pendingKey) {
    Request.Builder request = client.createAwaitRequest(taskKey);
    request.getAwaitResultBuilder().setPendingKey(pendingKey);
    return request;
  }

  private long sendPending(Request.Builder request) {
    Response response = client.sendAndExpectOk(request);
    assertThat(response.getIsPending()).isTrue();
    return response.getKey();
  }

  private static UpdateUserTask.Changeset.Builder createChangeset() {
    return UpdateUserTask.Changeset.newBuilder();
  }

  private Response sendCorrections(LeasedJob job, UpdateUserTask.Changeset.Builder corrections) {
    Request.Builder request = client.createCompleteRequest(job.getLease().getJobKey(), "{}");
    request.getCompleteJobBuilder().setCorrections(corrections);
    return client.sendRequest(request);
  }

  private Response sendDenial(LeasedJob job) {
    Request.Builder request = client.createCompleteRequest(job.getLease().getJobKey(), "{}");
    request.getCompleteJobBuilder().setDenialReason("no signature");
    return client.sendRequest(request);
  }
}
