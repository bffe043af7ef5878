package io.tierflow.integration.fault;

import static io.tierflow.integration.support.TestCluster.waitUntil;
import static io.tierflow.integration.support.TestResources.createDecisions;
import static io.tierflow.integration.support.TestResources.createForm;
import static io.tierflow.integration.support.TestResources.createFormProcess;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.DeploymentEvent;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.cli.LocalNode;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.loadtest.chaos.ClusterStatus;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Version {@code n} of the form has the tag {@code tag-n}, and of the decision the surcharge n. */
@Tag("process")
class ResourceFaultTest {
  @TempDir Path directory;

  private final List<DeploymentEvent> versions = new ArrayList<>();
  private TestCluster cluster;
  private long taskKey;
  private String assignee;

  @Test
  void formsAndDecisionsSurviveFailuresResizesAndRestarts() throws Exception {
    try (TestCluster started = new TestCluster(directory, 3, 2)) {
      cluster = started;
      deployVersion(0);
      createTask();
      deployRuleProcess();

      int controlLeader = cluster.faults.readStatus().controlLeader();
      cluster.faults.killNodes(List.of(controlLeader));
      assertVersion(1);
      deployVersion((controlLeader + 1) % 3);
      assertVersion(2);
      restartNode(controlLeader);

      int partitionLeader = cluster.faults.readStatus().partitions().getFirst().recordedLeader();
      cluster.faults.resizePartitions(4);
      cluster.faults.killNodes(List.of(partitionLeader));
      deployVersion((partitionLeader + 1) % 3);
      assertVersion(3);
      deleteVersion((partitionLeader + 2) % 3, 3);
      assertVersion(2);
      restartNode(partitionLeader);
      assertThat(cluster.faults.readStatus().partitions()).hasSize(4);
      assertVersion(2);

      waitUntil(
          "the deleted contents have left all nodes",
          () -> !isStored("\"tag-3\"") && !isStored("+ 3<"));
      assertThat(isStored("\"tag-2\"") && isStored("+ 2<")).isTrue();
      cluster.cluster.stop();
      cluster.cluster.start();
      assertVersion(2);
      deployVersion(0);
      assertVersion(4);
    }
  }

  private void deployVersion(int nodeId) {
    int version = versions.size() + 1;
    try (CamundaClient client = openClient(nodeId)) {
      versions.add(
          client
              .newDeployResourceCommand()
              .addResourceStringUtf8(createFormProcess("order", "formId='form'"), "a.bpmn")
              .addResourceStringUtf8(createForm("form", "tag-" + version), "a.form")
              .addResourceStringUtf8(createDecisions("price", version), "a.dmn")
              .execute());
    }
  }

  private void deleteVersion(int nodeId, int version) {
    DeploymentEvent deployment = versions.get(version - 1);
    try (CamundaClient client = openClient(nodeId)) {
      client.newDeleteResourceCommand(deployment.getForm().getFirst().getFormKey()).execute();
      client
          .newDeleteResourceCommand(
              deployment.getDecisionRequirements().getFirst().getDecisionRequirementsKey())
          .execute();
    }
  }

  private void deployRuleProcess() {
    try (CamundaClient client = openClient(0)) {
      client
          .newDeployResourceCommand()
          .addProcessModel(
              Bpmn.createExecutableProcess("rule")
                  .startEvent()
                  .businessRuleTask()
                  .zeebeCalledDecisionId("price")
                  .zeebeResultVariable("price")
                  .done(),
              "rule.bpmn")
          .execute();
    }
  }

  private void createTask() {
    try (CamundaClient client = openClient(0)) {
      client.newCreateInstanceCommand().bpmnProcessId("order").latestVersion().execute();
      taskKey = client.newUserTaskSearchRequest().execute().singleItem().getUserTaskKey();
    }
  }

  /** Asks every running node once, without a retry. */
  private void assertVersion(int version) {
    long processKey = versions.getFirst().getProcesses().getFirst().getProcessDefinitionKey();
    for (LocalNode node : cluster.cluster.getNodes()) {
      if (!node.isRunning()) {
        continue;
      }
      try (CamundaClient client = openClient(node.id())) {
        assertThat(
                client
                    .newEvaluateDecisionCommand()
                    .decisionId("price")
                    .variable("weight", 20)
                    .execute())
            .returns(version, response -> response.getDecisionVersion())
            .returns(Integer.toString(20 + version), response -> response.getDecisionOutput());
        // Each creation can go to another partition.
        for (int index = 0; index < 8; index++) {
          assertThat(
                  client
                      .newCreateInstanceCommand()
                      .bpmnProcessId("rule")
                      .latestVersion()
                      .variable("weight", 20)
                      .withResult()
                      .execute()
                      .getVariable("price"))
              .isEqualTo(20 + version);
        }
        assertThat(client.newProcessDefinitionGetFormRequest(processKey).execute().getSchema())
            .isEqualTo(createForm("form", "tag-" + version));
        assertThat(client.newUserTaskGetRequest(taskKey).execute().getAssignee())
            .isEqualTo(assignee);
        assignee = UUID.randomUUID().toString();
        client.newAssignUserTaskCommand(taskKey).assignee(assignee).execute();
        assertThat(client.newUserTaskGetFormRequest(taskKey).execute().getSchema())
            .isEqualTo(createForm("form", "tag-1"));
      }
    }
  }

  private void restartNode(int nodeId) throws Exception {
    cluster.faults.startNode(nodeId);
    waitUntil(
        "node " + nodeId + " has returned",
        () -> {
          ClusterStatus status = cluster.faults.readStatus();
          return status.nodes().stream().allMatch(node -> node.state().equals("UP"))
              && status.problemCount() + status.operationCount() == 0;
        });
  }

  private boolean isStored(String text) throws IOException {
    for (LocalNode node : cluster.cluster.getNodes()) {
      try (Stream<Path> files = Files.list(node.getDataDirectory().resolve("disk/metadata"))) {
        for (Path file : files.filter(path -> path.toString().contains("deployment-")).toList()) {
          if (Files.readString(file, ISO_8859_1).contains(text)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private CamundaClient openClient(int nodeId) {
    int port = cluster.getGrpcPort(nodeId);
    return CamundaClient.newClientBuilder()
        .grpcAddress(URI.create("http://127.0.0.1:" + port))
        .restAddress(URI.create("http://127.0.0.1:" + (port + 1)))
        .preferRestOverGrpc(false)
        .defaultRequestTimeout(TestCluster.TIMEOUT)
        .build();
  }
}
