package io.tierflow.audit.checker;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.State;
import io.tierflow.audit.history.Step;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The events of one case, in the order in which they ended. */
final class CaseHistory {
  private final List<Event> events;
  private final Map<Kind, List<Event>> eventsByKind;
  private final Map<Integer, Long> firstSendMicrosByToken = new HashMap<>();

  CaseHistory(List<Event> unorderedEvents) {
    events =
        unorderedEvents.stream().sorted(Comparator.comparingLong(Event::getEndMicros)).toList();
    eventsByKind = groupEvents(events, Event::getKind);
    events.stream()
        .filter(event -> event.getToken() != 0)
        .forEach(event ->
            firstSendMicrosByToken.merge(event.getToken(), event.getStartMicros(), Math::min));
  }

  /** Returns 0 for a token that was never sent. */
  long getFirstSendMicros(int token) {
    return firstSendMicrosByToken.getOrDefault(token, 0L);
  }

  List<Event> getEvents() {
    return events;
  }

  List<Event> getEvents(Kind kind) {
    return eventsByKind.getOrDefault(kind, List.of());
  }

  List<Event> getEvents(Kind kind, Step step) {
    return filterEvents(getEvents(kind), event -> event.getStep() == step);
  }

  /**
   * Returns the first answer of each operation. If a client sends one operation at a time, these
   * are in the order of their effects, unlike the answers of its concurrent repeats.
   */
  List<Event> findFirstAnswers() {
    return groupEvents(
            filterEvents(events, event -> event.getOperationId() != 0 && isAnswer(event)),
            Event::getOperationId)
        .values()
        .stream()
        .map(List::getFirst)
        .toList();
  }

  List<Event> getCreations() {
    return Stream.concat(
            getEvents(Kind.CREATE).stream(), getEvents(Kind.CREATE_WITH_RESULT).stream())
        .toList();
  }

  /** Returns the deliveries, reads and results that showed the instance's variables. */
  List<Event> getObservations() {
    return filterEvents(events, Event::hasState);
  }

  /** Returns the variables of the last job, which follow all messages and all other jobs. */
  Optional<State> findFinalState() {
    return getEvents(Kind.DELIVERY, Step.CLOSE).stream().findFirst().map(Event::getState);
  }

  boolean isCancelled() {
    return getEvents(Kind.CANCEL).stream().anyMatch(CaseHistory::isAcknowledged);
  }

  /** Returns whether the instance may have completed or been cancelled before {@code micros}. */
  boolean mayHaveEndedBefore(long micros) {
    return mayBeAppliedBefore(getEvents(Kind.COMPLETE, Step.CLOSE), micros)
        || mayBeAppliedBefore(getEvents(Kind.CANCEL), micros);
  }

  /**
   * Returns whether the answer says that this attempt, or another with its message id, is durable.
   */
  static boolean isConfirmation(Event attempt) {
    return attempt.getOutcome() == Outcome.OK || attempt.getOutcome() == Outcome.ALREADY_EXISTS;
  }

  static List<Event> filterEvents(List<Event> events, Predicate<Event> predicate) {
    return events.stream().filter(predicate).toList();
  }

  static <K> Map<K, List<Event>> groupEvents(List<Event> events, Function<Event, K> classifier) {
    return events.stream()
        .collect(Collectors.groupingBy(classifier, LinkedHashMap::new, Collectors.toList()));
  }

  static boolean isAcknowledged(Event attempt) {
    return attempt.getOutcome() == Outcome.OK;
  }

  static boolean isAnswer(Event attempt) {
    return isAcknowledged(attempt) || RejectionChecks.isRejection(attempt);
  }

  static boolean mayBeApplied(Event attempt) {
    return attempt.getOutcome() == Outcome.OK || attempt.getOutcome() == Outcome.UNKNOWN;
  }

  /** Returns whether any attempt may have been applied before {@code micros}. */
  static boolean mayBeAppliedBefore(List<Event> attempts, long micros) {
    return attempts.stream()
        .anyMatch(attempt -> mayBeApplied(attempt) && attempt.getStartMicros() <= micros);
  }

  static boolean isAcknowledgedBefore(List<Event> attempts, long micros) {
    return attempts.stream()
        .anyMatch(attempt -> isAcknowledged(attempt) && attempt.getEndMicros() < micros);
  }

  static List<Integer> getMessages(State state, Step loop) {
    return loop == Step.LOCAL ? state.getLocalMessagesList() : state.getRemoteMessagesList();
  }
}
