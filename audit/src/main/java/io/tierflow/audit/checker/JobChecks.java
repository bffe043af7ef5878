package io.tierflow.audit.checker;

import static io.tierflow.audit.checker.CaseHistory.filterEvents;
import static io.tierflow.audit.checker.CaseHistory.groupEvents;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.State;
import io.tierflow.audit.history.Step;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks jobs, their leases, timers and cancellations.
 *
 * @param clockToleranceMillis how far partition time may advance beyond the recorder's clock
 */
record JobChecks(
    CaseHistory history, Report report, long jobTimeoutMillis, long clockToleranceMillis) {
  void checkJobs() {
    List<Event> deliveries = history.getEvents(Kind.DELIVERY);
    Map<List<Object>, List<Event>> deliveriesByCause = groupEvents(deliveries, JobChecks::getCause);
    deliveriesByCause
        .values()
        .forEach(sameCause ->
            report.addCheck(
                Promise.JOB_ONCE,
                countJobs(sameCause) == 1,
                "one step has several jobs",
                sameCause.getLast()));
    history
        .findFinalState()
        .ifPresent(state -> {
          for (Event message :
              filterEvents(history.getEvents(Kind.PUBLISH), Event::getCreatesJob)) {
            if (CaseHistory.getMessages(state, message.getStep()).contains(message.getToken())
                && !deliveriesByCause.containsKey(List.of(message.getStep(), message.getToken()))) {
              report.addCheck(Promise.JOB_ONCE, false, "the message created no job", message);
            }
          }
        });
    checkLeases();
    checkTimer();
    filterEvents(history.getEvents(Kind.CANCEL), CaseHistory::isAcknowledged).stream()
        .findFirst()
        .ifPresent(this::checkCancellation);
  }

  /** Returns the step and, for a job in a loop, the token of the message that created it. */
  private static List<Object> getCause(Event delivery) {
    Step step = delivery.getStep();
    List<Integer> messages =
        step == Step.LOCAL || step == Step.REMOTE
            ? CaseHistory.getMessages(delivery.getState(), step)
            : List.of();
    return List.of(step, messages.isEmpty() ? 0 : messages.getLast());
  }

  private static long countJobs(List<Event> deliveries) {
    return deliveries.stream().map(Event::getKey).distinct().count();
  }

  void checkLeases() {
    groupEvents(history.getEvents(Kind.DELIVERY), Event::getKey)
        .values()
        .forEach(this::checkLeasesOfJob);
  }

  private void checkLeasesOfJob(List<Event> deliveries) {
    long jobKey = deliveries.getFirst().getKey();
    List<Event> completions =
        filterEvents(history.getEvents(Kind.COMPLETE), event -> event.getKey() == jobKey);
    List<Event> failures =
        filterEvents(history.getEvents(Kind.FAIL), event -> event.getKey() == jobKey);
    // Each failure may end one lease early.
    int earlyCount = 0;
    Event previous = null;
    for (Event lease :
        deliveries.stream().sorted(Comparator.comparingLong(Event::getDeadlineMillis)).toList()) {
      if (previous != null && startsBeforeDeadline(lease, previous)) {
        earlyCount++;
      }
      int failureCount =
          filterEvents(
                  failures,
                  failure ->
                      CaseHistory.mayBeApplied(failure)
                          && failure.getStartMicros() <= lease.getEndMicros())
              .size();
      if (CaseHistory.isAcknowledgedBefore(completions, getEarliestStartMicros(lease))) {
        report.addCheck(Promise.JOB_LEASE, false, "leased after its completion", lease);
      } else {
        report.addCheck(
            Promise.JOB_LEASE,
            earlyCount <= failureCount,
            "handed out before the previous deadline",
            lease);
      }
      earlyCount = Math.min(earlyCount, failureCount);
      previous = lease;
    }
    report.addCount("repeated deliveries", deliveries.size() - 1);
  }

  /**
   * Compares in partition time, which is exact, and in the recorder's time, which is independent.
   */
  private boolean startsBeforeDeadline(Event lease, Event previous) {
    return lease.getDeadlineMillis() - jobTimeoutMillis < previous.getDeadlineMillis()
        || (lease.getEndMicros() - getEarliestStartMicros(previous)) / 1000 + clockToleranceMillis
            < jobTimeoutMillis;
  }

  /**
   * A lease began after every attempt that its variables show. It may begin before the poll,
   * because a gateway leases for all of its workers, but it has not expired by then.
   */
  private long getEarliestStartMicros(Event lease) {
    State state = lease.getState();
    long latestAttemptMicros =
        Stream.of(
                List.of(state.getCreationToken(), state.getRegister()),
                state.getLocalMessagesList(),
                state.getRemoteMessagesList(),
                state.getCompletionsList())
            .flatMap(List::stream)
            .mapToLong(history::getFirstSendMicros)
            .max()
            .orElseThrow();
    return Math.max(latestAttemptMicros, lease.getStartMicros() - jobTimeoutMillis * 1000);
  }

  private void checkCancellation(Event cancellation) {
    long acknowledgedMicros = cancellation.getEndMicros();
    boolean hasContinued =
        filterEvents(history.getEvents(), CaseHistory::isAcknowledged).stream()
            .anyMatch(event ->
                switch (event.getKind()) {
                  case CANCEL, CREATE -> false;
                  case COMPLETE -> event.getStep() == Step.CLOSE;
                  case DELIVERY -> isLeasedAfter(event, acknowledgedMicros);
                  default -> event.getStartMicros() > acknowledgedMicros;
                });
    report.addCheck(
        Promise.CANCELLATION,
        !hasContinued,
        "the instance completed, or was seen or leased later",
        cancellation);
  }

  /**
   * Returns whether {@code lease} certainly began after {@code micros}. All leases have one
   * timeout, so the difference of two deadlines is the partition time between their starts.
   */
  private boolean isLeasedAfter(Event lease, long micros) {
    return getEarliestStartMicros(lease) > micros
        || history.getEvents(Kind.DELIVERY).stream()
            .anyMatch(earlier -> {
              long elapsedMillis = lease.getDeadlineMillis() - earlier.getDeadlineMillis();
              return elapsedMillis > 0
                  && getEarliestStartMicros(earlier) + (elapsedMillis - clockToleranceMillis) * 1000
                      > micros;
            });
  }

  private void checkTimer() {
    List<Event> armings =
        filterEvents(history.getEvents(Kind.COMPLETE, Step.ARM), CaseHistory::mayBeApplied);
    if (armings.isEmpty()) {
      return;
    }
    List<Event> firings = history.getEvents(Kind.DELIVERY, Step.CLOSE);
    // The recorder does not wait for an instance whose creation has an unknown outcome.
    if (!firings.isEmpty()
        || (!history.isCancelled()
            && history.getCreations().stream().anyMatch(CaseHistory::isConfirmation))) {
      report.addCheck(
          Promise.TIMER_ONCE,
          countJobs(firings) == 1,
          "fired " + countJobs(firings) + " times",
          armings.getFirst());
    }
    if (!firings.isEmpty()) {
      Event firing = firings.getFirst();
      long armedMicros =
          armings.stream()
              .filter(arming -> firing.getState().getCompletionsList().contains(arming.getToken()))
              .mapToLong(Event::getStartMicros)
              .min()
              .orElse(0);
      long earlyMillis =
          firing.getState().getDelaySeconds() * 1000L
              - (firing.getEndMicros() - armedMicros) / 1000;
      report.addMaximum("timer early, ms", earlyMillis);
      report.addCheck(
          Promise.TIMER_NOT_EARLY,
          earlyMillis <= clockToleranceMillis,
          "at least " + earlyMillis + " ms early",
          firing);
    }
  }
}
