package io.tierflow.integration.client;

import static io.grpc.Status.Code.FAILED_PRECONDITION;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.search.enums.ElementInstanceState;
import io.camunda.client.api.search.enums.IncidentErrorType;
import io.camunda.client.api.search.enums.UserTaskState;
import io.camunda.client.api.search.response.UserTask;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.tierflow.integration.support.BothProtocolsTest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Modification, start instructions and migration through the stock client. */
class RepairContractTest extends BothProtocolsTest {
  @Test
  void movesATokenWithVariablesAndStartsAtAnElement() {
    deployNestedModel();
    long key = createInstance("{}");
    ActivatedJob first = activateJob("first");

    client
        .newModifyProcessInstanceCommand(key)
        .activateElement("second")
        .withVariables(Map.of("global", 1))
        .withVariables(Map.of("local", 2), "sub")
        .and()
        .terminateElement(first.getElementInstanceKey())
        .execute();
    long startedKey =
        prepareCreation("{}").startBeforeElement("last").execute().getProcessInstanceKey();

    assertJson(activateJob("second").getVariables(), "{'global':1,'local':2}");
    assertJson(getInstance(key).path("variables"), "{'global':1}");
    assertRejected(NOT_FOUND, client.newCompleteCommand(first)::execute);
    assertThat(getActiveElementIds(startedKey)).containsExactly("last");
    client
        .newModifyProcessInstanceCommand(key)
        .moveElementsWithInferredAncestor("second", "first")
        .execute();
    client
        .newModifyProcessInstanceCommand(key)
        .moveElementsWithSourceParentAsAncestor("first", "second")
        .execute();
    client.newModifyProcessInstanceCommand(key).moveElements("second", "last").execute();
    assertThat(getActiveElementIds(key)).containsExactly("last");
    client.newModifyProcessInstanceCommand(key).terminateElements("last").execute();
    assertRejected(
        NOT_FOUND, client.newModifyProcessInstanceCommand(key).activateElement("last")::execute);
    assertRejected(INVALID_ARGUMENT, prepareCreation("{}").startBeforeElement("unknown")::execute);
  }

  @Test
  void refusesAnActivationInsideATerminatedSubProcess() {
    deployNestedModel();
    long key = createInstance("{}");
    JsonNode before = getInstance(key);
    long subKey = before.at("/activeElements/0/elementInstanceKey").asLong();

    String cause =
        assertRejected(
            INVALID_ARGUMENT,
            client
                    .newModifyProcessInstanceCommand(key)
                    .terminateElement(subKey)
                    .and()
                    .activateElement("second")
                ::execute);

    assertThat(cause).contains("inside subProcess 'sub'", "also terminates");
    assertThat(getInstance(key)).isEqualTo(before);
  }

  @Test
  void terminatedUserTaskIsCancelledAndAMigratedOneKeepsItsAssignee() {
    deployModel(startModel().userTask("review").zeebeUserTask().done());
    long key = createInstance("{}");
    long oldTaskKey = listUserTasks(key).getFirst().getUserTaskKey();

    client
        .newModifyProcessInstanceCommand(key)
        .terminateElement(oldTaskKey)
        .and()
        .activateElement("review")
        .execute();

    assertThat(listUserTasks(key))
        .extracting(UserTask::getUserTaskKey)
        .hasSize(1)
        .doesNotContain(oldTaskKey);
    assertRejected(NOT_FOUND, client.newCompleteUserTaskCommand(oldTaskKey)::execute);
    long taskKey = listUserTasks(key).getFirst().getUserTaskKey();
    client.newAssignUserTaskCommand(taskKey).assignee("clerk").execute();
    long targetKey =
        deployVersion(
            startModel().userTask("approve").zeebeUserTask().zeebeAssignee("other").done());
    client
        .newMigrateProcessInstanceCommand(key)
        .migrationPlan(targetKey)
        .addMappingInstruction("review", "approve")
        .execute();
    assertThat(listUserTasks(key))
        .singleElement()
        .extracting(
            UserTask::getUserTaskKey,
            UserTask::getElementId,
            UserTask::getAssignee,
            UserTask::getProcessDefinitionKey)
        .containsExactly(taskKey, "approve", "clerk", targetKey);
    client.newModifyProcessInstanceCommand(key).terminateElement(taskKey).execute();
    assertThat(listUserTasks(key)).isEmpty();
  }

  @Test
  void migratedTaskWithAMappingIncidentSubscribesOnce() {
    deployModel(
        startModel()
            .serviceTask("work", setJobType("work"))
            .zeebeInputExpression("assert(null, false)", "x")
            .done());
    long key = createInstance("{'key':'" + processId + "'}");
    long incidentKey = awaitIncident(key, IncidentErrorType.IO_MAPPING_ERROR).getIncidentKey();
    long targetKey =
        deployVersion(
            startModel()
                .serviceTask("work", setJobType("work"))
                .boundaryEvent("scanned")
                .cancelActivity(false)
                .message(setMessage("scan", "key"))
                .serviceTask("react", setJobType("react"))
                .done());
    var migration = client.newMigrateProcessInstanceCommand(key).migrationPlan(targetKey);
    assertRejected(
        FAILED_PRECONDITION,
        client
                .newMigrateProcessInstanceCommand(key)
                .migrationPlan(targetKey)
                .addMappingInstruction("work", "scanned")
            ::execute);
    assertRejected(
        INVALID_ARGUMENT,
        client
                .newMigrateProcessInstanceCommand(key)
                .migrationPlan(targetKey)
                .addMappingInstruction("work", "work")
                .addMappingInstruction("work", "react")
            ::execute);

    migration.addMappingInstruction("work", "work").execute();
    client.newResolveIncidentCommand(incidentKey).execute();
    publishMessage("scan", processId, "{}");

    assertThat(getActiveElementIds(key)).containsExactly("work", "react");
    waitUntil(() ->
        assertThat(
                client
                    .newProcessInstanceSearchRequest()
                    .filter(filter ->
                        filter
                            .processDefinitionKey(targetKey)
                            .elementId("react")
                            .elementInstanceState(ElementInstanceState.ACTIVE))
                    .execute()
                    .items())
            .hasSize(1));
  }

  private List<UserTask> listUserTasks(long instanceKey) {
    return client
        .newUserTaskSearchRequest()
        .filter(filter -> filter.processInstanceKey(instanceKey).state(UserTaskState.CREATED))
        .execute()
        .items();
  }

  private long deployVersion(BpmnModelInstance model) {
    return deployModel(model).getProcesses().getFirst().getProcessDefinitionKey();
  }

  private void deployNestedModel() {
    deployModel(
        startModel()
            .subProcess(
                "sub",
                sub ->
                    sub.embeddedSubProcess()
                        .startEvent()
                        .serviceTask("first", setJobType("first"))
                        .serviceTask("second", setJobType("second")))
            .serviceTask("last", setJobType("last"))
            .done());
  }
}
