package io.tierflow.loadtest.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The fields of {@code status --json} that fault scenarios read. An absent leader is -1.
 *
 * @param pendingCount entries of {@code operations} and {@code problems}
 */
public record ClusterStatus(
    int controlLeader,
    long controlTerm,
    List<Node> nodes,
    List<Partition> partitions,
    int pendingCount) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** A member of the cluster. */
  public record Node(int id, String state) {}

  /** An engine that a node reports as running. */
  public record Engine(int node, long term) {}

  /** A partition, with its leader record and the engines that nodes report. */
  public record Partition(int id, int recordedLeader, long recordedTerm, List<Engine> engines) {}

  /** Parses the output of {@code status --json}. */
  public static ClusterStatus parseJson(String json) throws IOException {
    JsonNode root = JSON.readTree(json);
    return new ClusterStatus(
        root.path("control").path("leader").asInt(-1),
        root.path("control").path("term").asLong(),
        root.path("nodes")
            .valueStream()
            .map(node -> new Node(node.path("id").asInt(), node.path("state").asText()))
            .toList(),
        root.path("partitions").valueStream().map(ClusterStatus::parsePartition).toList(),
        root.path("operations").size() + root.path("problems").size());
  }

  private static Partition parsePartition(JsonNode partition) {
    return new Partition(
        partition.path("id").asInt(),
        partition.path("recordedLeader").asInt(-1),
        partition.path("recordedTerm").asLong(),
        partition
            .path("engines")
            .valueStream()
            .map(engine -> new Engine(engine.path("node").asInt(), engine.path("term").asLong()))
            .toList());
  }

  /** Whether each partition has exactly the recorded engine, and no leader is a failed node. */
  boolean hasMatchingLeaders(Collection<Integer> failedNodeIds) {
    return controlLeader >= 0
        && !failedNodeIds.contains(controlLeader)
        && !partitions.isEmpty()
        && partitions.stream()
            .allMatch(partition ->
                !failedNodeIds.contains(partition.recordedLeader())
                    && partition
                        .engines()
                        .equals(
                            List.of(
                                new Engine(partition.recordedLeader(), partition.recordedTerm()))));
  }

  boolean isHealthy() {
    return pendingCount == 0
        && hasMatchingLeaders(List.of())
        && nodes.stream().allMatch(node -> node.state().equals("UP"));
  }

  List<Integer> getNodeIds() {
    return nodes.stream().map(Node::id).toList();
  }

  /** Returns the node that leads the most partitions. */
  int findBusiestLeader() {
    return getNodeIds().stream()
        .max(
            Comparator.comparingLong(
                id -> partitions.stream().filter(each -> each.recordedLeader() == id).count()))
        .orElseThrow();
  }

  /** Returns the sum of all groups' terms, which every election increases. */
  long sumTerms() {
    return controlTerm + partitions.stream().mapToLong(Partition::recordedTerm).sum();
  }
}
