package io.tierflow.node.status;

import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.NodeStatus;
import java.util.List;

/** Finds the nodes of a primary that refuse all calls for the sake of a standby. */
public final class FencingProblems {
  private FencingProblems() {}

  public static List<String> findProblems(ClusterView view) {
    long successorId = view.getMetadata().getBackups().getSuccessorClusterId();
    if (successorId != 0) {
      return List.of(
          "The promotion of cluster %016x has fenced this one, which never serves again. Send the clients there"
              .formatted(successorId));
    }
    List<Integer> nodeIds =
        view.getNodesList().stream()
            .filter(NodeStatus::getLacksLease)
            .map(NodeStatus::getNodeId)
            .sorted()
            .toList();
    return nodeIds.isEmpty()
        ? List.of()
        : List.of(
            "Nodes %s have no lease from the log archive's store, so their partitions serve nothing. Repair the store, or see 'Fencing' in docs/standby.md"
                .formatted(nodeIds));
  }
}
