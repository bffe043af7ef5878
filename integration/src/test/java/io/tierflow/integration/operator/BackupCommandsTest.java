package io.tierflow.integration.operator;

import static io.tierflow.integration.support.ClusterTest.parseJson;
import static io.tierflow.integration.support.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.CamundaClient;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.integration.support.TestCluster.CommandResult;
import io.tierflow.integration.support.TestResources;
import io.tierflow.loadtest.chaos.ClusterStatus;
import io.tierflow.protocol.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of docs/backup.md, on node processes. */
@Tag("process")
class BackupCommandsTest {
  private static final Map<String, String> SETTINGS = Map.of("warm-up", "0s", "partitions", "4");

  @TempDir Path directory;

  @Test
  void restoresABackupOfAFailingAndResizingClusterIntoOtherSizes() throws Exception {
    Path location = directory.resolve("backups");
    MessageLedger ledger;
    List<Integer> requiredCounts;
    long lateInstanceKey;
    try (TestCluster source = new TestCluster(directory.resolve("source"), 3, SETTINGS);
        CamundaClient first = source.openClient(0);
        CamundaClient second = source.openClient(1);
        MessageLedger running = new MessageLedger(first)) {
      ledger = running;
      first
          .newDeployResourceCommand()
          .addResourceStringUtf8(TestResources.createDecisions("price", 1), "price.dmn")
          .addResourceStringUtf8(TestResources.createForm("order", "a"), "order.form")
          .execute();
      ledger.startPublishers(List.of(first, second));
      TestCluster.waitUntil(
          "messages", () -> Collections.min(running.getAcknowledgedCounts()) >= 2);
      requiredCounts = ledger.getAcknowledgedCounts();
      backUpDuringFaults(source, location);
      // The other clients may still be in their reconnect backoff.
      try (CamundaClient late = source.openClient(0)) {
        lateInstanceKey = MessageLedger.createInstance(late, "late", "");
      }
      assertThat(runOn(source, "restore", "--from=" + location).errorOutput())
          .contains("the cluster holds data");
    }
    assertThat(requireSuccess(runCommand("backup", "verify", "--from=" + location)))
        .contains("is intact");

    for (int nodeCount : List.of(1, 4)) {
      Map<String, String> settings = new TreeMap<>(SETTINGS);
      settings.put("partitions", nodeCount == 1 ? "2" : "7");
      try (TestCluster target =
              new TestCluster(directory.resolve("target-" + nodeCount), nodeCount, settings);
          CamundaClient client = target.openClient(0)) {
        if (nodeCount == 1) {
          verifyRefusalOfDamage(target, location);
        }
        restoreAcrossAKill(target, client, location);
        ledger.finishAndVerify(client, requiredCounts);
        assertThat(Keys.getCounter(MessageLedger.createInstance(client, "new", "")))
            .isGreaterThan(Keys.getCounter(lateInstanceKey));
        assertThat(
                runOn(target, "decision", "evaluate", "price", "--variables={\"weight\":3}")
                    .output())
            .isEqualToIgnoringNewLines("7");
        assertThat(
                client
                    .newDeployResourceCommand()
                    .addResourceStringUtf8(TestResources.createForm("order", "b"), "order.form")
                    .execute()
                    .getForm()
                    .getFirst()
                    .getVersion())
            .isEqualTo(2);
      }
    }
  }

  private static void backUpDuringFaults(TestCluster source, Path location) throws Exception {
    requireSuccess(runOn(source, "resize", "--partitions=3"));
    String backupId =
        parseJson(
                requireSuccess(
                    runOn(source, "backup", "create", "--to=" + location, "--rate=1", "--json")))
            .path("id")
            .asText();
    ClusterStatus status = source.faults.readStatus();
    Set<Integer> victimIds = new LinkedHashSet<>(List.of(status.controlLeader()));
    status.partitions().stream()
        .map(ClusterStatus.Partition::recordedLeader)
        .filter(nodeId -> nodeId != status.controlLeader())
        .findFirst()
        .ifPresent(victimIds::add);
    for (int nodeId : victimIds) {
      source.faults.killNodes(List.of(nodeId));
      source.cluster.start();
    }
    TestCluster.waitUntil(
        "the backup has ended",
        () -> !readLastBackup(source).path("state").asText().equals("RUNNING"));
    assertThat(readLastBackup(source).toString()).contains(backupId, "COMPLETED");
    assertThat(requireSuccess(runCommand("backup", "list", "--from=" + location)))
        .containsPattern(backupId + " +COMPLETED");
  }

  private static void verifyRefusalOfDamage(TestCluster target, Path location) throws IOException {
    Path file;
    try (Stream<Path> paths = Files.walk(location)) {
      file = paths.filter(path -> path.toString().endsWith("-base")).findFirst().orElseThrow();
    }
    byte[] content = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(content, content.length - 1));
    for (CommandResult result :
        List.of(
            runCommand("backup", "verify", "--from=" + location),
            runOn(target, "restore", "--from=" + location, "--wait"))) {
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errorOutput()).contains(file + " is damaged");
    }
    Files.write(file, content);
  }

  private static void restoreAcrossAKill(TestCluster target, CamundaClient client, Path location)
      throws Exception {
    requireSuccess(runOn(target, "restore", "--from=" + location));
    target.faults.killNodes(List.of(target.faults.readStatus().controlLeader()));
    target.cluster.start();
    assertThat(requireSuccess(runOn(target, "restore", "--from=" + location, "--wait")))
        .contains("is loaded");
    assertThatThrownBy(() -> MessageLedger.createInstance(client, "early", ""))
        .hasMessageContaining("is being restored");
    requireSuccess(runOn(target, "restore", "finish"));
  }

  private static JsonNode readLastBackup(TestCluster cluster) {
    return parseJson(requireSuccess(runOn(cluster, "backup", "status", "--json"))).at("/backups/0");
  }

  static CommandResult runOn(TestCluster cluster, String... arguments) {
    return runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--address=" + cluster.getAddressList()))
            .toArray(String[]::new));
  }

  static String requireSuccess(CommandResult result) {
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.output();
  }
}
