package io.tierflow.integration.fault;

import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.CamundaClient;
import io.tierflow.cli.Directories;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.NodeEndpoints;
import io.tierflow.integration.support.PrometheusServer;
import io.tierflow.integration.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What clients, load balancers, operators and Prometheus see of an outage. */
@Tag("process")
class OutageTest {
  private static final String NO_ENGINE_ALERT = "TierflowPartitionWithoutEngine";

  @TempDir Path directory;

  @Test
  void totalOutageIsVisibleEverywhere() throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, 3, Map.of("partitions", "2", "warm-up", "0s"));
        CamundaClient client = cluster.openClient(0)) {
      NodeEndpoints survivor = NodeEndpoints.forNode(cluster, 0);
      survivor.waitUntilReady();

      cluster.faults.killNodes(List.of(1, 2));

      waitUntil(
          "the survivor is not ready", () -> survivor.fetchStatusCode("/health/ready") == 503);
      assertThat(survivor.fetchStatusCode("/health/live")).isEqualTo(200);
      assertThat(survivor.fetchStatusCode("/v2/topology")).isEqualTo(503);
      assertThatThrownBy(() -> client.newTopologyRequest().execute())
          .hasMessageContaining("no partition with a running engine");
      waitUntil(
          "member_up is 0",
          () -> survivor.fetchPage("/metrics").body().contains("tierflow_member_up{node=\"1\"} 0"));

      for (int nodeId : List.of(1, 2)) {
        Directories.deleteTree(cluster.cluster.getNode(nodeId).getDataDirectory());
        cluster.cluster.startNode(cluster.cluster.getNode(nodeId));
      }

      NodeEndpoints empty = NodeEndpoints.forNode(cluster, 1);
      waitUntil(
          "the empty node has the metadata",
          () ->
              empty.fetchStatusCode("/health/ready") == 503
                  && empty.fetchPage("/health/ready").body().contains("its current disk"));
      // A second query could time out on a node, which it would then show as unreachable.
      AtomicReference<JsonNode> status = new AtomicReference<>();
      waitUntil(
          "the status names both disks",
          () -> {
            status.set(survivor.fetchJson("/status"));
            return status
                .get()
                .path("problems")
                .toString()
                .contains(
                    "Partition 1 has lost its replicas on nodes [1, 2] with their disks, and has no majority");
          });
      assertThat(status.get().path("nodes").findValuesAsText("state"))
          .containsExactly("UP", "NEW_DISK", "NEW_DISK");
    }
  }

  /** With one replica, each node is the only one of its partition. */
  @Test
  void partialOutageKeepsNodesReadyAndRaisesAlertsUpToATotalOne() throws Exception {
    assumeTrue(PrometheusServer.isInstalled(), "prometheus is installed");
    try (TestCluster cluster =
            new TestCluster(
                directory, 2, Map.of("partitions", "2", "replicas", "1", "warm-up", "0s"));
        PrometheusServer prometheus =
            new PrometheusServer(
                directory,
                IntStream.range(0, 2).mapToObj(id -> cluster.getGrpcPort(id) + 1).toList());
        CamundaClient client = cluster.openClient(0)) {
      JsonNode status = NodeEndpoints.forNode(cluster, 0).fetchJson("/status");
      // The control group cannot record the failure of its only voter.
      int victimId = status.at("/control/leader").asInt();
      NodeEndpoints survivor = NodeEndpoints.forNode(cluster, 1 - victimId);
      client.newPublishMessageCommand().messageName("a").correlationKey("a").execute();
      waitUntil(
          "no alert is active",
          () ->
              prometheus.hasSeries("tierflow_engine_slots")
                  && !prometheus.getActiveAlerts().contains(NO_ENGINE_ALERT));
      assertMetricsMatchRules(NodeEndpoints.forNode(cluster, 0).fetchPage("/metrics").body());
      assertThat(survivor.fetchJson("/v2/topology").findValuesAsText("health"))
          .containsExactly("healthy", "healthy");

      cluster.faults.killNodes(List.of(victimId));

      waitUntil(
          "the alerts are active",
          () ->
              prometheus
                  .getActiveAlerts()
                  .containsAll(
                      List.of(NO_ENGINE_ALERT, "TierflowNodeDown", "TierflowMemberUnreachable")));
      assertThat(survivor.fetchJson("/v2/topology").findValuesAsText("health"))
          .containsExactlyInAnyOrder("healthy", "dead");
      assertThat(survivor.fetchStatusCode("/health/ready")).isEqualTo(200);

      cluster.faults.killNodes(List.of(1 - victimId));

      waitUntil(
          "only scrapes of dead nodes remain",
          () -> !prometheus.getActiveAlerts().contains("TierflowMemberUnreachable"));
      assertThat(prometheus.hasSeries("tierflow_engine_slots")).isFalse();
      assertThat(prometheus.getActiveAlerts()).contains(NO_ENGINE_ALERT);
    }
  }

  @Test
  void eachRuleFiresForItsSeries() throws Exception {
    assumeTrue(PrometheusServer.isInstalled(), "prometheus is installed");
    Path testFile = Path.of(OutageTest.class.getResource("/alerts-test.yml").toURI());
    Files.copy(PrometheusServer.RULES_FILE, directory.resolve("alerts.yml"));
    Path copy = Files.copy(testFile, directory.resolve("alerts-test.yml"));

    try (ChildProcess promtool =
        ChildProcess.start(
            directory, Map.of(), List.of("promtool", "test", "rules", copy.toString()))) {
      assertThat(promtool.awaitSuccess()).contains("SUCCESS");
    }
  }

  private static void assertMetricsMatchRules(String metrics) throws Exception {
    assertThat(metrics.lines().filter(line -> line.startsWith("# HELP tierflow_")))
        .isNotEmpty()
        .allSatisfy(line -> assertThat(line).matches("# HELP \\w+ \\S.*"));
    assertThat(
            Pattern.compile("tierflow_\\w+")
                .matcher(Files.readString(PrometheusServer.RULES_FILE))
                .results()
                .map(MatchResult::group)
                // Only a node with TLS has this one.
                .filter(name -> !name.startsWith("tierflow_certificate")))
        .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name + "[{ ]"));
  }
}
