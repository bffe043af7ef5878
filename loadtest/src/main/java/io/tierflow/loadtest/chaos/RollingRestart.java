package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.util.List;

/** Stops one node after the other with SIGTERM and starts it again. */
final class RollingRestart implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> allIds = fault.getInitialStatus().getNodeIds();
    List<Integer> nodeIds = List.of(allIds.get(fault.getIndex() % allIds.size()));
    fault.markStart("terminate node " + nodeIds);
    fault.getCluster().terminateNode(nodeIds.getFirst());
    fault.awaitFailover(nodeIds);
    fault.restartNodes(nodeIds);
  }

  @Override
  public int getDefaultFaultCount(ClusterStatus status) {
    return status.nodes().size();
  }
}
