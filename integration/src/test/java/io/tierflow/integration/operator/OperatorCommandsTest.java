package io.tierflow.integration.operator;

import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.cli.AdminClient;
import io.tierflow.integration.support.NodeEndpoints;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.integration.support.TestCluster.CommandResult;
import io.tierflow.node.admin.AdminService;
import io.tierflow.protocol.schema.ConfirmDiskRequest;
import io.tierflow.protocol.schema.ControlResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's command reports success only if it has had its effect. */
@Tag("process")
class OperatorCommandsTest {
  @TempDir Path directory;

  @Test
  void waitingForACancelledNodeOperationFails() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1)) {
      // Node 1 never starts, so the replicas cannot leave node 0.
      var addition =
          startWaiting(
              cluster,
              "add node 1",
              "node",
              "add",
              "--id=1",
              "--cluster-address=127.0.0.1:" + (cluster.basePort + 12));
      assertFailure(
          runCommand(cluster, "node", "confirm-disk", "--id=1", "--risk-data-loss"),
          "has never joined");
      for (String action : List.of("remove", "drain")) {
        var evacuation = startWaiting(cluster, action + " node 0", "node", action, "--id=0");
        assertSuccess(
            runCommand(
                cluster,
                "node",
                "add",
                "--id=0",
                "--cluster-address=127.0.0.1:" + (cluster.basePort + 2)));
        assertFailure(evacuation.get(), "cancelled");
      }

      assertSuccess(runCommand(cluster, "node", "remove", "--id=1", "--wait"));

      assertFailure(addition.get(), "cancelled");
    }
  }

  @Test
  void waitingForACancelledResizeFailsAlthoughSlotsHaveMoved() throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, 1, Map.of("partitions", "1", "move-rate", "64KiB"));
        var client = cluster.openClient(0)) {
      client.newDeployResourceCommand().addResourceFromClasspath("parcel.bpmn").execute();
      Random random = new Random(1);
      byte[] document = new byte[50_000];
      for (int index = 0; index < 300; index++) {
        random.nextBytes(document);
        client
            .newCreateInstanceCommand()
            .bpmnProcessId("parcel")
            .latestVersion()
            .variables(Map.of("parcelId", "p" + index, "document", document))
            .execute();
      }
      var resize = startWaiting(cluster, "resize from", "resize", "--partitions=2");
      waitUntil(
          "a slot has moved",
          () ->
              NodeEndpoints.forNode(cluster, 0)
                      .fetchJson("/status")
                      .at("/partitions/1/slotCount")
                      .asInt()
                  > 0);

      assertSuccess(runCommand(cluster, "resize", "--cancel", "--wait"));

      assertFailure(resize.get(), "cancelled");
    }
  }

  @Test
  void confirmDiskReachesOnlyTheNamedNode() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1);
        AdminClient client =
            new AdminClient(cluster.cluster.getAddresses(), cluster.cluster.readCredentials())) {
      ControlResponse response =
          client.callNode(
              cluster.getAddressList(),
              AdminService.CONFIRM_DISK,
              ConfirmDiskRequest.newBuilder().setNodeId(1).build(),
              TestCluster.TIMEOUT.toMillis());

      assertThat(response.getErrorMessage())
          .contains("node 0 answers at the recorded address of node 1");
      assertSuccess(runCommand(cluster, "node", "confirm-disk", "--id=0"));
      assertSuccess(runCommand(cluster, "node", "confirm-disk", "--id=0", "--risk-data-loss"));
    }
  }

  @Test
  void namesAnOutageThatContinueWithoutCannotEnd() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1)) {
      NodeEndpoints first = NodeEndpoints.forNode(cluster, 0);
      waitUntil(
          "all replicas are admitted", () -> first.fetchJson("/status").path("problems").isEmpty());
      int leaderId = cluster.faults.readStatus().controlLeader();

      cluster.faults.killNodes(List.of(leaderId, (leaderId + 1) % 3));

      waitUntil(
          "status names the outage",
          () -> {
            String status = runCommand(cluster, "status").output();
            return status.contains("Control group: leader none")
                && status.contains("has no quorum, because")
                && !status.contains("catching up");
          });
      assertFailure(
          runCommand(cluster, "node", "continue-without", "--id=" + leaderId),
          "No group can continue");
      CommandResult listing = runCommand(cluster, "incident", "list");
      assertFailure(listing, "answered UNAVAILABLE");
      assertThat(listing.errorOutput()).doesNotContain("No node answered");
    }
  }

  private static CompletableFuture<CommandResult> startWaiting(
      TestCluster cluster, String description, String... arguments) throws Exception {
    var result =
        CompletableFuture.supplyAsync(
            () ->
                runCommand(
                    cluster,
                    Stream.concat(Stream.of(arguments), Stream.of("--wait"))
                        .toArray(String[]::new)),
            Thread::startVirtualThread);
    waitUntil(
        "status lists " + description,
        () -> runCommand(cluster, "status").output().contains("Operation: " + description));
    return result.orTimeout(5, TimeUnit.MINUTES);
  }

  private static CommandResult runCommand(TestCluster cluster, String... arguments) {
    return TestCluster.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--address=" + cluster.getAddressList()))
            .toArray(String[]::new));
  }

  private static void assertSuccess(CommandResult result) {
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  private static void assertFailure(CommandResult result, String expectedText) {
    assertThat(result.exitCode()).as(result.output()).isEqualTo(1);
    assertThat(result.errorOutput()).contains(expectedText);
  }
}
