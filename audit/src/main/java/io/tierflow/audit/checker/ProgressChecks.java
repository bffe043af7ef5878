package io.tierflow.audit.checker;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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
        List<Event> failures = probes.subList(firstFailureIndex, index + 1);
        report.addCheck(
            Promise.PROGRESS,
            outageMillis <= MAX_OUTAGE_MILLIS,
            () ->
                "all probes failed for %d ms with healthy majorities, with these ms by answer: %s, from: %s"
                    .formatted(
                        outageMillis,
                        sumMillisByAnswer(failures),
                        Report.formatEvent(failures.getFirst())));
        firstFailureIndex = index + 1;
      }
    }
  }

  /** Tells an overload from missing leaders, and from nodes that do not answer. */
  private static Map<String, Long> sumMillisByAnswer(List<Event> probes) {
    Map<String, Long> millisByAnswer = new TreeMap<>();
    for (int index = 1; index < probes.size(); index++) {
      Event probe = probes.get(index - 1);
      millisByAnswer.merge(
          probe.getOutcome() + " " + probe.getDetail().split(":", 2)[0],
          (probes.get(index).getStartMicros() - probe.getStartMicros()) / 1000,
          Long::sum);
    }
    return millisByAnswer;
  }
}
