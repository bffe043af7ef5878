package io.tierflow.simulation.workload;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.simulation.invariant.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The outcomes of one client's sequential writes 1, 2, ..., to compare with what was applied. */
final class WriteHistory {
  private final String caseId;
  private final List<Integer> acknowledged = new ArrayList<>();
  private final Set<Integer> unknown = new TreeSet<>();

  WriteHistory(String caseId) {
    this.caseId = caseId;
  }

  void recordAcknowledged(int value) {
    acknowledged.add(value);
  }

  void recordResult(int value, CallResult result) {
    if (result.isOk()) {
      recordAcknowledged(value);
    } else if (!ClusterClient.isAnswer(result) && !ClusterClient.isRefusal(result)) {
      unknown.add(value);
    } else {
      Violation.require(
          ClusterClient.isRefusal(result),
          "no false rejection",
          () -> caseId + ": write " + value + " got " + result);
    }
  }

  List<Integer> getAcknowledged() {
    return List.copyOf(acknowledged);
  }

  boolean isUnknown(int value) {
    return unknown.contains(value);
  }

  /** Acknowledged writes apply once and in order, unknown ones at most once, and others never. */
  void verifyApplied(List<Integer> applied) {
    Violation.require(
        applied.stream().filter(value -> !unknown.contains(value)).toList().equals(acknowledged)
            && applied.stream().distinct().count() == applied.size(),
        "writes apply exactly once and in order",
        () ->
            "%s: applied %s, acknowledged %s, unknown %s"
                .formatted(caseId, applied, acknowledged, unknown));
  }
}
