package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.tierflow.cli.LocalCluster;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.integration.support.TestCluster.CommandResult;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class LocalStartTest {
  @TempDir Path directory;

  @Test
  void refusesThePortsOfAnotherCluster() throws Exception {
    try (TestCluster running = new TestCluster(directory.resolve("first"), 1, 1)) {
      CommandResult result = startCluster("second", "--nodes=1", "--base-port=" + running.basePort);

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errorOutput()).contains("Address already in use");
    }
  }

  @Test
  void acceptsOnlyTheStoredOptionsOfAnExistingCluster() throws Exception {
    try (TestCluster running = new TestCluster(directory.resolve("first"), 1, 1)) {
      for (String option :
          new String[] {
            "--set=security-dir=pki", "--set=state-memroy=1GiB", "--nodes=3", "--partitions=8"
          }) {
        assertThat(startCluster("first", option).exitCode()).as(option).isEqualTo(1);
      }
      CommandResult repeated =
          startCluster(
              "first", "--nodes=1", "--set=partitions=1", "--base-port=" + running.basePort);
      assertThat(repeated.exitCode()).as(repeated.errorOutput()).isZero();
    }
  }

  @Test
  void treatsOffAsAnUnsetFailedNodeLease() throws Exception {
    try (TestCluster _ = new TestCluster(directory.resolve("first"), 1, 1)) {
      CommandResult repeated = startCluster("first", "--set=failed-node-lease=off");
      assertThat(repeated.exitCode()).as(repeated.errorOutput()).isZero();
      assertThat(startCluster("first", "--set=failed-node-lease=10s").exitCode()).isEqualTo(1);
    }
  }

  @Test
  void startAfterAFailedOneSetsTheHistoryLevelInASessionOfItsOwn() throws Exception {
    int port = TestCluster.findFreeBasePort();
    String[] options = {
      "--nodes=1", "--base-port=" + port, "--set=warm-up=0s", "--history-level=variables"
    };
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThat(startCluster("first", options).exitCode()).isEqualTo(1);
    }
    try {
      assertThat(startCluster("first", options).exitCode()).isZero();

      assertThat(
              TestCluster.runCommand("history", "status", "--address=127.0.0.1:" + port).output())
          .contains("variables");
      String pid = Files.readString(directory.resolve("first/node-0/pid")).strip();
      assertThat(Path.of("/proc", pid, "status")).content().containsPattern("NSsid:\\s+" + pid);
    } finally {
      TestCluster.runCommand("local", "stop", "--dir=" + directory.resolve("first"));
    }
  }

  @Test
  @Tag("slow")
  void stopWaitsForTheNodesShutdownGrace() throws Exception {
    Map<String, String> settings =
        Map.of("partitions", "1", "warm-up", "0s", "shutdown-grace", "32s");
    try (TestCluster running = new TestCluster(directory, 1, settings);
        CamundaClient client = running.openClient(0)) {
      BpmnModelInstance model =
          Bpmn.createExecutableProcess("p")
              .startEvent()
              .serviceTask("work", task -> task.zeebeJobType("work"))
              .done();
      client.newDeployResourceCommand().addProcessModel(model, "p.bpmn").execute();
      client.newCreateInstanceCommand().bpmnProcessId("p").latestVersion().execute();
      assertThat(
              client
                  .newActivateJobsCommand()
                  .jobType("work")
                  .maxJobsToActivate(1)
                  .execute()
                  .getJobs())
          .hasSize(1);

      CommandResult stop = TestCluster.runCommand("local", "stop", "--dir=" + directory);

      assertThat(stop.exitCode()).as(stop.errorOutput()).isZero();
    }
  }

  @Test
  void statusCommandsRefuseANodeThatHasNotJoined() throws Exception {
    int port = TestCluster.findFreeBasePort();
    LocalCluster cluster =
        LocalCluster.create(directory, 3, port, Map.of("partitions", "1", "warm-up", "0s"));
    Process node = cluster.startNode(cluster.getNode(0));
    try {
      String address = "--address=127.0.0.1:" + port;
      TestCluster.waitUntil(
          "the node answers",
          () ->
              TestCluster.runCommand("upgrade", "status", address)
                  .errorOutput()
                  .contains("not joined"));

      for (String command : List.of("backup", "history", "standby")) {
        assertThat(TestCluster.runCommand(command, "status", address).errorOutput())
            .as(command)
            .contains("not joined");
      }
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  private CommandResult startCluster(String name, String... options) {
    return TestCluster.runCommand(
        Stream.concat(
                Stream.of("local", "start", "--dir=" + directory.resolve(name)), Stream.of(options))
            .toArray(String[]::new));
  }
}
