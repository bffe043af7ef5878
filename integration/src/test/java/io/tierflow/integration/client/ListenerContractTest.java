package io.tierflow.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.camunda.client.api.command.ProblemException;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.response.UserTaskProperties;
import io.camunda.client.api.search.enums.JobKind;
import io.camunda.client.api.search.enums.ListenerEventType;
import io.camunda.client.api.search.enums.UserTaskState;
import io.camunda.client.api.search.response.Job;
import io.camunda.client.api.search.response.UserTask;
import io.grpc.Status;
import io.tierflow.integration.support.BothProtocolsTest;
import io.tierflow.integration.support.TestCluster;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ListenerContractTest extends BothProtocolsTest {
  private static final String DATE = "2030-01-31T12:00:00Z";

  @Test
  void executionListenersAreJobsOfTheirOwnKind() {
    deployModel(
        startModel()
            .serviceTask("work", setJobType("work"))
            .zeebeStartExecutionListener(qualifyName("before"))
            .zeebeEndExecutionListener(qualifyName("after"))
            .done());
    long instanceKey = createInstance("{}");

    ActivatedJob before = activateJob("before");
    assertThat(before)
        .returns(JobKind.EXECUTION_LISTENER, ActivatedJob::getKind)
        .returns(ListenerEventType.START, ActivatedJob::getListenerEventType)
        .returns("work", ActivatedJob::getElementId)
        .returns(null, ActivatedJob::getUserTask);
    assertRejected(
        Status.Code.INVALID_ARGUMENT,
        () ->
            client
                .newCompleteCommand(before)
                .withResult(result -> result.forUserTask().deny(true))
                .execute());
    completeJob(before, "{'a':1}");
    ActivatedJob work = activateJob("work");
    assertThat(work.getVariablesAsMap()).isEqualTo(Map.of("a", 1));
    completeJob(work, "{}");
    ActivatedJob after = activateJob("after");
    assertThat(after.getListenerEventType()).isEqualTo(ListenerEventType.END);
    completeJob(after, "{}");

    awaitEnd(instanceKey);
  }

  @Test
  void taskListenersCorrectAndDeny() {
    TestCluster.runCommand(
        "history",
        "set",
        "--process",
        processId,
        "--level",
        "elements",
        "--address",
        cluster.getAddressList());
    deployModel(
        startModel()
            .userTask("review")
            .zeebeUserTask()
            .zeebeCandidateGroups("sales")
            .zeebeTaskListener(listener -> listener.creating().type(qualifyName("create")))
            .zeebeTaskListener(listener -> listener.completing().type(qualifyName("check")))
            .done());
    long instanceKey = createInstance("{}");
    ActivatedJob creation = activateJob("create");
    long taskKey = creation.getUserTask().getUserTaskKey();
    assertThat(getTask(taskKey).getState()).isEqualTo(UserTaskState.CREATING);
    client
        .newCompleteCommand(creation)
        .withResult(result ->
            result
                .forUserTask()
                .correctAssignee("ann")
                .correctDueDate(DATE)
                .correctCandidateGroups(List.of()))
        .execute();
    assertThat(getTask(taskKey))
        .returns(UserTaskState.CREATED, UserTask::getState)
        .returns("ann", UserTask::getAssignee)
        .returns(List.of(), UserTask::getCandidateGroups);

    var denied =
        client
            .newCompleteUserTaskCommand(taskKey)
            .action("reject")
            .variable("signed", false)
            .send();
    ActivatedJob check = activateJob("check");
    assertThat(check)
        .returns(JobKind.TASK_LISTENER, ActivatedJob::getKind)
        .returns(ListenerEventType.COMPLETING, ActivatedJob::getListenerEventType)
        .returns(Map.of("signed", false), ActivatedJob::getVariablesAsMap);
    assertThat(check.getUserTask())
        .returns("reject", UserTaskProperties::getAction)
        .returns("ann", UserTaskProperties::getAssignee)
        .returns(OffsetDateTime.parse(DATE), UserTaskProperties::getDueDate);
    client
        .newCompleteCommand(check)
        .withResult(result -> result.forUserTask().deny(true, "no signature"))
        .execute();
    assertThatThrownBy(denied::join)
        .isInstanceOfSatisfying(ProblemException.class, e -> assertThat(e.code()).isEqualTo(409))
        .hasMessageContaining("no signature");

    var accepted = client.newCompleteUserTaskCommand(taskKey).send();
    completeJob(activateJob("check"), "{}");
    accepted.join();
    awaitEnd(instanceKey);
    awaitIndexedDenial(instanceKey);
  }

  private void awaitIndexedDenial(long instanceKey) {
    waitUntil(() ->
        assertThat(
                client
                    .newJobSearchRequest()
                    .filter(filter ->
                        filter
                            .processInstanceKey(instanceKey)
                            .kind(JobKind.TASK_LISTENER)
                            .listenerEventType(ListenerEventType.COMPLETING))
                    .execute()
                    .items())
            .map(Job::getDeniedReason)
            .containsExactlyInAnyOrder("no signature", null));
  }

  private UserTask getTask(long taskKey) {
    return client.newUserTaskGetRequest(taskKey).execute();
  }
}
