package io.tierflow.audit.checker;

import static io.tierflow.audit.checker.CaseHistory.filterEvents;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Checks that the calls of a race case are linearizable. The first call that no order explains is
 * reported under the promise for its kind, although its cause may be an earlier call.
 */
record RaceChecks(CaseHistory history, Report report, long clockToleranceMillis) {
  void checkRace() {
    for (Event attempt :
        filterEvents(history.getEvents(), event -> event.getOutcome() == Outcome.REJECTED)) {
      report.addCheck(Promise.TRUE_REJECTION, false, "the request was valid", attempt);
    }
    List<Event> creations =
        filterEvents(
            history.getEvents(Kind.CREATE_RACE), event -> event.getOutcome() == Outcome.OK);
    if (creations.isEmpty()) {
      return;
    }
    Event creation = creations.getFirst();
    report.addCheck(
        Promise.IDEMPOTENCY,
        creations.stream().allMatch(repeat -> repeat.getInstanceKey() == creation.getInstanceKey()),
        "a repeat got another instance",
        creation);
    List<Event> reads = history.getEvents(Kind.READ);
    boolean hasEnded =
        !reads.isEmpty() && CaseHistory.isAcknowledged(reads.getLast()) && history.isCancelled();
    report.addCheck(
        Promise.INSTANCE_ENDS, hasEnded, "its last read or its cancellation failed", creation);
    if (hasEnded) {
      checkCalls(creation, reads.getLast());
      checkCallsAfterCancellation();
    }
  }

  private void checkCallsAfterCancellation() {
    for (Event call :
        filterEvents(
            history.getEvents(),
            event ->
                event.getKind() == Kind.CORRELATE || event.getKind() == Kind.SEARCH_INSTANCES)) {
      if (CaseHistory.isAcknowledgedBefore(history.getEvents(Kind.CANCEL), call.getStartMicros())) {
        report.addCheck(
            getPromise(call.getKind()), call.getKey() == 0, "the instance was cancelled", call);
      }
    }
  }

  private void checkCalls(Event creation, Event lastRead) {
    // The instance continues between the last read and the cancellation, which a job can show.
    List<Integer> finalTokens =
        history.getObservations().stream()
            .map(observation -> observation.getState().getCompletionsList())
            .max(Comparator.comparingInt(List::size))
            .orElseThrow();
    List<RaceCall> calls = new ArrayList<>();
    for (RaceCall call : collectCalls(lastRead.getStartMicros(), finalTokens)) {
      Event event = call.event();
      if (event.getStep() == Step.SIMILAR_KEY) {
        report.addCheck(
            Promise.KEY_IDENTITY,
            event.getKey() == 0 && !finalTokens.contains(event.getToken()),
            "it matched the instance",
            event);
      } else if (event.getKind() == Kind.CREATE_RACE && event.getInstanceKey() == 0) {
        Event withKey = event.toBuilder().setInstanceKey(lastRead.getInstanceKey()).build();
        calls.add(new RaceCall(withKey, call.startMicros(), call.endMicros()));
      } else if (event.getKind() != Kind.BROADCAST || finalTokens.contains(event.getToken())) {
        // A signal may miss a wait that begins while it is in flight. SignalChecks finds lost ones.
        calls.add(call);
      }
    }
    RaceSearch search =
        new RaceSearch(
            calls, finalTokens, (creation.getTimerMillis() - clockToleranceMillis) * 1000);
    int explainedCount = search.countExplainedCalls();
    List<RaceCall> answeredCalls = search.getAnsweredCalls();
    for (int index = 0; index <= explainedCount && index < answeredCalls.size(); index++) {
      Event event = answeredCalls.get(index).event();
      report.addCheck(
          getPromise(event.getKind()),
          index < explainedCount,
          () ->
              "no order explains it and the final tokens "
                  + finalTokens
                  + ": "
                  + Report.formatEvent(event));
    }
    report.addCount(
        "race timers fired",
        finalTokens.stream().filter(token -> token == RaceState.TIMER_TOKEN).count());
  }

  /**
   * Only a concurrent repeat is answered after {@code lastReadMicros}. Its answer may reflect steps
   * that no read or job shows, so it counts as unknown.
   */
  private List<RaceCall> collectCalls(long lastReadMicros, List<Integer> finalTokens) {
    List<RaceCall> calls = new ArrayList<>();
    List<Event> commands = new ArrayList<>();
    for (Event event : history.getEvents()) {
      boolean isLate = event.getEndMicros() > lastReadMicros;
      switch (event.getKind()) {
        case CANCEL -> {}
        // A job may have been leased before its poll was sent.
        case DELIVERY -> calls.add(new RaceCall(event, 0, event.getEndMicros()));
        case READ, SEARCH_INSTANCES, SEARCH_USER_TASKS -> {
          if ((!isLate || event.getKind() == Kind.READ)
              && (event.getOutcome() == Outcome.OK || event.getOutcome() == Outcome.NOT_FOUND)) {
            calls.add(new RaceCall(event, event.getStartMicros(), event.getEndMicros()));
          }
        }
        default ->
            commands.add(
                isLate && CaseHistory.isAcknowledged(event)
                    ? event.toBuilder().setOutcome(Outcome.UNKNOWN).build()
                    : event);
      }
    }
    CaseHistory.groupEvents(commands, Event::getToken)
        .values()
        .forEach(attempts -> addCommand(calls, attempts, lastReadMicros, finalTokens));
    return calls;
  }

  /**
   * Attempts with one token take effect at most once, and a repeat may return a stored answer. So
   * each answer holds at some time since the first attempt.
   */
  private static void addCommand(
      List<RaceCall> calls, List<Event> attempts, long lastReadMicros, List<Integer> finalTokens) {
    long startMicros = attempts.stream().mapToLong(Event::getStartMicros).min().orElseThrow();
    List<Event> timelyAttempts =
        filterEvents(attempts, attempt -> attempt.getEndMicros() <= lastReadMicros);
    findAttempt(timelyAttempts, Outcome.NOT_FOUND)
        .ifPresent(
            rejection -> calls.add(new RaceCall(rejection, startMicros, rejection.getEndMicros())));
    Optional<Event> confirmation =
        timelyAttempts.stream().filter(CaseHistory::isConfirmation).findFirst();
    if (confirmation.isPresent()) {
      calls.add(new RaceCall(confirmation.get(), startMicros, confirmation.get().getEndMicros()));
    } else if (finalTokens.contains(attempts.getFirst().getToken())) {
      // An unconfirmed command that left no token has changed nothing that a call could see.
      findAttempt(attempts, Outcome.UNKNOWN)
          .ifPresent(attempt -> calls.add(new RaceCall(attempt, startMicros, Long.MAX_VALUE)));
    }
  }

  private static Optional<Event> findAttempt(List<Event> attempts, Outcome outcome) {
    return attempts.stream().filter(attempt -> attempt.getOutcome() == outcome).findFirst();
  }

  private static Promise getPromise(Kind kind) {
    return switch (kind) {
      case PUBLISH_UNBUFFERED -> Promise.UNBUFFERED_MESSAGE;
      case PUBLISH -> Promise.MESSAGE_NOT_OVERTAKEN;
      case CORRELATE -> Promise.CORRELATION;
      case SEARCH_INSTANCES, SEARCH_USER_TASKS -> Promise.FRESH_SEARCH;
      default -> Promise.STEP_ORDER;
    };
  }
}
