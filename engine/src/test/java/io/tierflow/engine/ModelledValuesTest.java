package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.UserTaskProperties;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views, jobs and expressions get the values of the model and the instance, not constants. */
class ModelledValuesTest extends EngineFixture {
  private static final String REVIEW =
      createExtensions(
          "<zeebe:userTask/><zeebe:priorityDefinition priority='90'/>",
          "<zeebe:assignmentDefinition assignee='=owner' candidateGroups='a,b' candidateUsers='=[owner]'/>",
          "<zeebe:taskSchedule dueDate='=due' followUpDate='=now()'/>",
          "<zeebe:formDefinition externalReference='form'/>",
          "<zeebe:taskHeaders><zeebe:header key='k' value='v'/></zeebe:taskHeaders>");
  private static final String VARIABLES = "{'owner':'u','due':'1970-01-01T00:00:00Z','items':[1]}";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void userTaskHasItsPropertiesAlsoIfItsRecordLacksThem(boolean isInLoop) {
    long key = startNamedProcess(VARIABLES, REVIEW + (isInLoop ? createLoop(false, "", "") : ""));
    UserTaskView task = listUserTasks(key).getUserTasks(0);
    UserTaskProperties expected =
        UserTaskProperties.newBuilder()
            .setName("Review")
            .setProcessName("Customs")
            .setAssignee("u")
            .addAllCandidateGroups(List.of("a", "b"))
            .addCandidateUsers("u")
            .setDueMillis(0)
            .setFollowUpMillis(task.getCreationTimeMillis())
            .setPriority(90)
            .setExternalFormReference("form")
            .setCustomHeaders(TestClient.toJson("{'k':'v'}"))
            .build();
    assertThat(task.getProperties()).isEqualTo(expected);
    assertThat(listUserTasks(key).getUnconfirmedHitsList()).isEmpty();

    ByteString recordKey = RecordKind.USER_TASK.createKey(task.getUserTaskKey());
    ByteString oldRecord = task.toBuilder().clearProperties().build().toByteString();
    cluster.values.put(recordKey, oldRecord);
    cluster.store.put(recordKey, oldRecord);
    cluster.runFor(1_000);

    Request.Builder read = client.startRequestForKey(key).clearRequestId();
    read.setConfirmHit(listUserTasks(key).getUnconfirmedHits(0));
    assertThat(client.sendAndExpectOk(read).getUserTaskProperties()).isEqualTo(expected);
  }

  @Test
  void invalidDateRaisesAnIncidentUntilItIsCorrected() {
    long key = startNamedProcess("{'owner':'u','due':'31.01.2030'}", REVIEW);
    IncidentView incident = client.getIncident(key);
    assertThat(incident.getErrorMessage())
        .contains("for dueDate must be an ISO 8601 date and time");
    assertThat(listUserTasks(key).getUserTasksList()).isEmpty();

    client.setVariables(key, VARIABLES);
    client.resolveIncident(incident.getIncidentKey());

    assertThat(listUserTasks(key).getUserTasksList()).hasSize(1);
  }

  @Test
  void pageOfLargeTasksEndsEarlyAndContinues() {
    String variables = "{'owner':'%s','items':%s}".formatted("x".repeat(8_000), formatRange(400));
    long key = startNamedProcess(variables, REVIEW + createLoop(false, "", ""));

    Page first = listUserTasks(key);
    Page second = listUserTasks(key, first.getNextKey());

    assertThat(first.getSerializedSize()).isLessThan(5 << 20);
    assertThat(first.getUserTasksCount() + second.getUserTasksCount()).isEqualTo(400);
    assertThat(second.hasNextKey()).isFalse();
  }

  @Test
  void instanceHasTheNameAndVersionTagOfItsProcess() {
    InstanceView view = client.queryInstance(startNamedProcess(VARIABLES, REVIEW)).getInstance();

    assertThat(List.of(view.getProcessName(), view.getVersionTag()))
        .containsExactly("Customs", "v7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "order-1"})
  void calledProcessSeesItsOwnKeyAndItsJobNamesTheRoot(String businessId) {
    String mappings =
        createMappings(
            "input key=string(camunda.processInstance.key)",
            "input id=camunda.processInstance.businessId");
    client.deployResource(
        Models.createProcess("child", connectItems(START, createTask("work", mappings))));
    String call =
        createNode(
            "callActivity", "call", createExtensions("<zeebe:calledElement processId='child'/>"));
    client.deployResource(Models.createProcess(PROCESS, connectItems(START, call)));
    Request.Builder creation = client.createInstanceRequest(PROCESS, "k", "{}");
    creation.getCreateInstanceBuilder().setBusinessId(businessId);
    long rootKey = client.sendAndExpectOk(creation).getInstance().getInstanceKey();

    LeasedJob job = client.activateJob("work");

    assertThat(job.getRootInstanceKey()).isEqualTo(rootKey).isNotEqualTo(job.getInstanceKey());
    assertThat(job.getVariables().toStringUtf8())
        .contains("\"key\":\"" + job.getInstanceKey() + '"')
        .contains("\"id\":" + (businessId.isEmpty() ? "null" : '"' + businessId + '"'))
        .doesNotContain("camunda");
  }

  @Test
  void variableHidesTheContextOfTheSameName() {
    deployAndStart(
        "{'camunda':{'version':8}}",
        connectItems(START, createTask("work", createMappings("input version=camunda.version"))));

    assertThat(client.completeJob("work", "{}")).containsEntry("version", "8");
  }

  private long startNamedProcess(String variables, String taskChildren) {
    String xml =
        Models.createProcess(
            PROCESS,
            createExtensions("<zeebe:versionTag value='v7'/>"),
            connectItems(START, createNode("userTask", "review name='Review'", taskChildren)));
    client.deployResource(xml.replace("<process ", "<process name='Customs' "));
    return client.createInstance(PROCESS, "k", variables);
  }

  private Page listUserTasks(long instanceKey) {
    return listUserTasks(instanceKey, instanceKey);
  }

  private Page listUserTasks(long instanceKey, long startKey) {
    Request.Builder list = client.startRequestForKey(instanceKey).clearRequestId();
    list.getListUserTasksBuilder()
        .setInstanceKey(instanceKey)
        .setStartKey(startKey)
        .setLimit(1_000);
    return client.sendAndExpectOk(list).getPage();
  }
}
