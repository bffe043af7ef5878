package io.tierflow.audit.checker;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import java.util.List;

/** Checks the decision, the form and the user task of an instance of task.bpmn. */
record TaskChecks(CaseHistory history, Report report) {
  void checkTask() {
    List<Integer> winners = findAcknowledgedClaims(history);
    for (Event event : history.getEvents()) {
      boolean isAcknowledged = CaseHistory.isAcknowledged(event);
      if (!CaseHistory.isAnswer(event)) {
        continue;
      }
      switch (event.getKind()) {
        case READ_REVISION, SEARCH_USER_TASKS, READ_ASSIGNEE -> checkRead(event, winners);
        case CLAIM -> checkClaim(event, winners);
        default -> report.addCheck(Promise.TRUE_REJECTION, isAcknowledged, "rejected", event);
      }
    }
  }

  /** Returns the tokens of the claims that were acknowledged. */
  static List<Integer> findAcknowledgedClaims(CaseHistory history) {
    return history.getEvents(Kind.CLAIM).stream()
        .filter(CaseHistory::isAcknowledged)
        .map(Event::getToken)
        .distinct()
        .toList();
  }

  /** The concurrent repeat of a read can be answered after later calls of its case. */
  private void checkRead(Event read, List<Integer> winners) {
    boolean hasEnded = read.getKey() == 0 && mayHaveCompletedBefore(read);
    if (read.getKind() == Kind.READ_REVISION) {
      report.addCheck(
          Promise.LATEST_RESOURCE,
          hasEnded || read.getKey() >= read.getMinRevision(),
          "missing or outdated",
          read);
    } else if (read.getKind() == Kind.SEARCH_USER_TASKS) {
      report.addCheck(Promise.FRESH_SEARCH, read.getKey() != 0 || hasEnded, "no task", read);
    } else {
      report.addCheck(
          Promise.ONE_CLAIM,
          hasEnded || winners.equals(List.of((int) read.getKey())),
          "the acknowledged claims are " + winners,
          read);
    }
  }

  /** All attempts of the winner get its first result, and the others a conflict. */
  private void checkClaim(Event claim, List<Integer> winners) {
    boolean isExpected =
        winners.contains(claim.getToken())
            ? CaseHistory.isAcknowledged(claim)
            : claim.getOutcome() != Outcome.NOT_FOUND || mayHaveCompletedBefore(claim);
    report.addCheck(
        Promise.ONE_CLAIM,
        winners.size() == 1 && isExpected,
        "the acknowledged claims are " + winners,
        claim);
  }

  private boolean mayHaveCompletedBefore(Event event) {
    return CaseHistory.mayBeAppliedBefore(
        history.getEvents(Kind.COMPLETE_USER_TASK), event.getEndMicros());
  }
}
