package io.tierflow.node.status;

import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.NodeStatus;
import java.util.List;
import java.util.Optional;

/** Finds members whose data directories belong to different histories of the cluster. */
public final class DivergedNodes {
  private DivergedNodes() {}

  /**
   * Of two such nodes, only the one with the higher metadata index may know of the conflict. Its
   * view then lacks the other node.
   */
  public static Optional<String> describeConflict(ClusterView view, NodeStatus node) {
    List<Integer> reporterIds =
        view.getNodesList().stream()
            .filter(other -> other.getDivergedNodeIdsList().contains(node.getNodeId()))
            .map(NodeStatus::getNodeId)
            .toList();
    List<Integer> otherIds =
        view.getMetadata().getMembersList().stream()
            .map(Member::getNodeId)
            .filter(id -> reporterIds.contains(id) || node.getDivergedNodeIdsList().contains(id))
            .toList();
    return otherIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("The data directory of node %d belongs to another history of the cluster than those of nodes %s, so they"
                    + " ignore each other. Start the nodes whose history you give up with empty data directories")
                .formatted(node.getNodeId(), otherIds));
  }
}
