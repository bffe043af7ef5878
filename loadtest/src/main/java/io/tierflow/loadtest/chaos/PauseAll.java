package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Freezes every node for the downtime, so that the clients' backlog meets all of them at once. */
final class PauseAll implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> nodeIds = fault.getInitialStatus().getNodeIds();
    fault.markStart("pause all nodes");
    try {
      fault.getCluster().pauseNodes(nodeIds);
      Thread.sleep(fault.getDowntime());
    } finally {
      fault.markRejoin();
      for (int nodeId : nodeIds) {
        fault.getCluster().resumeNode(nodeId);
      }
    }
    fault.awaitFailover(List.of());
  }

  @Override
  public Duration getDefaultDowntime() {
    return Duration.ofSeconds(10);
  }
}
