package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Takes half of the cores from every node for the downtime, so no leadership can escape it. */
final class LoseCpu implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> nodeIds = fault.getInitialStatus().getNodeIds();
    fault.markStart("halve the cores of all nodes");
    try {
      for (int nodeId : nodeIds) {
        fault.getCluster().halveCores(nodeId);
      }

      Thread.sleep(fault.getDowntime());
    } finally {
      fault.markRejoin();
      for (int nodeId : nodeIds) {
        fault.getCluster().restoreCores(nodeId);
      }
    }
  }

  @Override
  public Duration getDefaultDowntime() {
    return Duration.ofSeconds(20);
  }
}
