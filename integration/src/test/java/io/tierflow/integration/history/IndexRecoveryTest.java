package io.tierflow.integration.history;

import static io.tierflow.integration.support.ClusterTest.parseJson;
import static io.tierflow.integration.support.ClusterTest.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The index finds exactly the running instances again, after each way of losing it. */
@Tag("process")
class IndexRecoveryTest {
  private static final Map<String, String> SETTINGS = Map.of("warm-up", "0s", "partitions", "2");

  private final List<String> runningKeys = new ArrayList<>();

  @TempDir Path directory;

  @Test
  void reloadsAfterAPauseAMoveDamageAndARestore() throws Exception {
    String location = directory.resolve("backups").toString();
    try (TestCluster cluster = new TestCluster(directory.resolve("source"), 2, SETTINGS);
        CamundaClient client = cluster.openClient(0)) {
      client
          .newDeployResourceCommand()
          .addProcessModel(
              Bpmn.createExecutableProcess("parcel").startEvent().userTask("review").done(),
              "parcel.bpmn")
          .execute();
      replaceInstances(client);
      waitForIndex(cluster);

      runCommand(cluster, "history", "set", "--level=off");
      replaceInstances(client);
      assertThat(tryCommand(cluster, "instance", "list").exitCode()).isEqualTo(1);
      runCommand(cluster, "history", "set", "--level=instances");
      waitForIndex(cluster);

      runCommand(cluster, "history", "set", "--index-node=0");
      replaceInstances(client);
      waitForIndex(cluster);

      cluster.faults.killNodes(List.of(0));
      try (Stream<Path> files = Files.list(directory.resolve("source/node-0/data/history"))) {
        for (Path file : files.toList()) {
          Files.writeString(file, "not a database ".repeat(1_000));
        }
      }
      cluster.cluster.start();
      waitForIndex(cluster);

      runCommand(cluster, "backup", "create", "--to=" + location, "--wait");
    }
    try (TestCluster restored = new TestCluster(directory.resolve("target"), 1, SETTINGS)) {
      runCommand(restored, "restore", "--from=" + location, "--wait");
      assertThat(tryCommand(restored, "instance", "list").errorOutput())
          .contains("A restore is in progress");
      runCommand(restored, "restore", "finish");
      waitForIndex(restored);
    }
  }

  /** Cancels the oldest instance, and starts three. */
  private void replaceInstances(CamundaClient client) {
    if (!runningKeys.isEmpty()) {
      client.newCancelInstanceCommand(Long.parseLong(runningKeys.removeFirst())).execute();
    }
    for (int count = 0; count < 3; count++) {
      var created =
          client.newCreateInstanceCommand().bpmnProcessId("parcel").latestVersion().execute();
      runningKeys.add(Long.toString(created.getProcessInstanceKey()));
    }
  }

  private void waitForIndex(TestCluster cluster) {
    waitUntil(() ->
        assertThat(
                parseJson(runCommand(cluster, "instance", "list", "--element=review", "--json"))
                    .path("items")
                    .findValuesAsText("processInstanceKey"))
            .containsExactlyInAnyOrderElementsOf(runningKeys));
  }

  private static String runCommand(TestCluster cluster, String... arguments) {
    TestCluster.CommandResult result = tryCommand(cluster, arguments);
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.output();
  }

  private static TestCluster.CommandResult tryCommand(TestCluster cluster, String... arguments) {
    return TestCluster.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--address=" + cluster.getAddressList()))
            .toArray(String[]::new));
  }
}
