package io.tierflow.integration.operator;

import static io.tierflow.integration.operator.ClientCommandsTest.runFailing;
import static io.tierflow.integration.operator.ClientCommandsTest.runJson;
import static io.tierflow.integration.operator.ClientCommandsTest.runText;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.zeebe.model.bpmn.builder.AbstractFlowNodeBuilder;
import io.tierflow.integration.support.ClusterTest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The commands of docs/repair.md. */
class RepairCommandsTest extends ClusterTest {
  @Test
  void modifiesAndMigratesOneInstance() {
    deployTasks("a", "b", "c");
    String key =
        runJson("instance", "create", processId, "--start-at=b")
            .path("processInstanceKey")
            .asText();

    runText("instance", "modify", key, "--move=b=a", "--variables={\"n\":1}");
    assertThat(runText("instance", "get", key)).contains("Active: a", "{\"n\":1}");
    runText("instance", "modify", key, "--skip=a");
    deployTasks("renamed", "c");
    assertThat(runFailing("instance", "migrate", key)).contains("'b' has no mapping");
    runText("instance", "migrate", key, "--map=b=renamed");

    assertThat(runText("instance", "get", key)).contains("version 2", "Active: renamed");
    assertThat(runFailing("instance", "modify", key)).contains("at least one of");
    waitUntil(() ->
        assertThat(runText("instance", "history", key))
            .containsSubsequence("MODIFICATION", "MODIFICATION", "MODIFICATION", "MIGRATION"));
  }

  @Test
  void repairsAllInstancesOfAVersionWithOneCommandEach() {
    deployTasks("a", "b");
    List<String> keys =
        Stream.generate(() -> Long.toString(createInstance("{}"))).limit(3).toList();
    activateJobs("a", 3)
        .forEach(job ->
            client.newFailCommand(job).retries(0).errorMessage("The carrier is down").execute());
    deployTasks("a", "b", "c");
    String process = "--process=" + processId;

    assertThat(runText("batch", "create", "migrate", process, "--process-version=1", "--dry-run"))
        .contains("3 would succeed");
    assertThat(runText("batch", "create", "migrate", process, "--process-version=1", "--wait"))
        .contains("3 succeeded");
    assertThat(
            runText("batch", "create", "resolve", process, "--error-message=*carrier*", "--wait"))
        .contains("3 succeeded");
    String batchKey =
        runJson("batch", "create", "modify", process, "--skip=a")
            .path("batchOperationKey")
            .asText();

    assertThat(runText("batch", "status", batchKey, "--wait")).contains("COMPLETED: 3 succeeded");
    assertThat(runText("batch", "items", batchKey)).contains(keys);
    assertThat(runText("instance", "get", keys.getFirst())).contains("version 2", "Active: b");
    waitUntil(() ->
        assertThat(runText("instance", "history", keys.getFirst()))
            .containsSubsequence("MIGRATION", "INCIDENT_RESOLUTION", "MODIFICATION"));
    assertThat(runFailing("batch", "pause", batchKey)).contains("it has ended");
    assertThat(runText("batch", "status")).contains(batchKey);
    runText("batch", "delete", batchKey);
    assertThat(runFailing("batch", "status", batchKey)).contains("NOT_FOUND");
    assertThat(runFailing("batch", "create", "cancel")).contains("--all");
  }

  private void deployTasks(String... taskIds) {
    AbstractFlowNodeBuilder<?, ?> model = startModel();
    for (String taskId : taskIds) {
      model = model.serviceTask(taskId, setJobType(taskId));
    }
    deployModel(model.done());
  }
}
