package io.tierflow.integration.fault;

import static io.tierflow.integration.support.TestCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierflow.integration.support.NodeEndpoints;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The arbiter on five real processes. {@code ArbiterTest} has its rules. */
@Tag("process")
class TakeoverTest {
  @TempDir Path directory;

  @Test
  void demotedReplicaThatReturnsTakesThePlaceOfALostVoter() throws Exception {
    try (TokenCluster cluster = new TokenCluster(directory, 5)) {
      List<Integer> nodeIds = fetchVoterIds(cluster, 0);
      int survivorId = nodeIds.getFirst();
      cluster.killNodes(nodeIds.getLast());
      waitUntil("the demotion", () -> fetchVoterIds(cluster, survivorId).size() == 2);
      cluster.createInstance(survivorId, 0);

      cluster.killNodes(nodeIds.get(1));
      cluster.startNode(nodeIds.getLast());

      waitUntil(
          "the takeover", () -> fetchVoterIds(cluster, survivorId).contains(nodeIds.getLast()));
      cluster.completeInstances(survivorId, 1);
    }
  }

  private static List<Integer> fetchVoterIds(TokenCluster cluster, int nodeId) throws Exception {
    String status = NodeEndpoints.forNode(cluster.nodes, nodeId).fetchPage("/status").body();
    return new ObjectMapper()
        .readTree(status)
        .at("/partitions/0/voters")
        .valueStream()
        .map(JsonNode::asInt)
        .toList();
  }
}
