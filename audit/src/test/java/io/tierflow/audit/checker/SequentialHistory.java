package io.tierflow.audit.checker;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Builds a case in which each event begins after all earlier ones have ended. */
final class SequentialHistory {
  private final List<Event.Builder> events = new ArrayList<>();

  Event.Builder addEvent(Kind kind) {
    int operationId = kind == Kind.DELIVERY ? 0 : events.size() + 1;
    return addRepeat(Event.newBuilder().setKind(kind).setOperationId(operationId));
  }

  /** Adds another attempt of the operation of {@code attempt}. */
  Event.Builder addRepeat(Event.Builder attempt) {
    Event.Builder event =
        attempt.clone().setStartMicros(events.size() * 10L).setEndMicros(events.size() * 10L + 5);
    events.add(event);
    return event;
  }

  List<Promise> findViolations() {
    Report report = Report.createEmpty();
    HistoryChecker.checkCase(events.stream().map(Event.Builder::build).toList(), report, 1000, 10);
    return Stream.of(Promise.values())
        .filter(promise -> report.getTally(promise).violationCount > 0)
        .toList();
  }
}
