package io.tierflow.audit.checker;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import java.util.List;

/** Checks that the probes of one key fail for long only while its partition lacks a majority. */
record ProgressChecks(CaseHistory history, HealthTimeline health, Report report) {
  /** Three times what the leader record may take after an election. */
  private static final long MAX_OUTAGE_MILLIS = 15_000;

  private static final int KEY_COUNTER_BITS = 49;
  private static final int UNKNOWN_SLOT = -1;

  void checkProbes() {
    List<Event> probes = history.getEvents(Kind.PROBE);
    // A message's key starts with the slot of its correlation key.
    int slot =
        probes.stream()
            .filter(probe -> probe.getKey() != 0)
            .map(probe -> (int) (probe.getKey() >>> KEY_COUNTER_BITS))
            .findFirst()
            .orElse(UNKNOWN_SLOT);
    int firstFailureIndex = 0;
    for (int index = 0; index < probes.size(); index++) {
      Event probe = probes.get(index);
      if (CaseHistory.isAcknowledged(probe) || index == probes.size() - 1) {
        long outageMillis =
            index == firstFailureIndex
                ? 0
                : health.findLongestMajorityMicros(
                        slot, probes.get(firstFailureIndex).getStartMicros(), probe.getEndMicros())
                    / 1000;
        report.addMaximum("key unusable with healthy majorities, ms", outageMillis);
        report.addCheck(
            Promise.PROGRESS,
            outageMillis <= MAX_OUTAGE_MILLIS,
            "all probes failed for " + outageMillis + " ms with healthy majorities, from",
            probes.get(firstFailureIndex));
        firstFailureIndex = index + 1;
      }
    }
  }
}
