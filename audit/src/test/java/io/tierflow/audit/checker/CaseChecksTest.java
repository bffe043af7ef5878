package io.tierflow.audit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.State;
import io.tierflow.audit.history.Step;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plants one violation at a time in a valid history. */
class CaseChecksTest {
  private static final long JOB_TIMEOUT_MILLIS = 1000;
  private static final long INSTANCE_KEY = 77;

  private final Map<String, Event.Builder> events = new LinkedHashMap<>();

  private Event.Builder addEvent(String name, Kind kind, int token, long startMillis) {
    Event.Builder event =
        Event.newBuilder()
            .setKind(kind)
            .setToken(token)
            .setOperationId(token)
            .setInstanceKey(INSTANCE_KEY)
            .setStartMicros(startMillis * 1000)
            .setEndMicros(startMillis * 1000 + 5000);
    events.put(name, event);
    return event;
  }

  private Event.Builder getEvent(String name) {
    return events.get(name);
  }

  /** Adds a copy of an event at another time. */
  private Event.Builder repeatEvent(String name, long startMillis) {
    Event.Builder copy =
        getEvent(name)
            .clone()
            .setStartMicros(startMillis * 1000)
            .setEndMicros(startMillis * 1000 + 5000);
    events.put(name + startMillis, copy);
    return copy;
  }

  private void addJob(Step step, int token, long startMillis, State state) {
    addEvent("deliver " + step, Kind.DELIVERY, 0, startMillis)
        .setStep(step)
        .setKey(token)
        .setState(state)
        .setDeadlineMillis(startMillis + JOB_TIMEOUT_MILLIS);
    addEvent("complete " + step, Kind.COMPLETE, token, startMillis + 10)
        .setStep(step)
        .setKey(token);
  }

  private static State createState(
      List<Integer> messages, List<Integer> completions, int register) {
    return State.newBuilder()
        .setCreationToken(1)
        .setDelaySeconds(2)
        .addAllLocalMessages(messages)
        .addAllCompletions(completions)
        .setRegister(register)
        .build();
  }

  private void addLedger() {
    addEvent("create", Kind.CREATE, 1, 0).setDeduplication(Deduplication.IDEMPOTENCY_KEY);
    addJob(Step.OPEN, 2, 100, createState(List.of(), List.of(), 0));
    addEvent("publish 3", Kind.PUBLISH, 3, 2000)
        .setStep(Step.LOCAL)
        .setDeduplication(Deduplication.MESSAGE_ID)
        .setCreatesJob(true);
    addJob(Step.LOCAL, 4, 2100, createState(List.of(3), List.of(2), 0));
    addEvent("write", Kind.SET_VARIABLES, 5, 3000).setDeduplication(Deduplication.IDEMPOTENCY_KEY);
    addEvent("read", Kind.READ, 0, 3100).setState(createState(List.of(3), List.of(2, 4), 5));
    addEvent("publish 6", Kind.PUBLISH, 6, 4000).setStep(Step.LOCAL);
    addEvent("publish 7", Kind.PUBLISH, 7, 4100).setStep(Step.LOCAL);
    addJob(Step.CLOSE, 8, 5000, createState(List.of(3, 6, 7), List.of(2, 4), 5));
    addEvent("last read", Kind.READ, 0, 9000).setOutcome(Outcome.NOT_FOUND);
  }

  private void addTimer() {
    addEvent("create", Kind.CREATE_WITH_RESULT, 1, 0)
        .setEndMicros(3_000_000)
        .setState(createState(List.of(), List.of(2, 3), 0));
    addJob(Step.ARM, 2, 100, createState(List.of(), List.of(), 0));
    addJob(Step.CLOSE, 3, 2200, createState(List.of(), List.of(2), 0));
    addEvent("last read", Kind.READ, 0, 9000).setOutcome(Outcome.NOT_FOUND);
  }

  /** Replaces the completion of the timer case by a cancellation. */
  private void cancelTimerCase(long startMillis) {
    addEvent("create", Kind.CREATE, 1, 0);
    addEvent("cancel", Kind.CANCEL, 9, startMillis);
    getEvent("complete CLOSE").setOutcome(Outcome.NOT_FOUND);
  }

  private State.Builder getFinalState() {
    return getEvent("deliver CLOSE").getStateBuilder();
  }

  private void setFinalMessages(Integer... tokens) {
    getFinalState().clearLocalMessages().addAllLocalMessages(List.of(tokens));
  }

  private List<Promise> findViolations() {
    Report report = Report.createEmpty();
    HistoryChecker.checkCase(
        events.values().stream().map(Event.Builder::build).toList(),
        report,
        JOB_TIMEOUT_MILLIS,
        10);
    return Stream.of(Promise.values())
        .filter(promise -> report.getTally(promise).violationCount > 0)
        .toList();
  }

  private record Defect(String name, Promise promise, Consumer<CaseChecksTest> change) {
    @Override
    public String toString() {
      return name;
    }
  }

  static List<Defect> listMessageDefects() {
    return List.of(
        new Defect("lost message", Promise.MESSAGE_DURABLE, test -> test.setFinalMessages(3, 7)),
        new Defect(
            "doubled message", Promise.MESSAGE_ONCE, test -> test.setFinalMessages(3, 6, 6, 7)),
        new Defect(
            "foreign message", Promise.MESSAGE_ONCE, test -> test.setFinalMessages(3, 6, 99, 7)),
        new Defect(
            "swapped messages", Promise.MESSAGE_ORDER, test -> test.setFinalMessages(3, 7, 6)),
        new Defect(
            "swapped feed messages",
            Promise.FEED_ORDER,
            test -> {
              test.getEvent("publish 6").setFeedId(1).setEndMicros(4_105_000);
              test.getEvent("publish 7").setFeedId(1);
              test.setFinalMessages(3, 7, 6);
            }),
        new Defect(
            "expired message",
            Promise.MESSAGE_EXPIRY,
            test ->
                test.getEvent("publish 6")
                    .setShortTtlMillis(100)
                    .setStartMicros(-300_000)
                    .setEndMicros(-200_000)),
        new Defect(
            "lost start signal",
            Promise.CREATION_DURABLE,
            test -> test.getEvent("create").setStep(Step.SIGNAL_START).setToken(9)),
        new Defect(
            "lost start message",
            Promise.CREATION_DURABLE,
            test -> test.getEvent("create").setDeduplication(Deduplication.MESSAGE_ID).setToken(9)),
        new Defect(
            "accepted duplicate",
            Promise.MESSAGE_ID,
            test -> test.repeatEvent("publish 3", 2500).setToken(9)),
        new Defect(
            "applied refusal",
            Promise.REFUSAL,
            test -> test.getEvent("publish 6").setOutcome(Outcome.REFUSED)),
        new Defect(
            "false duplicate",
            Promise.TRUE_REJECTION,
            test -> test.getEvent("publish 3").setOutcome(Outcome.ALREADY_EXISTS)),
        new Defect(
            "lost instance",
            Promise.CREATION_DURABLE,
            test -> test.events.keySet().retainAll(Set.of("create"))),
        new Defect(
            "second instance",
            Promise.CREATION_ONCE,
            test -> test.repeatEvent("deliver OPEN", 200).setInstanceKey(78).setKey(20)),
        new Defect(
            "other result",
            Promise.IDEMPOTENCY,
            test -> test.repeatEvent("create", 500).setInstanceKey(78)),
        new Defect(
            "rejected repeat",
            Promise.IDEMPOTENCY,
            test -> test.repeatEvent("write", 6000).setOutcome(Outcome.NOT_FOUND)),
        new Defect(
            "lost variables",
            Promise.VARIABLES_DURABLE,
            test -> test.getFinalState().setRegister(0)));
  }

  static List<Defect> listJobAndReadDefects() {
    return List.of(
        new Defect(
            "lost completion",
            Promise.COMPLETION_DURABLE,
            test -> test.getFinalState().clearCompletions().addCompletions(2)),
        new Defect(
            "two acknowledgements",
            Promise.COMPLETION_ONCE,
            test -> test.repeatEvent("complete OPEN", 300).setToken(9)),
        new Defect(
            "doubled completion",
            Promise.COMPLETION_ONCE,
            test -> test.getFinalState().addCompletions(4)),
        new Defect(
            "false NOT_FOUND",
            Promise.TRUE_REJECTION,
            test ->
                test.repeatEvent("complete OPEN", 50).setToken(9).setOutcome(Outcome.NOT_FOUND)),
        new Defect(
            "second job",
            Promise.JOB_ONCE,
            test -> test.repeatEvent("deliver LOCAL", 2200).setKey(20)),
        new Defect(
            "missing job",
            Promise.JOB_ONCE,
            test -> test.getEvent("publish 6").setCreatesJob(true)),
        new Defect(
            "overlapping deadlines",
            Promise.JOB_LEASE,
            test ->
                test.repeatEvent("deliver OPEN", 101)
                    .setEndMicros(1_500_000)
                    .setDeadlineMillis(2099)),
        new Defect(
            "early lease",
            Promise.JOB_LEASE,
            test -> test.repeatEvent("deliver OPEN", 101).setDeadlineMillis(2100)),
        new Defect(
            "completed job",
            Promise.JOB_LEASE,
            test -> test.repeatEvent("deliver OPEN", 1500).setDeadlineMillis(2500)),
        new Defect(
            "uncommitted state",
            Promise.COMMITTED_STATE,
            test -> test.getEvent("read").getStateBuilder().addLocalMessages(7)),
        new Defect(
            "stale register",
            Promise.FRESH_READ,
            test -> test.getEvent("read").getStateBuilder().setRegister(0)),
        new Defect(
            "stale messages",
            Promise.FRESH_READ,
            test -> test.getEvent("read").getStateBuilder().clearLocalMessages()),
        new Defect(
            "read after the end",
            Promise.FRESH_READ,
            test -> test.repeatEvent("read", 6000).setState(test.getFinalState().build())),
        new Defect(
            "missing instance",
            Promise.TRUE_REJECTION,
            test -> test.repeatEvent("last read", 3500)),
        new Defect("no end", Promise.INSTANCE_ENDS, test -> test.events.remove("last read")));
  }

  static List<Defect> listTimerDefects() {
    return List.of(
        new Defect(
            "early timer",
            Promise.TIMER_NOT_EARLY,
            test -> test.getEvent("deliver CLOSE").setEndMicros(2_090_000)),
        new Defect(
            "completion after cancellation",
            Promise.CANCELLATION,
            test -> test.addEvent("cancel", Kind.CANCEL, 9, 2205)),
        new Defect(
            "polled lease after cancellation",
            Promise.CANCELLATION,
            test -> test.cancelTimerCase(2050)),
        new Defect(
            "streamed lease after cancellation",
            Promise.CANCELLATION,
            test -> {
              test.cancelTimerCase(2050);
              test.getEvent("deliver CLOSE").setStartMicros(0);
            }),
        new Defect(
            "read after cancellation",
            Promise.CANCELLATION,
            test -> {
              test.cancelTimerCase(2150);
              test.addEvent("read", Kind.READ, 0, 2160)
                  .setState(createState(List.of(), List.of(2), 0));
            }),
        new Defect("lost timer", Promise.TIMER_ONCE, test -> test.events.remove("deliver CLOSE")),
        new Defect(
            "doubled timer",
            Promise.TIMER_ONCE,
            test -> test.repeatEvent("deliver CLOSE", 2300).setKey(20)),
        new Defect(
            "incomplete result",
            Promise.RESULT,
            test -> test.getEvent("create").setState(createState(List.of(), List.of(2), 0))),
        new Defect(
            "foreign result",
            Promise.RESULT,
            test -> test.getEvent("create").getStateBuilder().setCreationToken(9)));
  }

  private void assertDetected(Defect defect) {
    assertThat(findViolations()).isEmpty();
    defect.change().accept(this);
    assertThat(findViolations()).contains(defect.promise());
  }

  @ParameterizedTest
  @MethodSource({"listMessageDefects", "listJobAndReadDefects"})
  void reportsLedgerDefect(Defect defect) {
    addLedger();
    assertDetected(defect);
  }

  @ParameterizedTest
  @MethodSource("listTimerDefects")
  void reportsTimerDefect(Defect defect) {
    addTimer();
    assertDetected(defect);
  }

  @Test
  void acceptsUnknownMessageThatIsLateOrAbsent() {
    addLedger();
    getEvent("publish 6").setOutcome(Outcome.UNKNOWN);
    setFinalMessages(3, 7, 6);
    assertThat(findViolations()).isEmpty();
    setFinalMessages(3, 7);
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void acceptsRejectedRetryOfUnknownAttempt() {
    addLedger();
    getEvent("publish 3").setOutcome(Outcome.UNKNOWN);
    repeatEvent("publish 3", 2050).setToken(9).setOutcome(Outcome.ALREADY_EXISTS);
    getEvent("complete OPEN").setOutcome(Outcome.UNKNOWN);
    repeatEvent("complete OPEN", 300).setToken(10).setOutcome(Outcome.NOT_FOUND);
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void acceptsLeaseThatBeganBeforeItsPoll() {
    addLedger();
    getEvent("deliver OPEN").setDeadlineMillis(1010);
    getEvent("complete OPEN").setEndMicros(1_900_000);
    repeatEvent("deliver OPEN", 1010).setDeadlineMillis(2010);
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void acceptsLeaseBeforeCancellationThatReachesLaterPoll() {
    addTimer();
    cancelTimerCase(2150);
    getEvent("deliver CLOSE").setDeadlineMillis(2140 + JOB_TIMEOUT_MILLIS);
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void acceptsOneEarlyLeasePerFailure() {
    addLedger();
    addEvent("fail", Kind.FAIL, 9, 101).setKey(2);
    repeatEvent("deliver OPEN", 102).setDeadlineMillis(1102);
    assertThat(findViolations()).isEmpty();
    repeatEvent("deliver OPEN", 103).setDeadlineMillis(1103);
    assertThat(findViolations()).containsExactly(Promise.JOB_LEASE);
  }
}
