package io.tierflow.simulation.workload;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls on one correlation key whose messages start instances, and a check that they are
 * linearizable against an engine with one slot and no work budget. That engine ends an instance,
 * starts its successor and applies the buffered messages atomically.
 */
final class SuccessionHistory {
  /** What a client asked for, and what the answer showed. */
  sealed interface Action {}

  /** A start message. {@code isBuffered} selects a TTL beyond the run's end instead of 0. */
  record Start(int label, boolean isBuffered) implements Action {}

  /** A message that ends an instance. */
  record Finish(boolean isBuffered) implements Action {}

  record Search(List<Long> instanceKeys) implements Action {}

  /** {@code label} is that of the instance's start message, or 0 if the instance has ended. */
  record Query(long instanceKey, int label) implements Action {}

  private record Call(Action action, long startNanos, long endNanos) {}

  /**
   * @param label that of the running instance, or 0 without one
   * @param lastKey the highest instance key that a call has shown
   * @param isKeyKnown whether that is the key of the running instance
   */
  private record State(
      List<Integer> bufferedLabels,
      int bufferedFinishCount,
      int label,
      long lastKey,
      boolean isKeyKnown) {

    /** Ends the running instance, if any, and applies the buffered messages. */
    State startNext(List<Integer> labels, int finishCount) {
      int finishedCount = Math.min(labels.size(), finishCount);
      return finishedCount == labels.size()
          ? new State(List.of(), finishCount - finishedCount, 0, lastKey, false)
          : new State(
              labels.subList(finishedCount + 1, labels.size()),
              0,
              labels.get(finishedCount),
              lastKey,
              false);
    }

    State withBuffers(List<Integer> labels, int finishCount) {
      return new State(labels, finishCount, label, lastKey, isKeyKnown);
    }

    /** Returns null unless the running instance can have {@code key}. Keys increase. */
    @Nullable State withKey(long key) {
      return label != 0 && (isKeyKnown ? key == lastKey : key > lastKey)
          ? new State(bufferedLabels, bufferedFinishCount, label, key, true)
          : null;
    }
  }

  private record Position(long appliedCalls, State state) {}

  private final boolean isEndedByStartMessage;
  private final List<Call> calls = new ArrayList<>();

  SuccessionHistory(boolean isEndedByStartMessage) {
    this.isEndedByStartMessage = isEndedByStartMessage;
  }

  void addCall(Action action, long startNanos, long endNanos) {
    if (calls.size() == Long.SIZE - 1) {
      throw new IllegalStateException("A history holds at most " + calls.size() + " calls");
    }
    calls.add(new Call(action, startNanos, endNanos));
  }

  boolean isLinearizable() {
    return findOrder(new Position(0, new State(List.of(), 0, 0, 0, false)), new HashSet<>());
  }

  @Override
  public String toString() {
    return calls.stream()
        .map(call ->
            "%n  %d..%d us: %s"
                .formatted(call.startNanos() / 1_000, call.endNanos() / 1_000, call.action()))
        .collect(Collectors.joining());
  }

  private boolean findOrder(Position position, Set<Position> visited) {
    long remainingCalls = ~position.appliedCalls() & ((1L << calls.size()) - 1);
    if (remainingCalls == 0 || !visited.add(position)) {
      return remainingCalls == 0;
    }
    // The calls are in the order of their answers.
    long firstEndNanos = calls.get(Long.numberOfTrailingZeros(remainingCalls)).endNanos();
    for (long rest = remainingCalls; rest != 0; rest &= rest - 1) {
      Call call = calls.get(Long.numberOfTrailingZeros(rest));
      State next =
          call.startNanos() <= firstEndNanos ? applyAction(position.state(), call.action()) : null;
      long appliedCalls = position.appliedCalls() | Long.lowestOneBit(rest);
      if (next != null && findOrder(new Position(appliedCalls, next), visited)) {
        return true;
      }
    }
    return false;
  }

  /** Returns null if the action's answer is impossible in {@code state}. */
  private @Nullable State applyAction(State state, Action action) {
    List<Integer> labels = state.bufferedLabels();
    int finishCount = state.bufferedFinishCount();
    boolean isRunning = state.label() != 0;
    return switch (action) {
      case Start start when !isRunning -> state.startNext(List.of(start.label()), finishCount);
      case Start _ when isEndedByStartMessage -> state.startNext(labels, finishCount);
      case Start start when start.isBuffered() ->
          state.withBuffers(Stream.concat(labels.stream(), Stream.of(start.label())).toList(), 0);
      case Start _ -> state;
      case Finish _ when isRunning -> state.startNext(labels, finishCount);
      case Finish finish -> state.withBuffers(labels, finishCount + (finish.isBuffered() ? 1 : 0));
      case Search(List<Long> keys) when keys.isEmpty() -> isRunning ? null : state;
      case Search(List<Long> keys) -> keys.size() == 1 ? state.withKey(keys.getFirst()) : null;
      case Query query when query.label() == 0 ->
          state.isKeyKnown() && state.lastKey() == query.instanceKey() ? null : state;
      case Query query ->
          query.label() == state.label() ? state.withKey(query.instanceKey()) : null;
    };
  }
}
