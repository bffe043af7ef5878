package io.tierflow.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.simulation.workload.SuccessionHistory.Action;
import io.tierflow.simulation.workload.SuccessionHistory.Finish;
import io.tierflow.simulation.workload.SuccessionHistory.Query;
import io.tierflow.simulation.workload.SuccessionHistory.Search;
import io.tierflow.simulation.workload.SuccessionHistory.Start;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Shows that the check accepts right histories and rejects wrong ones. */
@Tag("simulation")
class SuccessionHistoryTest {
  private static final Search FIRST = new Search(List.of(64L));
  private static final Search SECOND = new Search(List.of(128L));
  private static final Search NONE = new Search(List.of());

  @Test
  void acceptsTheInstanceAndThenItsSuccessor() {
    assertThat(isLinearizableDuringTheEnd(FIRST, new Query(64, 0), SECOND, new Query(128, 2)))
        .isTrue();
  }

  @Test
  void rejectsNeitherBothAndTheEndedInstance() {
    assertThat(isLinearizableDuringTheEnd(NONE)).isFalse();
    assertThat(isLinearizableDuringTheEnd(new Search(List.of(64L, 128L)))).isFalse();
    assertThat(isLinearizableDuringTheEnd(FIRST, new Query(64, 0), FIRST)).isFalse();
    assertThat(isLinearizableDuringTheEnd(SECOND, FIRST)).isFalse();
  }

  @Test
  void rejectsAMessageThatMissesTheSuccessor() {
    assertThat(isLinearizableDuringTheEnd(FIRST, new Query(64, 0), new Finish(false), NONE))
        .isTrue();
    assertThat(isLinearizableDuringTheEnd(FIRST, new Query(64, 0), new Finish(false), SECOND))
        .isFalse();
  }

  /** Runs {@code actions} in sequence, while a call ends an instance that has a successor. */
  private static boolean isLinearizableDuringTheEnd(Action... actions) {
    SuccessionHistory history = new SuccessionHistory(false);
    history.addCall(new Start(1, false), 0, 1);
    history.addCall(new Start(2, true), 2, 3);
    for (int index = 0; index < actions.length; index++) {
      history.addCall(actions[index], 10 + 2 * index, 11 + 2 * index);
    }
    history.addCall(new Finish(false), 4, 100);
    return history.isLinearizable();
  }
}
