package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.util.List;

/** Freezes the busiest leader, which leaves its connections open, and then lets it continue. */
final class PauseLeader implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> nodeIds = fault.findBusiestLeader();
    fault.markStart("pause node " + nodeIds);
    fault.getCluster().pauseNodes(nodeIds);
    try {
      fault.awaitFailover(nodeIds);
    } finally {
      fault.markRejoin();
      fault.getCluster().resumeNode(nodeIds.getFirst());
    }
  }
}
