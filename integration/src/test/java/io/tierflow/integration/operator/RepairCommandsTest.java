package io.tierflow.integration.operator;

import static io.tierflow.integration.operator.ClientCommandsTest.runFailing;
import static io.tierflow.integration.operator.ClientCommandsTest.runJson;
import static io.tierflow.integration.operator.ClientCommandsTest.runText;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.zeebe.model.bpmn.builder.AbstractFlowNodeBuilder;
import io.tierflow.integration.support.ClusterTest;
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

  private void deployTasks(String... taskIds) {
    AbstractFlowNodeBuilder<?, ?> model = startModel();
    for (String taskId : taskIds) {
      model = model.serviceTask(taskId, setJobType(taskId));
    }
    deployModel(model.done());
  }
}
