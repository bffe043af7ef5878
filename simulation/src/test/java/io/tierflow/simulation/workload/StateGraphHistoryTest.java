package io.tierflow.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.simulation.workload.RandomStateGraph.Edge;
import io.tierflow.simulation.workload.RandomStateGraph.StartKind;
import io.tierflow.simulation.workload.RandomStateGraph.State;
import io.tierflow.simulation.workload.RandomStateGraph.StateKind;
import io.tierflow.simulation.workload.StateGraphHistory.Complete;
import io.tierflow.simulation.workload.StateGraphHistory.Correlate;
import io.tierflow.simulation.workload.StateGraphHistory.Publish;
import io.tierflow.simulation.workload.StateGraphHistory.Start;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A user task with a boundary message on channel 2 and a timer, and then a wait on channel 3. */
@Tag("simulation")
class StateGraphHistoryTest {
  private static final List<Edge> TASK_EDGES =
      List.of(
          new Edge(2, 1),
          new Edge(RandomStateGraph.COMPLETION, 1),
          new Edge(RandomStateGraph.TIMER, 1));

  private final StateGraphHistory history =
      new StateGraphHistory(
          new RandomStateGraph(
              "graph",
              StartKind.CREATION,
              List.of(
                  new State(StateKind.USER_TASK, TASK_EDGES, 1),
                  new State(StateKind.RECEIVE_TASK, List.of(new Edge(3, 1)), 1))));

  @BeforeEach
  void startInstance() {
    history.addCall(0, new Start(), 10, 20);
  }

  @Test
  void messageWithoutTimeToLiveMustReachAnEarlierWaitAndNoLaterOne() {
    history.addCall(1, new Publish(2, false), 0, 5);
    history.addCall(2, new Publish(2, false), 30, 40);

    assertThat(history.isLinearizable(List.of(2))).isTrue();
    assertThat(history.isLinearizable(List.of())).isFalse();
    assertThat(history.isLinearizable(List.of(1))).isFalse();
  }

  @Test
  void bufferedMessageMustBeatTheTimer() {
    history.addCall(1, new Publish(2, true), 0, 5);

    assertThat(history.isLinearizable(List.of(1))).isTrue();
    assertThat(history.isLinearizable(List.of(RandomStateGraph.TIMER_LABEL))).isFalse();
  }

  @Test
  void completionMustNotOvertakeAnAcknowledgedMessage() {
    history.addCall(1, new Publish(2, true), 30, 40);
    history.addCall(2, new Complete(0, true), 50, 60);

    assertThat(history.isLinearizable(List.of(2))).isFalse();
  }

  @Test
  void completionMayBeatAConcurrentMessage() {
    history.addCall(1, new Publish(2, true), 30, 55);
    history.addCall(2, new Complete(0, true), 50, 60);

    assertThat(history.isLinearizable(List.of(2))).isTrue();
  }

  @Test
  void consecutiveCorrelationsMustNotMissBothSidesOfATimer() {
    history.addCall(1, new Correlate(2, false), 30, 40);
    assertThat(history.isLinearizable(List.of(RandomStateGraph.TIMER_LABEL))).isTrue();

    history.addCall(2, new Correlate(3, false), 50, 60);
    assertThat(history.isLinearizable(List.of(RandomStateGraph.TIMER_LABEL))).isFalse();
  }
}
