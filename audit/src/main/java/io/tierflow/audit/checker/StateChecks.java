package io.tierflow.audit.checker;

import static io.tierflow.audit.checker.CaseHistory.filterEvents;
import static io.tierflow.audit.checker.CaseHistory.isAcknowledgedBefore;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.State;
import io.tierflow.audit.history.Step;
import java.util.List;

/** Checks the variables that jobs, reads and results showed, and the end of the instance. */
record StateChecks(CaseHistory history, Report report) {
  void checkStates() {
    List<Event> observations = history.getObservations();
    history
        .findFinalState()
        .ifPresent(finalState -> {
          for (Event observation : observations) {
            if (observation.getKind() == Kind.CREATE_WITH_RESULT) {
              checkResult(observation, finalState);
            } else {
              report.addCheck(
                  Promise.COMMITTED_STATE,
                  isPrefix(observation.getState(), finalState),
                  "not a prefix of the final state",
                  observation);
            }
          }
          List<Event> writes =
              filterEvents(history.getEvents(Kind.SET_VARIABLES), CaseHistory::isAcknowledged);
          writes.forEach(write ->
              report.addCheck(
                  Promise.VARIABLES_DURABLE,
                  finalState.getRegister() >= write.getToken(),
                  "the final register is older",
                  write));
        });
    for (Event read : history.getEvents(Kind.READ)) {
      if (read.getOutcome() == Outcome.OK || read.getOutcome() == Outcome.NOT_FOUND) {
        // RejectionChecks decides whether NOT_FOUND is true.
        report.addCheck(
            Promise.FRESH_READ,
            !read.hasState() || isFresh(read, observations),
            "stale or invented state",
            read);
      }
    }
    filterEvents(history.getCreations(), CaseHistory::isConfirmation).stream()
        .findFirst()
        .ifPresent(this::checkEnd);
  }

  private boolean isFresh(Event read, List<Event> observations) {
    State state = read.getState();
    long startMicros = read.getStartMicros();
    List<Event> writes = history.getEvents(Kind.SET_VARIABLES);
    boolean isRegisterWritten =
        state.getRegister() == 0
            || CaseHistory.mayBeAppliedBefore(
                filterEvents(writes, write -> write.getToken() == state.getRegister()),
                read.getEndMicros());
    return isRegisterWritten
        && !isAcknowledgedBefore(
            filterEvents(writes, write -> write.getToken() > state.getRegister()), startMicros)
        && !isAcknowledgedBefore(
            filterEvents(
                history.getEvents(Kind.COMPLETE),
                completion -> !state.getCompletionsList().contains(completion.getToken())),
            startMicros)
        && observations.stream()
            .allMatch(
                other -> other.getEndMicros() >= startMicros || isPrefix(other.getState(), state));
  }

  private void checkResult(Event result, State finalState) {
    State state = result.getState();
    boolean isFinal =
        state.getCreationToken() == result.getToken()
            && isPrefix(finalState, state)
            && state.getCompletionsCount() == finalState.getCompletionsCount() + 1
            && CaseHistory.mayBeAppliedBefore(
                filterEvents(
                    history.getEvents(Kind.COMPLETE, Step.CLOSE),
                    completion -> completion.getToken() == state.getCompletionsList().getLast()),
                result.getEndMicros());
    report.addCheck(Promise.RESULT, isFinal, "not the final variables", result);
  }

  private void checkEnd(Event creation) {
    List<Event> reads = history.getEvents(Kind.READ);
    boolean hasEnded =
        (history.findFinalState().isPresent() || history.isCancelled())
            && !reads.isEmpty()
            && reads.getLast().getOutcome() == Outcome.NOT_FOUND;
    report.addCheck(
        Promise.INSTANCE_ENDS,
        hasEnded,
        "no end was seen",
        reads.isEmpty() ? creation : reads.getLast());
  }

  /** The lists only grow, and the register only increases. */
  static boolean isPrefix(State earlier, State later) {
    return earlier.getCreationToken() == later.getCreationToken()
        && earlier.getRegister() <= later.getRegister()
        && isPrefix(earlier.getLocalMessagesList(), later.getLocalMessagesList())
        && isPrefix(earlier.getRemoteMessagesList(), later.getRemoteMessagesList())
        && isPrefix(earlier.getCompletionsList(), later.getCompletionsList());
  }

  static boolean isPrefix(List<Integer> prefix, List<Integer> list) {
    return prefix.size() <= list.size() && prefix.equals(list.subList(0, prefix.size()));
  }
}
