package io.tierflow.integration.operator;

import static io.tierflow.integration.operator.BackupCommandsTest.requireSuccess;
import static io.tierflow.integration.operator.BackupCommandsTest.runOn;
import static io.tierflow.integration.support.ClusterTest.parseJson;
import static io.tierflow.integration.support.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.tierflow.integration.support.NodeEndpoints;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.protocol.Keys;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of the log archive and of docs/standby.md, on node processes. */
@Tag("process")
class StandbyCommandsTest {
  @TempDir Path directory;

  @Test
  void switchesToAStandbyWithoutLossAndRestoresAnEarlierTime() throws Exception {
    String from = "--from=" + directory.resolve("backups");
    MessageLedger ledger;
    List<Integer> earlierCounts;
    String earlierTime;
    long lateInstanceKey;
    try (TestCluster primary = startCluster("primary", 3, 3);
        TestCluster standby = startCluster("standby", 1, 4);
        CamundaClient first = primary.openClient(0);
        CamundaClient second = primary.openClient(1);
        CamundaClient promoted = standby.openClient(0)) {
      requireSuccess(
          runOn(
              primary,
              "backup",
              "schedule",
              "--to=" + directory.resolve("backups"),
              "--every=1h",
              "--archive",
              "--wait"));
      requireSuccess(runOn(standby, "standby", "start", from, "--wait"));
      String ownLocation = "--to=" + directory.resolve("standby-backups");
      assertThat(
              requireSuccess(
                  runOn(standby, "backup", "schedule", ownLocation, "--every=1h", "--wait")))
          .contains("begins after the promotion");
      try (MessageLedger running = new MessageLedger(first)) {
        ledger = running;
        running.startPublishers(List.of(first, second));
        TestCluster.waitUntil(
            "messages", () -> Collections.min(running.getAcknowledgedCounts()) >= 1);
        earlierCounts = running.getAcknowledgedCounts();
        earlierTime = waitForPoint(primary).toString();
        lateInstanceKey = MessageLedger.createInstance(first, "late", "");
        requireSuccess(runOn(primary, "resize", "--partitions=2"));
        primary.faults.killNodes(List.of(primary.faults.readStatus().controlLeader()));
        primary.cluster.start();

        assertThat(requireSuccess(runOn(standby, "standby", "promote", "--planned")))
            .contains("with all that the primary has acknowledged");
      }

      assertThat(NodeEndpoints.forNode(primary, 0).fetchStatusCode("/v2/status")).isEqualTo(503);
      assertThat(NodeEndpoints.forNode(standby, 0).fetchStatusCode("/v2/status")).isEqualTo(204);
      ledger.finishAndVerify(promoted, ledger.getAcknowledgedCounts());
      TestCluster.waitUntil(
          "the standby's first backup",
          () -> runOn(standby, "backup", "status").output().contains("has completed"));
      assertThat(Keys.getCounter(MessageLedger.createInstance(promoted, "new", "")))
          .isGreaterThan(Keys.getCounter(lateInstanceKey));
      assertThat(
              runOn(primary, "message", "publish", "value", "--correlation-key=late").errorOutput())
          .contains("standby is promoted");
    }

    assertThat(requireSuccess(runCommand("backup", "verify", from, "--time=" + earlierTime)))
        .contains("with the log archive is intact", earlierTime);
    try (TestCluster restored = startCluster("restored", 1, 2);
        CamundaClient client = restored.openClient(0)) {
      assertThat(
              requireSuccess(runOn(restored, "restore", from, "--time=" + earlierTime, "--wait")))
          .contains("as of " + earlierTime);
      requireSuccess(runOn(restored, "restore", "finish"));
      assertThat(runOn(restored, "instance", "find", "id-late").output())
          .doesNotContain(Long.toString(lateInstanceKey));
      assertThat(runOn(restored, "instance", "find", "id-key-0").output())
          .containsPattern("\\d{9}");
      ledger.finishAndVerify(client, earlierCounts);
    }
  }

  private TestCluster startCluster(String name, int nodeCount, int partitionCount)
      throws Exception {
    return new TestCluster(
        directory.resolve(name),
        nodeCount,
        Map.of("warm-up", "0s", "partitions", Integer.toString(partitionCount)));
  }

  /** Returns the time of a restorable point that has all that was acknowledged before this call. */
  private static Instant waitForPoint(TestCluster cluster) throws Exception {
    Instant now = Instant.now().plusSeconds(1);
    TestCluster.waitUntil("a restorable point", () -> readRestorableTime(cluster).isAfter(now));
    return readRestorableTime(cluster);
  }

  private static Instant readRestorableTime(TestCluster cluster) {
    return Instant.parse(
        parseJson(requireSuccess(runOn(cluster, "backup", "status", "--json")))
            .path("restorableTime")
            .asText());
  }
}
