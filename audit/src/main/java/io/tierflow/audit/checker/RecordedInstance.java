package io.tierflow.audit.checker;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Step;
import java.util.List;
import java.util.Optional;

/**
 * What the clients saw of the instance of a ledger, timer or task case.
 *
 * @param state ACTIVE, COMPLETED or TERMINATED, at the end of the recording
 */
record RecordedInstance(long key, String model, String state) {
  /** Returns nothing for other cases, and if no client saw an instance. */
  static Optional<RecordedInstance> findInstance(CaseHistory history) {
    boolean isTaskCase = !history.getEvents(Kind.CREATE_TASK).isEmpty();
    if (!isTaskCase && history.getCreations().isEmpty()) {
      return Optional.empty();
    }
    return history.getEvents().stream()
        .filter(event -> event.getInstanceKey() != 0)
        .findFirst()
        .map(event ->
            new RecordedInstance(
                event.getInstanceKey(),
                isTaskCase ? "task" : event.getCaseId() % 2 == 0 ? "ledger" : "timer",
                history.isCancelled()
                    ? "TERMINATED"
                    : hasCompleted(history) ? "COMPLETED" : "ACTIVE"));
  }

  /** A completion that was rejected follows one whose outcome was unknown. */
  private static boolean hasCompleted(CaseHistory history) {
    List<Event> completions = history.getEvents(Kind.COMPLETE, Step.CLOSE);
    return history.getEvents(Kind.COMPLETE_USER_TASK).stream().anyMatch(CaseHistory::isAcknowledged)
        || completions.stream().anyMatch(CaseHistory::isAnswer);
  }

  /** Returns the counts of the index that include this instance. */
  List<String> getCountNames() {
    String name = model + " " + state;
    if (!model.equals("task")) {
      return List.of(name);
    }
    return state.equals("ACTIVE")
        ? List.of(name, "user task CREATED", "task at review")
        : List.of(name, "user task COMPLETED");
  }
}
