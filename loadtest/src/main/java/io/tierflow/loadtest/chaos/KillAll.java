package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.util.List;

/** Kills every node and starts all of them again at once. */
final class KillAll implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> nodeIds = fault.getInitialStatus().getNodeIds();
    fault.markStart("kill all nodes");
    fault.getCluster().killNodes(nodeIds);
    for (int nodeId : nodeIds) {
      fault.getCluster().startNode(nodeId);
    }
    fault.awaitFailover(List.of());
  }
}
