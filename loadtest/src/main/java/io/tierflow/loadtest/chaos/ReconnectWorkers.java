package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.util.List;

/** Resets the connections of all workers at the moment the busiest leader is killed. */
final class ReconnectWorkers implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> nodeIds = fault.findBusiestLeader();
    fault.markStart("reconnect all workers, kill node " + nodeIds);
    fault.dropWorkerConnections();
    fault.getCluster().killNodes(nodeIds);
    fault.awaitFailover(nodeIds);
    fault.restartNodes(nodeIds);
  }
}
