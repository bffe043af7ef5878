package io.tierflow.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.integration.support.NodeEndpoints;
import io.tierflow.integration.support.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class DegradedNodeTest {
  @TempDir Path directory;

  @Test
  void slowNodeLeadsNothingAndIsNotReadyUntilItHasRecovered() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, Map.of("partitions", "3"))) {
      NodeEndpoints slowNode = NodeEndpoints.forNode(cluster, 0);
      NodeEndpoints peer = NodeEndpoints.forNode(cluster, 1);
      slowNode.waitUntilReady();

      cluster.faults.slowDownNode(0);
      try {
        TestCluster.waitUntil(
            "node 0 is degraded and leads nothing", () -> isDemoted(peer.fetchJson("/status")));
        TestCluster.waitUntil(
            "node 0 is not ready",
            () -> slowNode.fetchPage("/health/ready").body().contains("slower than its peers"));
        assertThat(slowNode.fetchPage("/metrics").body()).contains("tierflow_health 3");
        peer.waitUntilReady();
      } finally {
        cluster.faults.resumeNode(0);
      }

      slowNode.waitUntilReady();
    }
  }

  private static boolean isDemoted(JsonNode status) {
    return status.path("problems").toString().contains("Node 0 is degraded")
        && status.findValuesAsText("recordedLeader").stream().noneMatch("0"::equals);
  }
}
