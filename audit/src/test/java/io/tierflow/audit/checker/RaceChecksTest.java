package io.tierflow.audit.checker;

import static io.tierflow.audit.history.Step.FIRST_KEY;
import static io.tierflow.audit.history.Step.SECOND_KEY;
import static io.tierflow.audit.history.Step.SIMILAR_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.State;
import io.tierflow.audit.history.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Plants histories of race.bpmn. Each call takes 10 ms, and follows the previous one. */
class RaceChecksTest {
  private static final long INSTANCE_KEY = 77;
  private static final long JOB_KEY = 500;
  private static final long USER_TASK_KEY = 600;
  private static final int TIMER_MILLIS = 1000;
  private static final int TIMER = 0;

  private final List<Event.Builder> events = new ArrayList<>();
  private long nowMicros;

  private Event.Builder addCall(Kind kind, int token) {
    Event.Builder call =
        Event.newBuilder().setKind(kind).setToken(token).setStartMicros(nowMicros + 1);
    nowMicros += 10_000;
    events.add(call.setEndMicros(nowMicros));
    return call;
  }

  private void addCreation() {
    addCall(Kind.CREATE_RACE, 1).setInstanceKey(INSTANCE_KEY).setTimerMillis(TIMER_MILLIS);
  }

  private Event.Builder addObservation(Kind kind, Integer... tokens) {
    Step stage =
        List.of(Step.RACE_JOB, Step.RACE_USER_TASK, Step.RACE_GATEWAY).get(tokens.length % 3);
    return addCall(kind, 0)
        .setInstanceKey(INSTANCE_KEY)
        .setStep(stage)
        .setState(State.newBuilder().addAllCompletions(List.of(tokens)));
  }

  private void addCreationAndJob() {
    addCreation();
    addObservation(Kind.DELIVERY).setKey(JOB_KEY);
  }

  /** Adds the last read and the cancellation, and returns the promises that are violated. */
  private List<Promise> findViolations(Integer... finalTokens) {
    int eventCount = events.size();
    addObservation(Kind.READ, finalTokens);
    addCall(Kind.CANCEL, 99);
    List<Promise> violations = checkEvents();
    events.subList(eventCount, events.size()).clear();
    return violations;
  }

  private List<Promise> checkEvents() {
    Report report = Report.createEmpty();
    HistoryChecker.checkCase(
        events.stream().map(Event.Builder::build).toList(), report, 10_000, 10);
    return Stream.of(Promise.values())
        .filter(promise -> report.getTally(promise).violationCount > 0)
        .toList();
  }

  @Test
  void acceptsEveryTypeOfCallInOneLoop() {
    addCreationAndJob();
    addCall(Kind.SEARCH_INSTANCES, 2).setStep(FIRST_KEY).setKey(INSTANCE_KEY);
    addCall(Kind.CORRELATE, 3).setStep(SECOND_KEY).setOutcome(Outcome.NOT_FOUND);
    addCall(Kind.PUBLISH_UNBUFFERED, 4).setStep(SECOND_KEY);
    addCall(Kind.COMPLETE, 5).setKey(JOB_KEY);
    addCall(Kind.SEARCH_USER_TASKS, 6).setKey(USER_TASK_KEY);
    addCall(Kind.PUBLISH, 7).setStep(FIRST_KEY);
    addCall(Kind.COMPLETE_USER_TASK, 8).setKey(USER_TASK_KEY);
    addCall(Kind.CORRELATE, 9).setStep(FIRST_KEY).setKey(INSTANCE_KEY);
    assertThat(findViolations(5, 8, 7, 9)).isEmpty();
  }

  @Test
  void reportsLostMessageWithTtlZero() {
    addCreation();
    addCall(Kind.PUBLISH_UNBUFFERED, 2).setStep(FIRST_KEY);
    assertThat(findViolations()).containsExactly(Promise.UNBUFFERED_MESSAGE);
    assertThat(findViolations(2)).isEmpty();
  }

  @Test
  void reportsMessageWithTtlZeroThatReachesALaterWait() {
    addCall(Kind.PUBLISH_UNBUFFERED, 2).setStep(FIRST_KEY);
    addCreation();
    assertThat(findViolations(2)).containsExactly(Promise.STEP_ORDER);
  }

  @Test
  void reportsCompletionThatOvertakesAMessageUnlessTheyOverlap() {
    addCreationAndJob();
    Event.Builder publication = addCall(Kind.PUBLISH, 2).setStep(FIRST_KEY);
    Event.Builder completion = addCall(Kind.COMPLETE, 3).setKey(JOB_KEY);
    assertThat(findViolations(3)).containsExactly(Promise.MESSAGE_NOT_OVERTAKEN);
    completion.setStartMicros(publication.getEndMicros() - 1);
    assertThat(findViolations(3)).isEmpty();
  }

  @Test
  void treatsADuplicateMessageIdAsAnAcknowledgement() {
    addCreationAndJob();
    addCall(Kind.PUBLISH, 2).setStep(FIRST_KEY).setOutcome(Outcome.UNKNOWN);
    addCall(Kind.PUBLISH, 2).setStep(FIRST_KEY).setOutcome(Outcome.ALREADY_EXISTS);
    addCall(Kind.COMPLETE, 3).setKey(JOB_KEY);
    assertThat(findViolations(3)).containsExactly(Promise.MESSAGE_NOT_OVERTAKEN);
  }

  @Test
  void reportsTimerThatOvertakesAMessageAcknowledgedBeforeItWasDue() {
    addCreation();
    Event.Builder publication = addCall(Kind.PUBLISH, 2).setStep(FIRST_KEY);
    nowMicros += 2000L * TIMER_MILLIS;
    assertThat(findViolations(TIMER)).containsExactly(Promise.MESSAGE_NOT_OVERTAKEN);
    publication.setEndMicros(1000L * TIMER_MILLIS);
    assertThat(findViolations(TIMER)).isEmpty();
  }

  @Test
  void reportsEarlyTimer() {
    addCreation();
    assertThat(findViolations(TIMER)).containsExactly(Promise.STEP_ORDER);
  }

  @Test
  void reportsRejectedCorrelationForAWaitingInstance() {
    addCreation();
    addCall(Kind.CORRELATE, 2).setStep(FIRST_KEY).setOutcome(Outcome.NOT_FOUND);
    assertThat(findViolations()).containsExactly(Promise.CORRELATION);
  }

  @Test
  void reportsTwoRejectionsAroundATimerThatSwitchesTheKey() {
    addCreation();
    nowMicros += 1000L * TIMER_MILLIS;
    addCall(Kind.CORRELATE, 2).setStep(FIRST_KEY).setOutcome(Outcome.NOT_FOUND);
    assertThat(findViolations(TIMER)).isEmpty();
    addCall(Kind.CORRELATE, 3).setStep(SECOND_KEY).setOutcome(Outcome.NOT_FOUND);
    assertThat(findViolations(TIMER)).containsExactly(Promise.CORRELATION);
  }

  @Test
  void reportsSearchThatMissesAWaitOrShowsAnEndedOne() {
    addCreationAndJob();
    Event.Builder search = addCall(Kind.SEARCH_INSTANCES, 2).setStep(FIRST_KEY);
    assertThat(findViolations()).containsExactly(Promise.FRESH_SEARCH);
    search.setKey(INSTANCE_KEY);
    addCall(Kind.COMPLETE, 3).setKey(JOB_KEY);
    addCall(Kind.SEARCH_INSTANCES, 4).setStep(FIRST_KEY).setKey(INSTANCE_KEY);
    assertThat(findViolations(3)).containsExactly(Promise.FRESH_SEARCH);
  }

  @Test
  void requiresTheMainKeyToFindTheInstanceWithoutAWait() {
    addCreation();
    Event.Builder search = addCall(Kind.SEARCH_INSTANCES, 2).setStep(SECOND_KEY).setIsMainKey(true);
    assertThat(findViolations()).containsExactly(Promise.FRESH_SEARCH);
    search.setKey(INSTANCE_KEY);
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void reportsStartBySignalThatIsAcknowledgedBeforeItsInstanceWaits() {
    addCall(Kind.CREATE_RACE, 1).setTimerMillis(TIMER_MILLIS);
    addCall(Kind.PUBLISH_UNBUFFERED, 2).setStep(FIRST_KEY);
    assertThat(findViolations(2)).isEmpty();
    assertThat(findViolations()).containsExactly(Promise.UNBUFFERED_MESSAGE);
  }

  @Test
  void reportsSignalThatTakesEffectAfterItsAcknowledgement() {
    addCreationAndJob();
    addCall(Kind.COMPLETE, 2).setKey(JOB_KEY);
    addCall(Kind.BROADCAST, 3);
    assertThat(findViolations(2, 3)).isEmpty();
    addObservation(Kind.READ, 2);
    assertThat(findViolations(2, 3)).containsExactly(Promise.STEP_ORDER);
  }

  @Test
  void reportsSearchThatFindsACancelledInstance() {
    addCreation();
    addObservation(Kind.READ);
    addCall(Kind.CANCEL, 2);
    Event.Builder search = addCall(Kind.SEARCH_INSTANCES, 3).setStep(FIRST_KEY);
    assertThat(checkEvents()).isEmpty();
    search.setKey(INSTANCE_KEY);
    assertThat(checkEvents()).containsExactly(Promise.FRESH_SEARCH);
  }

  @Test
  void countsATimerFromTheSendingOfTheCallThatStartedIt() {
    addCreation();
    Event.Builder publication = addCall(Kind.PUBLISH, 2).setStep(FIRST_KEY);
    nowMicros += 1000L * TIMER_MILLIS;
    addCall(Kind.SEARCH_INSTANCES, 3).setStep(SECOND_KEY);
    publication.setEndMicros(nowMicros);
    assertThat(findViolations(2, TIMER)).isEmpty();
    publication.setStartMicros(nowMicros - 500L * TIMER_MILLIS);
    assertThat(findViolations(2, TIMER)).containsExactly(Promise.STEP_ORDER);
  }

  @Test
  void countsATimerFromTheLastReadOfThePreviousStage() {
    addCreation();
    Event.Builder publication = addCall(Kind.PUBLISH, 2).setStep(FIRST_KEY);
    nowMicros += 1000L * TIMER_MILLIS;
    addObservation(Kind.READ);
    publication.setEndMicros(nowMicros);
    assertThat(findViolations(2, TIMER)).containsExactly(Promise.STEP_ORDER);
    nowMicros += 1000L * TIMER_MILLIS;
    assertThat(findViolations(2, TIMER)).isEmpty();
  }

  @Test
  void countsATimerFromTheLastReadBeforeALateTimer() {
    addCreation();
    nowMicros += 3000L * TIMER_MILLIS;
    addObservation(Kind.READ);
    assertThat(findViolations(TIMER)).isEmpty();
    assertThat(findViolations(TIMER, TIMER)).containsExactly(Promise.STEP_ORDER);
  }

  @Test
  void countsATimerFromTheSendingOfTheBufferedMessageThatStartedIt() {
    Event.Builder creation =
        addCall(Kind.CREATE_RACE, 1).setInstanceKey(INSTANCE_KEY).setTimerMillis(TIMER_MILLIS);
    nowMicros += 1000L * TIMER_MILLIS;
    addCall(Kind.PUBLISH, 2).setStep(FIRST_KEY);
    creation.setEndMicros(nowMicros);
    assertThat(findViolations(2, TIMER)).containsExactly(Promise.STEP_ORDER);
  }

  @Test
  void acceptsJobThatIsAheadOfTheLastReadOnlyIfTheyOverlap() {
    addCreation();
    IntStream.range(2, 5)
        .forEach(token ->
            addCall(Kind.PUBLISH_UNBUFFERED, token)
                .setStep(token == 3 ? SECOND_KEY : FIRST_KEY)
                .setOutcome(Outcome.UNKNOWN));
    Event.Builder job = addObservation(Kind.DELIVERY, 2, 3, 4).setKey(JOB_KEY);
    assertThat(findViolations(2)).isNotEmpty();
    job.setEndMicros(nowMicros + 5000);
    assertThat(findViolations(2)).isEmpty();
  }

  @Test
  void reportsEmptyPageForAnOpenUserTask() {
    addCreationAndJob();
    addCall(Kind.COMPLETE, 2).setKey(JOB_KEY);
    addCall(Kind.SEARCH_USER_TASKS, 3);
    assertThat(findViolations(2)).containsExactly(Promise.FRESH_SEARCH);
  }

  @Test
  void reportsJobOfAStageThatABufferedMessageEndedAtOnce() {
    addCall(Kind.PUBLISH, 2).setStep(FIRST_KEY);
    addCreationAndJob();
    assertThat(findViolations(2)).containsExactly(Promise.STEP_ORDER);
  }

  @Test
  void acceptsEitherKeyAtTheGatewayButOnlyItsOldestMessage() {
    addCall(Kind.PUBLISH, 2).setStep(FIRST_KEY);
    addCall(Kind.PUBLISH, 3).setStep(FIRST_KEY);
    addCall(Kind.PUBLISH, 4).setStep(SECOND_KEY);
    addCall(Kind.PUBLISH, 5).setStep(SECOND_KEY);
    addCreation();
    assertThat(findViolations(2, 4, 3)).isEmpty();
    assertThat(findViolations(2, 4, 5, 3)).isEmpty();
    assertThat(findViolations(3, 4, 2)).isNotEmpty();
  }

  @Test
  void acceptsAnUnknownOutcomeEitherWayButNotAnAppliedRefusal() {
    addCreation();
    Event.Builder publication =
        addCall(Kind.PUBLISH_UNBUFFERED, 2).setStep(FIRST_KEY).setOutcome(Outcome.UNKNOWN);
    addObservation(Kind.READ);
    assertThat(findViolations()).isEmpty();
    assertThat(findViolations(2)).isEmpty();
    publication.setOutcome(Outcome.REFUSED);
    assertThat(findViolations(2)).containsExactly(Promise.STEP_ORDER);
  }

  @Test
  void reportsRepeatThatIsAppliedTwice() {
    addCreationAndJob();
    addCall(Kind.COMPLETE, 2).setKey(JOB_KEY);
    addCall(Kind.PUBLISH, 3).setStep(SECOND_KEY).setOutcome(Outcome.UNKNOWN);
    addCall(Kind.PUBLISH, 3).setStep(SECOND_KEY);
    assertThat(findViolations(2, 3, 3)).containsExactly(Promise.STEP_ORDER);
  }

  @Test
  void reportsMatchOfASimilarKey() {
    addCreation();
    addCall(Kind.PUBLISH, 2).setStep(SIMILAR_KEY);
    Event.Builder search = addCall(Kind.SEARCH_INSTANCES, 3).setStep(SIMILAR_KEY);
    assertThat(findViolations()).isEmpty();
    assertThat(findViolations(2)).contains(Promise.KEY_IDENTITY);
    search.setKey(INSTANCE_KEY);
    assertThat(findViolations()).containsExactly(Promise.KEY_IDENTITY);
  }

  @Test
  void reportsAcknowledgedInstanceThatDoesNotExist() {
    addCreation();
    addCall(Kind.READ, 0).setOutcome(Outcome.NOT_FOUND);
    assertThat(checkEvents()).containsExactly(Promise.INSTANCE_ENDS);
  }
}
