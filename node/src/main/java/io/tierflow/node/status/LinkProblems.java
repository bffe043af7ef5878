package io.tierflow.node.status;

import io.tierflow.protocol.schema.NodeStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Finds the cut links between running nodes. Both ends must report the cut, as they do even if it
 * is one-way. A node that was down or paused has not counted that time, so it reports none.
 */
final class LinkProblems {
  private LinkProblems() {}

  static List<String> findProblems(Collection<NodeStatus> nodes) {
    List<String> problems = new ArrayList<>();
    for (NodeStatus first : nodes) {
      for (NodeStatus second : nodes) {
        if (first.getNodeId() < second.getNodeId()
            && first.getUnlinkedNodeIdsList().contains(second.getNodeId())
            && second.getUnlinkedNodeIdsList().contains(first.getNodeId())) {
          problems.add(
              "The link between nodes %d and %d is cut, so their messages depend on a third node. Repair it before you stop any node"
                  .formatted(first.getNodeId(), second.getNodeId()));
        }
      }
    }
    return problems;
  }
}
