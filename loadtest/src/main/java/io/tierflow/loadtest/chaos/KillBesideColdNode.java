package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.util.List;

/**
 * Restarts the busiest leader. As soon as it is ready, which is before its code is compiled, kills
 * the busiest of the other leaders. Only that second part is measured.
 */
final class KillBesideColdNode implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> restartedIds = fault.findBusiestLeader();
    fault.killAndRestart(restartedIds);
    ClusterStatus status = fault.awaitStatus("full health", ClusterStatus::isHealthy);
    List<Integer> otherIds =
        status.getNodeIds().stream().filter(id -> !restartedIds.contains(id)).toList();
    if (otherIds.isEmpty()) {
      throw new IOException("kill-beside-cold-node needs more than one node");
    }
    fault.killAndRestart(List.of(status.findBusiestLeader(otherIds)));
    fault.addDescription(
        "node %s was %s".formatted(restartedIds, status.isHealthyAndWarm() ? "warm" : "cold"));
  }
}
