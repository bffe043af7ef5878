package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.util.List;

/** Kills the busiest leader for good, adds a new node and removes the dead one. */
final class ReplaceNode implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> nodeIds = fault.findBusiestLeader();
    fault.killNodes(nodeIds);
    fault.markRejoin();
    fault.addDescription("add node " + fault.getCluster().addNode());
    fault.getCluster().removeNode(nodeIds.getFirst());
  }

  @Override
  public int getDefaultFaultCount(ClusterStatus status) {
    return 1;
  }
}
