package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.util.List;

/**
 * Copies a node's data directory, lets the node acknowledge more entries, then kills it and
 * restarts it with the copy. Only that second part is measured.
 */
final class OldDisk implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> nodeIds = fault.findBusiestLeader();
    fault.killNodes(nodeIds);
    fault.getCluster().saveDataDirectory(nodeIds.getFirst());
    fault.restartNodes(nodeIds);
    fault.awaitHealthAndInterval();
    fault.killNodes(nodeIds);
    fault.getCluster().restoreDataDirectory(nodeIds.getFirst());
    fault.restartNodes(nodeIds);
  }
}
