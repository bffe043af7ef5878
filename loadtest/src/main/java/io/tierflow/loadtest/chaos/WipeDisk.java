package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.util.List;

/** Kills the busiest leader and restarts it with an empty data directory. */
final class WipeDisk implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> nodeIds = fault.findBusiestLeader();
    fault.killNodes(nodeIds);
    fault.getCluster().wipeDataDirectory(nodeIds.getFirst());
    fault.restartNodes(nodeIds);
  }
}
