package io.tierflow.integration.client;

import static io.grpc.Status.Code.NOT_FOUND;
import static io.tierflow.integration.support.TestResources.createForm;
import static io.tierflow.integration.support.TestResources.createFormProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.api.response.DeploymentEvent;
import io.camunda.client.api.response.Form;
import io.tierflow.integration.support.BothProtocolsTest;
import org.junit.jupiter.api.Test;

class FormContractTest extends BothProtocolsTest {
  private final String formId = qualifyName("form");

  @Test
  void deploysVersionsAndDeletesAForm() {
    Form first = deployForm("a");
    assertThat(first)
        .returns(formId, Form::getFormId)
        .returns(1, Form::getVersion)
        .returns("a.form", Form::getResourceName)
        .returns("<default>", Form::getTenantId);
    assertThat(deployForm("a").getFormKey()).isEqualTo(first.getFormKey());
    Form second = deployForm("b");
    long processKey = getProcessKey(deployProcess(""));

    assertThat(client.newProcessDefinitionGetFormRequest(processKey).execute())
        .returns(formId, form -> form.getFormId())
        .returns(2L, form -> form.getVersion())
        .returns(second.getFormKey(), form -> form.getFormKey())
        .returns(createForm(formId, "b"), form -> form.getSchema());
    client.newDeleteResourceCommand(second.getFormKey()).execute();
    assertThat(getStartFormVersion(processKey)).isEqualTo(1);
    assertRejected(NOT_FOUND, client.newDeleteResourceCommand(second.getFormKey())::execute);
    client.newDeleteResourceCommand(first.getFormKey()).execute();
    assertThat(assertRejected(NOT_FOUND, () -> getStartFormVersion(processKey))).contains(formId);
    assertThat(deployForm("a").getVersion()).isEqualTo(3);
    assertRejected(NOT_FOUND, () -> getStartFormVersion(first.getFormKey()));
    assertRejected(
        NOT_FOUND,
        client.newCreateInstanceCommand().processDefinitionKey(first.getFormKey())::execute);
  }

  @Test
  void aBindingSelectsTheVersion() {
    deployForm("a");
    long taggedKey = getProcessKey(deployProcess("bindingType='versionTag' versionTag='a'"));
    long boundKey = getProcessKey(deployBoundProcess("b"));
    deployForm("c");

    assertThat(getStartFormVersion(taggedKey)).isEqualTo(1);
    assertThat(getStartFormVersion(boundKey)).isEqualTo(2);
    deployForm("a");
    assertThat(getStartFormVersion(taggedKey)).isEqualTo(4);
    // Both files equal their latest versions, which are not in one deployment.
    long reboundKey = getProcessKey(deployBoundProcess("a"));
    assertThat(getStartFormVersion(reboundKey)).isEqualTo(5);
    assertThat(getProcessKey(deployBoundProcess("a"))).isEqualTo(reboundKey);
  }

  @Test
  void aUserTaskKeepsTheFormOfItsCreation() {
    Form first = deployForm("a");
    long processKey = getProcessKey(deployProcess(""));
    long earlyTaskKey = createTask();
    deployForm("b");
    long lateTaskKey = createTask();
    client.newDeleteResourceCommand(processKey).execute();

    assertThat(client.newUserTaskGetFormRequest(earlyTaskKey).execute().getSchema())
        .isEqualTo(createForm(formId, "a"));
    assertThat(client.newUserTaskGetRequest(earlyTaskKey).execute().getFormKey())
        .isEqualTo(first.getFormKey());
    assertThat(client.newUserTaskGetFormRequest(lateTaskKey).execute().getVersion()).isEqualTo(2);
    assertRejected(NOT_FOUND, () -> getStartFormVersion(processKey));
    client.newDeleteResourceCommand(first.getFormKey()).execute();
    assertThat(assertRejected(NOT_FOUND, client.newUserTaskGetFormRequest(earlyTaskKey)::execute))
        .contains("Version 1", "is deleted");
    client.newCompleteUserTaskCommand(lateTaskKey).execute();
    assertRejected(NOT_FOUND, client.newUserTaskGetFormRequest(lateTaskKey)::execute);
  }

  @Test
  void anElementWithoutALinkedFormHasNoContent() {
    long processKey = getProcessKey(deployModel(startModel().userTask().zeebeUserTask().done()));

    assertThat(sendRest("GET", "/process-definitions/" + processKey + "/form", "").statusCode())
        .isEqualTo(204);
    assertThat(sendRest("GET", "/user-tasks/" + createTask() + "/form", "").statusCode())
        .isEqualTo(204);
  }

  private Form deployForm(String versionTag) {
    return client
        .newDeployResourceCommand()
        .addResourceStringUtf8(createForm(formId, versionTag), "a.form")
        .execute()
        .getForm()
        .getFirst();
  }

  private DeploymentEvent deployProcess(String binding) {
    return client
        .newDeployResourceCommand()
        .addResourceStringUtf8(createModel(binding), "a.bpmn")
        .execute();
  }

  private DeploymentEvent deployBoundProcess(String formVersionTag) {
    return client
        .newDeployResourceCommand()
        .addResourceStringUtf8(createModel("bindingType='deployment'"), "a.bpmn")
        .addResourceStringUtf8(createForm(formId, formVersionTag), "a.form")
        .execute();
  }

  private String createModel(String binding) {
    return createFormProcess(processId, "formId='" + formId + "' " + binding);
  }

  private long createTask() {
    long instanceKey = createInstance("{}");
    return client
        .newUserTaskSearchRequest()
        .filter(filter -> filter.processInstanceKey(instanceKey))
        .execute()
        .singleItem()
        .getUserTaskKey();
  }

  private long getStartFormVersion(long processKey) {
    return client.newProcessDefinitionGetFormRequest(processKey).execute().getVersion();
  }

  private static long getProcessKey(DeploymentEvent deployment) {
    return deployment.getProcesses().getFirst().getProcessDefinitionKey();
  }
}
