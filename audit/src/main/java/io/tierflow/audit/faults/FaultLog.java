package io.tierflow.audit.faults;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** The injected faults by type, and those that the cluster did not recover from. Thread-safe. */
public record FaultLog(Map<String, Long> faultCounts, List<String> recoveryFailures) {
  public static FaultLog createEmpty() {
    return new FaultLog(new ConcurrentSkipListMap<>(), new CopyOnWriteArrayList<>());
  }

  void countFault(String name) {
    faultCounts.merge(name, 1L, Long::sum);
  }

  public void addRecoveryFailure(String description) {
    recoveryFailures.add(description);
    System.err.println(description);
  }
}
