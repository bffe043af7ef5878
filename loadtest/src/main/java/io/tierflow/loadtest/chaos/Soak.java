package io.tierflow.loadtest.chaos;

/** Injects nothing. Every election that the report counts was unnecessary. */
final class Soak implements Scenario {
  @Override
  public void injectFault(Fault fault) throws InterruptedException {
    fault.markStart("no fault");
    fault.holdLoad(fault.getSettings().soakDuration());
  }

  @Override
  public int getDefaultFaultCount(ClusterStatus status) {
    return 1;
  }
}
