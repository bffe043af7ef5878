package io.tierflow.integration.fault;

import static io.tierflow.integration.support.TestCluster.runCommand;
import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.tierflow.cli.Directories;
import io.tierflow.cli.LocalCluster;
import io.tierflow.cli.LocalNode;
import io.tierflow.integration.support.NodeEndpoints;
import io.tierflow.integration.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copies of data directories beside a live cluster, and a move to another address. */
@Tag("process")
class NodeIdentityTest {
  private static final Map<String, String> SETTINGS =
      Map.of("partitions", "2", "warm-up", "0s", "state-memory", "128MiB", "min-free-disk", "1MiB");

  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void killProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void copyOfTheOnlyNodeIsConfirmedAtItsNewAddress(@TempDir Path directory) throws Exception {
    LocalCluster moved =
        LocalCluster.create(
            directory.resolve("moved"), 1, TestCluster.findFreeBasePort(), SETTINGS);
    LocalNode copy = moved.getNode(0);
    try (TestCluster original = new TestCluster(directory.resolve("original"), 1, SETTINGS)) {
      original.cluster.stop();
      Directories.copyTree(original.cluster.getNode(0).getDataDirectory(), copy.getDataDirectory());
    }
    processes.add(moved.startNode(copy));
    String address = "--address=" + copy.getGrpcAddress();
    waitUntil(
        "the copy awaits the command",
        () -> TestCluster.runCommand("status", address).output().contains("confirm --disks"));

    assertThat(TestCluster.runCommand("cluster", "confirm", "--disks", address).errorOutput())
        .contains("--moved-disks");
    assertThat(TestCluster.runCommand("cluster", "confirm", "--moved-disks", address).errorOutput())
        .isEmpty();

    waitUntil(
        "the status has no problem",
        () -> {
          TestCluster.CommandResult status = TestCluster.runCommand("status", address);
          return status.exitCode() == 0 && !status.output().contains("Problem:");
        });
  }

  @Test
  void copiesNeverActAndAMovedNodeDoes(@TempDir Path directory) throws Exception {
    try (TestCluster live = new TestCluster(directory.resolve("live"), 3, SETTINGS);
        CamundaClient client = live.openClient(0)) {
      client.newDeployResourceCommand().addResourceFromClasspath("parcel.bpmn").execute();
      live.cluster.stop();
      int copyPort = TestCluster.findFreeBasePort();
      LocalCluster copies = LocalCluster.create(directory.resolve("copy"), 3, copyPort, SETTINGS);
      for (LocalNode node : live.cluster.getNodes()) {
        Directories.copyTree(node.getDataDirectory(), copies.getNode(node.id()).getDataDirectory());
      }
      live.cluster.start();
      // This copy has the whole configuration of its original, as a clone of a machine has.
      LocalNode clone = copies.getNode(2);
      Files.writeString(
          clone.getConfigFile(),
          Files.readString(live.cluster.getNode(2).getConfigFile())
              + "host: 127.0.0.2\nadvertised-host: 127.0.0.1\ninsecure: true\n");

      for (LocalNode copy : copies.getNodes()) {
        processes.add(copies.startNode(copy));
      }

      List<Long> instanceKeys = new ArrayList<>();
      waitUntil(
          "the copies have exited",
          () -> {
            instanceKeys.add(createInstance(client));
            return processes.stream().noneMatch(Process::isAlive);
          });
      assertThat(processes.getFirst().exitValue()).isNotZero();
      assertThat(copies.getNode(0).getLogFile())
          .content()
          .contains("A copy of a data directory cannot run at another address");
      assertThat(clone.getLogFile()).content().contains("refuses this process");
      assertThat(copies.getNodes())
          .allSatisfy(
              copy -> assertThat(copy.getLogFile()).content().doesNotContain("is admitted"));
      assertThat(live.cluster.getNodes()).allMatch(LocalNode::isRunning);

      moveNodeToItsCopy(live, copies, copyPort);

      // Node 0 and the moved node, which began with an old disk, are now the majority.
      live.faults.killNodes(List.of(2));
      for (long instanceKey : instanceKeys) {
        client.newCancelInstanceCommand(instanceKey).execute();
      }
    }
  }

  private void moveNodeToItsCopy(TestCluster live, LocalCluster copies, int copyPort)
      throws Exception {
    String[] move = {
      "node",
      "move",
      "--id=1",
      "--cluster-address=127.0.0.1:" + (copyPort + 12),
      "--address=127.0.0.1:" + live.getGrpcPort(0)
    };
    assertThat(runCommand(move).errorOutput()).contains("node 1 is up");
    live.faults.killNodes(List.of(1));
    waitUntil("the move is accepted", () -> runCommand(move).exitCode() == 0);
    LocalNode moved = copies.getNode(1);
    Files.writeString(
        moved.getConfigFile(),
        Files.readString(moved.getConfigFile())
            .replace(":" + (copyPort + 2), ":" + (live.basePort + 2))
            .replace(":" + (copyPort + 22), ":" + (live.basePort + 22)));
    processes.add(copies.startNode(moved));
    new NodeEndpoints(copyPort + 11).waitUntilReady();
  }

  private static long createInstance(CamundaClient client) {
    return client
        .newCreateInstanceCommand()
        .bpmnProcessId("parcel")
        .latestVersion()
        .variable("parcelId", "parcel")
        .execute()
        .getProcessInstanceKey();
  }
}
