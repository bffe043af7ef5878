package io.tierflow.integration.client;

import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.response.DeploymentEvent;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.BothProtocolsTest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeleteResourceTest extends BothProtocolsTest {
  @Test
  void aDeletedVersionStartsNothingAndFinishesItsInstances() {
    long firstKey = deployVersion("first");
    long secondKey = deployVersion("second");
    long runningKey = createInstance("{}");

    assertThat(client.newDeleteResourceCommand(secondKey).execute().getResourceKey())
        .isEqualTo(Long.toString(secondKey));

    assertRejected(NOT_FOUND, client.newDeleteResourceCommand(secondKey)::execute);
    assertRejected(
        NOT_FOUND, client.newCreateInstanceCommand().processDefinitionKey(secondKey)::execute);
    assertRejected(
        NOT_FOUND, client.newCreateInstanceCommand().bpmnProcessId(processId).version(2)::execute);
    createInstance("{}");
    publishMessage("second", "key", "{}");
    publishMessage("first", "key", "{}");
    assertThat(activateJobs("first", 2)).allMatch(job -> job.getProcessDefinitionKey() == firstKey);
    ActivatedJob job = activateJob("second");
    assertNoJob("second");
    completeJob(job, "{}");
    awaitEnd(runningKey);

    client.newDeleteResourceCommand(firstKey).execute();

    assertRejected(NOT_FOUND, prepareCreation("{}")::execute);
    deployVersion("first");
    assertThat(prepareCreation("{}").execute().getVersion()).isEqualTo(3);
  }

  @Test
  void deletionOfTheHistoryIsRefused() {
    long key = deployVersion("first");

    assertRejected(
        INVALID_ARGUMENT, client.newDeleteResourceCommand(key).deleteHistory(true)::execute);

    createInstance("{}");
  }

  @Test
  void javaClientOfTheSpringStarterGetsNoBody() {
    String path = "/resources/" + deployVersion("first") + "/deletion";

    var response = sendRest("POST", path, "{}", "user-agent", "camunda-client-java/8.8.14");

    assertThat(response.statusCode()).isEqualTo(204);
  }

  @Test
  void aDeletionCancelsTheStartTimer() throws InterruptedException {
    long definitionKey =
        getDefinitionKey(
            deployModel(
                startModel()
                    .timerWithCycle("R/PT0.1S")
                    .serviceTask("work", setJobType("work"))
                    .done()));
    activateJob("work");

    client.newDeleteResourceCommand(definitionKey).execute();

    waitUntil(() -> assertNoJob("work"));
    Thread.sleep(Duration.ofMillis(500));
    assertNoJob("work");
  }

  private long deployVersion(String name) {
    var process = Bpmn.createExecutableProcess(processId);
    process.startEvent().serviceTask("work", setJobType(name));
    return getDefinitionKey(
        deployModel(process.startEvent().message(qualifyName(name)).connectTo("work").done()));
  }

  private static long getDefinitionKey(DeploymentEvent deployment) {
    return deployment.getProcesses().getFirst().getProcessDefinitionKey();
  }
}
