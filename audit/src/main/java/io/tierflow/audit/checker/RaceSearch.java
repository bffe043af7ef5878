package io.tierflow.audit.checker;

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
  private record Position(BitSet appliedCalls, RaceState state, long micros) {}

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
    visitPosition(new Position(new BitSet(), RaceState.INITIAL, 0));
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
        // A step's timers count from its commit, which can precede the time at which it is visible.
        long commitMicros = Math.max(position.state().enteredMicros(), call.startMicros());
        if (visitStates(
            appliedCalls, position.state().applyCall(call.event(), commitMicros), micros)) {
          return true;
        }
      }
    }
    long dueMicros = position.state().enteredMicros() + timerMicros;
    return position.state().hasTimer()
        && dueMicros <= latestMicros
        && visitStates(
            position.appliedCalls(),
            position.state().endStage(RaceState.TIMER_TOKEN, dueMicros),
            Math.max(position.micros(), dueMicros));
  }

  private boolean visitStates(BitSet appliedCalls, List<RaceState> states, long micros) {
    return states.stream()
        .anyMatch(state -> visitPosition(new Position(appliedCalls, state, micros)));
  }
}
