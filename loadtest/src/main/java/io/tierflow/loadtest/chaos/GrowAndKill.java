package io.tierflow.loadtest.chaos;

import java.io.IOException;

/** Grows the cluster once under kills. Each further fault is a {@link KillLeaderAndControl}. */
final class GrowAndKill implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    Scenario scenario = fault.getIndex() == 0 ? new Resize(true) : new KillLeaderAndControl();
    scenario.injectFault(fault);
  }

  @Override
  public int getDefaultFaultCount(ClusterStatus status) {
    return 3;
  }
}
