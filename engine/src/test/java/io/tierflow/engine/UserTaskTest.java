package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UserTaskTest extends EngineFixture {
  private static final String TASK_EXTENSIONS =
      createExtensions("<zeebe:userTask/><zeebe:assignmentDefinition candidateGroups='sales'/>");

  @Test
  void emptyStringLeavesAnyPropertyUnset() {
    String properties =
        "<zeebe:assignmentDefinition candidateGroups='=text' candidateUsers='=text'/>"
            + "<zeebe:priorityDefinition priority='=text'/>";
    deployAndStart(
        "{'text':''}",
        connectItems(START, createNode("userTask", "job", createExtensions(properties))));

    assertThat(
            TestClient.parseVariables(
                client.activateJob("io.camunda.zeebe:userTask").getCustomHeaders()))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "form, latest, 2",
        "form, deployment, 0",
        "form, versionTag' versionTag='a, 1",
        "=name, latest, 2"
      })
  void reportsTheKeyOfTheBoundForm(String formId, String binding, int formIndex) {
    String link = "<zeebe:formDefinition formId='%s' bindingType='%s'/>".formatted(formId, binding);
    TestDeployments deployments = new TestDeployments(cluster);
    String tasks =
        connectItems(
            START,
            createNode("userTask", "job", createExtensions(link)),
            createNode("userTask", "task", createExtensions("<zeebe:userTask/>", link)));
    List<Long> formKeys =
        List.of(
            deployments
                .deployResources(
                    deployments.createForm("form", "a"), deployments.createProcess(PROCESS, tasks))
                .getFirst(),
            deployments.deployResources(deployments.createForm("form", "a")).getFirst(),
            deployments.deployResources(deployments.createForm("form", "b")).getFirst());
    long formKey = formKeys.get(formIndex);
    long key = client.createInstance(PROCESS, "k", "{'name':'form'}");

    var job = client.activateJob("io.camunda.zeebe:userTask");
    client.completeJob(job, "{}");

    assertThat(TestClient.parseVariables(job.getCustomHeaders()))
        .containsEntry("io.camunda.zeebe:formKey", "'" + formKey + "'");
    assertThat(getTask(findTaskKey(key)).getFormKey()).isEqualTo(formKey);
  }

  @Test
  void anAssignmentKeepsTheModelledPropertiesOfAnOldRecord() {
    long taskKey =
        findTaskKey(
            deployAndStart(
                "{}", connectItems(START, createNode("userTask", "task", TASK_EXTENSIONS))));
    UserTaskView.Builder expected = getTask(taskKey).toBuilder();
    ByteString oldRecord =
        expected.clone().clearProperties().clearRootInstanceKey().build().toByteString();
    cluster.store.put(RecordKind.USER_TASK.createKey(taskKey), oldRecord);
    cluster.values.put(RecordKind.USER_TASK.createKey(taskKey), oldRecord);
    assertThat(getTask(taskKey)).isEqualTo(expected.build());

    client.sendAndExpectOk(createAssignment(taskKey));

    expected.getPropertiesBuilder().setAssignee("ann");
    assertThat(getTask(taskKey)).isEqualTo(expected.build());
  }

  @Test
  void anAssignmentFollowsAnOverdueTimerAndLeavesNoRecord() {
    long key =
        deployAndStart(
            "{'items':" + formatRange(300) + "}",
            connectItems(
                START, createNode("userTask", "task", TASK_EXTENSIONS, createLoop(false, "", ""))),
            connectItems(
                createBoundary("timeout", "task", true, createTimer("timeDuration", "PT1H")),
                Models.END));
    long taskKey = findTaskKey(key);
    client.sendAndExpectOk(createAssignment(taskKey));
    assertThat(getTask(taskKey).getProperties().getAssignee()).isEqualTo("ann");

    cluster.nowMillis += 7_200_000;

    assertThat(client.sendRequest(createAssignment(taskKey)).getStatus())
        .isEqualTo(Response.Status.NOT_FOUND);
    cluster.assertNoRecordRemains();
  }

  private long findTaskKey(long instanceKey) {
    return client
        .queryInstance(instanceKey)
        .getInstance()
        .getActiveElementsList()
        .getLast()
        .getElementInstanceKey();
  }

  private UserTaskView getTask(long key) {
    Request.Builder request = client.startRequestForKey(key).clearRequestId();
    request.getGetUserTaskBuilder().setUserTaskKey(key);
    return client.sendAndExpectOk(request).getUserTask();
  }

  private Request.Builder createAssignment(long key) {
    Request.Builder request = client.startRequestForKey(key);
    request.getUpdateUserTaskBuilder().setUserTaskKey(key).getAssignBuilder().setAssignee("ann");
    return request;
  }
}
