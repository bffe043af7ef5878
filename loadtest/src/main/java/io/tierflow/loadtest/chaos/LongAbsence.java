package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Kills one node after the other for as long as a reboot takes. Each outage depends on the node
 * that has just caught up from the previous one.
 */
final class LongAbsence implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> nodeIds = fault.getInitialStatus().getNodeIds();
    fault.killAndRestart(List.of(nodeIds.get(fault.getIndex() % nodeIds.size())));
  }

  @Override
  public int getDefaultFaultCount(ClusterStatus status) {
    return 2;
  }

  @Override
  public Duration getDefaultDowntime() {
    return Duration.ofMinutes(3);
  }
}
