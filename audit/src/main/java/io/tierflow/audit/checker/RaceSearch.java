package io.tierflow.audit.checker;

import io.tierflow.audit.history.Event;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Searches for a linearization of a race case: one order of its calls and timers that respects real
 * time, and in which {@link RaceState} gives all recorded answers. Each step is placed at its
 * earliest possible time, because a timer may be late but never early.
 */
final class RaceSearch {
  /**
   * @param micros the earliest time of the last call or timer in the order
   * @param inputMicros the same for the last one that the instance itself has served. Its next step
   *     cannot commit earlier, but may commit before a call that only a key's slot has answered,
   *     because a step is visible only once those slots have registered its waits
   */
  private record Position(BitSet appliedCalls, RaceState state, long micros, long inputMicros) {}

  private final List<RaceCall> calls;
  private final List<Integer> finalTokens;
  private final long timerMicros;
  private final Set<Position> visitedPositions = new HashSet<>();
  private int explainedCount;

  /**
   * @param finalTokens the most tokens that a read or job showed. Every state must have a prefix of
   *     them
   * @param timerMicros the shortest time after which a timer may fire
   */
  RaceSearch(List<RaceCall> calls, List<Integer> finalTokens, long timerMicros) {
    this.calls = calls.stream().sorted(Comparator.comparingLong(RaceCall::endMicros)).toList();
    this.finalTokens = finalTokens;
    this.timerMicros = timerMicros;
  }

  /** Returns the calls with an answer, in the order of their answers. */
  List<RaceCall> getAnsweredCalls() {
    return calls.stream().filter(RaceCall::isAnswered).toList();
  }

  /** Returns the length of the longest prefix of the answered calls that some order explains. */
  int countExplainedCalls() {
    visitPosition(new Position(new BitSet(), RaceState.INITIAL, 0, 0));
    return explainedCount;
  }

  /** Returns whether all answered calls can be applied from here. */
  private boolean visitPosition(Position position) {
    List<Integer> tokens = position.state().tokens();
    if (tokens.size() > finalTokens.size()
        || !finalTokens.subList(0, tokens.size()).equals(tokens)
        || !visitedPositions.add(position)) {
      return false;
    }
    int firstIndex = position.appliedCalls().nextClearBit(0);
    explainedCount = Math.max(explainedCount, firstIndex);
    if (firstIndex == calls.size() || !calls.get(firstIndex).isAnswered()) {
      explainedCount = getAnsweredCalls().size();
      return true;
    }
    long latestMicros = calls.get(firstIndex).endMicros();
    for (int index = firstIndex; index < calls.size(); index++) {
      RaceCall call = calls.get(index);
      long micros = Math.max(position.micros(), call.startMicros());
      if (!position.appliedCalls().get(index) && micros <= latestMicros) {
        BitSet appliedCalls = (BitSet) position.appliedCalls().clone();
        appliedCalls.set(index);
        if (visitCall(position, appliedCalls, call, micros)) {
          return true;
        }
      }
    }
    long dueMicros = position.state().enteredMicros() + timerMicros;
    if (!position.state().hasTimer() || dueMicros > latestMicros) {
      return false;
    }
    long micros = Math.max(position.micros(), dueMicros);
    return position
        .state()
        .endStage(RaceState.TIMER_TOKEN, Math.max(position.inputMicros(), dueMicros))
        .stream()
        .anyMatch(
            state -> visitPosition(new Position(position.appliedCalls(), state, micros, micros)));
  }

  private boolean visitCall(Position position, BitSet appliedCalls, RaceCall call, long micros) {
    RaceState previous = position.state();
    long commitMicros = Math.max(position.inputMicros(), call.startMicros());
    for (RaceState state : previous.applyCall(call, commitMicros)) {
      boolean isInput =
          isAnsweredByInstance(call.event())
              || state.instanceKey() != previous.instanceKey()
              || state.tokens().size() != previous.tokens().size();
      if (visitPosition(
          new Position(appliedCalls, state, micros, isInput ? micros : position.inputMicros()))) {
        return true;
      }
    }
    return false;
  }

  /** A search asks the instance to confirm a hit, unless that is for the main key. */
  private static boolean isAnsweredByInstance(Event call) {
    return switch (call.getKind()) {
      case READ, DELIVERY, SEARCH_USER_TASKS -> true;
      case SEARCH_INSTANCES -> call.getKey() != 0 && !call.getIsMainKey();
      default -> false;
    };
  }
}
