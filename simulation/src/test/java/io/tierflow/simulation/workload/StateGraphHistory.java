package io.tierflow.simulation.workload;

import io.tierflow.simulation.workload.RandomStateGraph.Edge;
import io.tierflow.simulation.workload.RandomStateGraph.State;
import io.tierflow.simulation.workload.RandomStateGraph.StateKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The calls on one instance of a {@link RandomStateGraph}, and a check that they are linearizable
 * against an engine with one slot. That engine runs a step, opens its waits and applies the
 * buffered messages atomically. Timers and workers may act at any time.
 *
 * <p>The instance's final trace fixes each transition, so the search only orders the calls.
 */
final class StateGraphHistory {
  private static final long UNFINISHED = Long.MAX_VALUE;
  private static final int NOT_STARTED = -1;
  private static final int IMPOSSIBLE = -2;

  /** What a client asked for, and what the answer showed. */
  sealed interface Action {}

  record Start() implements Action {}

  /** {@code isBuffered} selects a TTL beyond the run's end instead of 0. */
  record Publish(int channel, boolean isBuffered) implements Action {}

  record Correlate(int channel, boolean isFound) implements Action {}

  /** Completes the user task that was active when the trace had {@code traceLength} labels. */
  record Complete(int traceLength, boolean isFound) implements Action {}

  /** A query or a job showed this trace. */
  record Observe(List<Integer> trace) implements Action {}

  record SearchByKey(int keyIndex, boolean isFound) implements Action {}

  record ListUserTasks(boolean isFound) implements Action {}

  /** A call with an unknown outcome has no end, and takes effect at most once. */
  private record Call(int label, Action action, long startNanos, long endNanos) {}

  private record SearchState(long appliedCalls, int traceLength) {}

  private final RandomStateGraph graph;
  private final List<Call> calls = new ArrayList<>();

  StateGraphHistory(RandomStateGraph graph) {
    this.graph = graph;
  }

  /** {@code label} is what the call appends to the trace, or 0. */
  void addCall(int label, Action action, long startNanos, long endNanos) {
    if (calls.size() == Long.SIZE) {
      throw new IllegalStateException("A history holds at most " + Long.SIZE + " calls");
    }
    calls.add(new Call(label, action, startNanos, endNanos));
  }

  void addUnknownCall(int label, Action action, long startNanos) {
    addCall(label, action, startNanos, UNFINISHED);
  }

  /** {@code finalTrace} must come from a query that began after all other calls had ended. */
  boolean isLinearizable(List<Integer> finalTrace) {
    Search search = new Search(finalTrace);
    return search.followTrace() && search.findOrder(new SearchState(0, NOT_STARTED));
  }

  @Override
  public String toString() {
    return calls.stream()
        .map(call ->
            "%n  %d..%s us: %d %s"
                .formatted(
                    call.startNanos() / 1_000,
                    call.endNanos() == UNFINISHED ? "" : call.endNanos() / 1_000,
                    call.label(),
                    call.action()))
        .collect(Collectors.joining("", graph.toString(), ""));
  }

  private final class Search {
    private final List<Integer> trace;

    /** The state after each prefix of the trace. */
    private final List<State> states = new ArrayList<>();

    private final Set<SearchState> visited = new HashSet<>();

    Search(List<Integer> trace) {
      this.trace = trace;
    }

    /** Returns false if the trace is not a path of the graph. */
    boolean followTrace() {
      states.add(graph.states().getFirst());
      for (int label : trace) {
        Edge edge = states.getLast().findEdge(getTrigger(label));
        if (edge == null || (label > 0 && trace.indexOf(label) != trace.lastIndexOf(label))) {
          return false;
        }
        states.add(graph.states().get(edge.targetIndex()));
      }
      return true;
    }

    boolean findOrder(SearchState state) {
      if (state.traceLength() == IMPOSSIBLE || !visited.add(state)) {
        return false;
      }
      long applied = state.appliedCalls();
      int length = state.traceLength();
      long firstEndNanos = UNFINISHED;
      for (int index = 0; index < calls.size(); index++) {
        if (!contains(applied, index)) {
          firstEndNanos = Math.min(firstEndNanos, calls.get(index).endNanos());
        }
      }
      if (firstEndNanos == UNFINISHED && length == trace.size()) {
        return true;
      }
      for (int index = 0; index < calls.size(); index++) {
        Call call = calls.get(index);
        long next = applied | 1L << index;
        if (next != applied
            && call.startNanos() <= firstEndNanos
            && findOrder(new SearchState(next, applyCall(call, next, length)))) {
          return true;
        }
      }
      return length != NOT_STARTED
          && length < trace.size()
          && trace.get(length) < 0
          && findOrder(new SearchState(applied, enterState(applied, length + 1)));
    }

    /** Returns the length of the trace after the call, or {@link #IMPOSSIBLE}. */
    private int applyCall(Call call, long applied, int length) {
      return switch (call.action()) {
        case Start _ -> enterState(applied, 0);
        case Publish publish ->
            isWaiting(length, publish.channel()) ? takeEdge(call, applied, length) : length;
        case Correlate correlate ->
            applyCommand(
                call, applied, length, isWaiting(length, correlate.channel()), correlate.isFound());
        case Complete complete ->
            applyCommand(
                call, applied, length, length == complete.traceLength(), complete.isFound());
        case Observe observe ->
            checkResult(length, length >= 0 && observe.trace().equals(trace.subList(0, length)));
        case SearchByKey search -> {
          int channel = 2 * search.keyIndex();
          boolean isWaiting = isWaiting(length, channel) || isWaiting(length, channel + 1);
          yield checkResult(length, search.isFound() == isWaiting);
        }
        case ListUserTasks list -> {
          boolean hasTask = length >= 0 && states.get(length).kind() == StateKind.USER_TASK;
          yield checkResult(length, list.isFound() == hasTask);
        }
      };
    }

    private int applyCommand(
        Call call, long applied, int length, boolean hasTarget, boolean isFound) {
      return hasTarget && isFound
          ? takeEdge(call, applied, length)
          : checkResult(length, hasTarget == isFound);
    }

    private int takeEdge(Call call, long applied, int length) {
      return length < trace.size() && trace.get(length) == call.label()
          ? enterState(applied, length + 1)
          : IMPOSSIBLE;
    }

    /** Applies buffered messages until the state has none. */
    private int enterState(long applied, int startLength) {
      for (int length = startLength; ; length++) {
        List<Call> buffered = getBufferedCalls(applied, length);
        Call next = length < trace.size() ? findCall(trace.get(length)) : null;
        if (next == null || !contains(applied, calls.indexOf(next))) {
          return checkResult(length, buffered.isEmpty());
        }
        if (!buffered.contains(next)
            || buffered.stream().anyMatch(other -> isEarlierForKey(other, next))) {
          return IMPOSSIBLE;
        }
      }
    }

    private List<Call> getBufferedCalls(long applied, int length) {
      List<Call> buffered = new ArrayList<>();
      for (int index = 0; index < calls.size(); index++) {
        Call call = calls.get(index);
        if (contains(applied, index)
            && call.action() instanceof Publish publish
            && publish.isBuffered()
            && isWaiting(length, publish.channel())
            && !trace.subList(0, length).contains(call.label())) {
          buffered.add(call);
        }
      }
      return buffered;
    }

    private boolean isEarlierForKey(Call earlier, Call later) {
      return earlier.endNanos() < later.startNanos()
          && RandomStateGraph.getKeyIndex(getTrigger(earlier.label()))
              == RandomStateGraph.getKeyIndex(getTrigger(later.label()));
    }

    private boolean isWaiting(int length, int channel) {
      return length != NOT_STARTED && states.get(length).findEdge(channel) != null;
    }

    private int getTrigger(int label) {
      if (label < 0) {
        return label == RandomStateGraph.TIMER_LABEL
            ? RandomStateGraph.TIMER
            : RandomStateGraph.COMPLETION;
      }
      Call call = findCall(label);
      return switch (call == null ? new Start() : call.action()) {
        case Publish publish -> publish.channel();
        case Correlate correlate -> correlate.channel();
        case Complete _ -> RandomStateGraph.COMPLETION;
        default -> RandomStateGraph.CHANNEL_COUNT;
      };
    }

    private @Nullable Call findCall(int label) {
      return calls.stream().filter(call -> call.label() == label).findFirst().orElse(null);
    }

    private static int checkResult(int length, boolean isCorrect) {
      return isCorrect ? length : IMPOSSIBLE;
    }

    private static boolean contains(long callSet, int index) {
      return (callSet & 1L << index) != 0;
    }
  }
}
