package io.tierflow.audit.checker;

import static io.tierflow.audit.checker.CaseHistory.filterEvents;
import static io.tierflow.audit.checker.CaseHistory.mayBeAppliedBefore;

import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.Step;

/**
 * Checks that the history has a cause for each rejection. The workload sends no invalid request.
 */
record RejectionChecks(CaseHistory history, Report report) {
  static boolean isRejection(Event attempt) {
    return switch (attempt.getOutcome()) {
      case NOT_FOUND, ALREADY_EXISTS, REJECTED -> true;
      default -> false;
    };
  }

  void checkRejections() {
    history.getEvents().forEach(this::checkRejection);
  }

  /** Does nothing if {@code attempt} is no rejection. */
  void checkRejection(Event attempt) {
    if (isRejection(attempt)) {
      report.addCheck(
          Promise.TRUE_REJECTION, hasCause(attempt), "no earlier attempt explains it", attempt);
    }
  }

  private boolean hasCause(Event rejection) {
    boolean isNotFound = rejection.getOutcome() == Outcome.NOT_FOUND;
    long endMicros = rejection.getEndMicros();
    return switch (rejection.getKind()) {
      case PUBLISH, CREATE ->
          rejection.getOutcome() == Outcome.ALREADY_EXISTS
              && rejection.getDeduplication() == Deduplication.MESSAGE_ID
              && mayBeAppliedBefore(
                  filterEvents(
                      history.getEvents(rejection.getKind()),
                      other -> other.getOperationId() == rejection.getOperationId()),
                  endMicros);
      case COMPLETE -> isNotFound && mayJobHaveEnded(rejection);
      // A failure of a job whose lease has expired is a legitimate FAILED_PRECONDITION.
      case FAIL -> !isNotFound || mayJobHaveEnded(rejection);
      case READ, SET_VARIABLES -> isNotFound && history.mayHaveEndedBefore(endMicros);
      case MIGRATE -> isNotFound && history.mayHaveEndedBefore(endMicros);
      // The wait that it names is not active while its loop runs a job.
      case MODIFY ->
          isNotFound
              ? history.mayHaveEndedBefore(endMicros)
              : rejection.getDetail().startsWith("FAILED_PRECONDITION");
      // All attempts have one idempotency key, so none explains the rejection of another.
      case CANCEL ->
          isNotFound && mayBeAppliedBefore(history.getEvents(Kind.COMPLETE, Step.CLOSE), endMicros);
      default -> false;
    };
  }

  private boolean mayJobHaveEnded(Event rejection) {
    return mayBeAppliedBefore(history.getEvents(Kind.CANCEL), rejection.getEndMicros())
        || mayBeAppliedBefore(
            filterEvents(
                history.getEvents(Kind.COMPLETE), other -> other.getKey() == rejection.getKey()),
            rejection.getEndMicros());
  }
}
