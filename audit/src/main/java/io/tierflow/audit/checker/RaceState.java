package io.tierflow.audit.checker;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The specification of race.bpmn: what an engine with one slot does. All methods that return a list
 * return every possible next state, and none if the answer is impossible in this state.
 *
 * @param instanceKey 0 before the creation
 * @param tokens what ended each stage so far
 * @param taskKey the key of the current job or user task, or 0 until a call has shown it
 * @param enteredMicros the earliest time at which the current stage can have begun
 */
record RaceState(
    long instanceKey,
    List<Integer> tokens,
    List<RaceCall> bufferedMessages,
    long taskKey,
    long enteredMicros) {
  static final RaceState INITIAL = new RaceState(0, List.of(), List.of(), 0, 0);
  static final int TIMER_TOKEN = 0;
  private static final List<Step> STAGES =
      List.of(Step.RACE_JOB, Step.RACE_USER_TASK, Step.RACE_GATEWAY);

  List<RaceState> applyCall(RaceCall raceCall, long micros) {
    Event call = raceCall.event();
    boolean isNotFound = call.getOutcome() == Outcome.NOT_FOUND;
    boolean isWaiting = isWaitingFor(call.getStep());
    return switch (call.getKind()) {
      case CREATE_RACE ->
          new RaceState(call.getInstanceKey(), tokens, bufferedMessages, 0, micros)
              .takeBufferedMessages(micros);
      case PUBLISH ->
          new RaceState(
                  instanceKey,
                  tokens,
                  appendItem(bufferedMessages, raceCall),
                  taskKey,
                  enteredMicros)
              .takeBufferedMessages(micros);
      case PUBLISH_UNBUFFERED -> isWaiting ? endStage(call.getToken(), micros) : List.of(this);
      case BROADCAST -> applyCommand(call, getStage() == Step.RACE_USER_TASK, micros);
      case CORRELATE ->
          applyCommand(call, isWaiting, micros).stream()
              .filter(_ -> call.getOutcome() != Outcome.OK || call.getKey() == instanceKey)
              .toList();
      case COMPLETE, COMPLETE_USER_TASK -> applyCommand(call, call.getKey() == taskKey, micros);
      case SEARCH_INSTANCES ->
          keepIf(
              !isNotFound && call.getKey() == (isWaiting || call.getIsMainKey() ? instanceKey : 0));
      case SEARCH_USER_TASKS ->
          call.getKey() == 0
              ? keepIf(!isNotFound && getStage() != Step.RACE_USER_TASK)
              : showTask(Step.RACE_USER_TASK, call.getKey());
      case DELIVERY -> hasTokensOf(call) ? showTask(Step.RACE_JOB, call.getKey()) : List.of();
      case READ -> keepIf(!isNotFound && hasTokensOf(call) && call.getStep() == getStage());
      default ->
          throw new IllegalArgumentException("A race case has no call of kind " + call.getKind());
    };
  }

  boolean hasTimer() {
    return getStage() == Step.RACE_JOB || getStage() == Step.RACE_USER_TASK;
  }

  List<RaceState> endStage(int token, long micros) {
    return new RaceState(instanceKey, appendItem(tokens, token), bufferedMessages, 0, micros)
        .takeBufferedMessages(micros);
  }

  private Step getStage() {
    return instanceKey == 0 ? Step.NO_STEP : STAGES.get(tokens.size() % STAGES.size());
  }

  private boolean isWaitingFor(Step key) {
    return getStage() == Step.RACE_GATEWAY
        || (getStage() == Step.RACE_JOB && key == Step.FIRST_KEY)
        || (getStage() == Step.RACE_USER_TASK && key == Step.SECOND_KEY);
  }

  /** A wait takes the oldest message of its key. The gateway may take that of either key. */
  private List<RaceState> takeBufferedMessages(long micros) {
    List<RaceCall> candidates =
        Stream.of(Step.FIRST_KEY, Step.SECOND_KEY)
            .filter(this::isWaitingFor)
            .flatMap(key ->
                bufferedMessages.stream()
                    .filter(message -> message.event().getStep() == key)
                    .limit(1))
            .toList();
    if (candidates.isEmpty()) {
      return List.of(this);
    }
    return candidates.stream()
        .flatMap(message -> {
          int token = message.event().getToken();
          List<RaceCall> remaining =
              bufferedMessages.stream().filter(other -> other.event().getToken() != token).toList();
          // A message can be buffered after the commit of the step that takes it.
          return new RaceState(instanceKey, tokens, remaining, 0, micros)
              .endStage(token, Math.max(micros, message.startMicros())).stream();
        })
        .toList();
  }

  private List<RaceState> applyCommand(Event call, boolean isApplicable, long micros) {
    if (call.getOutcome() == Outcome.NOT_FOUND) {
      return keepIf(!isApplicable);
    }
    return isApplicable ? endStage(call.getToken(), micros) : List.of();
  }

  private List<RaceState> showTask(Step stage, long key) {
    return getStage() == stage && key > 0 && (taskKey == 0 || taskKey == key)
        ? List.of(new RaceState(instanceKey, tokens, bufferedMessages, key, enteredMicros))
        : List.of();
  }

  private boolean hasTokensOf(Event observation) {
    return observation.getInstanceKey() == instanceKey
        && observation.getState().getCompletionsList().equals(tokens);
  }

  private List<RaceState> keepIf(boolean isPossible) {
    return isPossible ? List.of(this) : List.of();
  }

  private static <T> List<T> appendItem(List<T> items, T item) {
    List<T> result = new ArrayList<>(items);
    result.add(item);
    return result;
  }
}
