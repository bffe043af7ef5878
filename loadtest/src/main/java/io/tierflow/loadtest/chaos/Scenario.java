package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.time.Duration;

/** One kind of fault. The runner waits for full health before and after each injection. */
interface Scenario {
  /** Injects the fault once, and undoes what the cluster cannot repair by itself. */
  void injectFault(Fault fault) throws IOException, InterruptedException;

  /** Returns the number of faults to inject if the user names none. */
  default int getDefaultFaultCount(ClusterStatus status) {
    return 5;
  }

  default Duration getDefaultDowntime() {
    return Duration.ofSeconds(3);
  }
}
