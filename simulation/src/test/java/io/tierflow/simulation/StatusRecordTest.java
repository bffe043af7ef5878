package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.simulation.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusRecordTest {
  private static final int PARTITION_ID = 1;

  @Test
  void statusThatIsPendingWhenAnIsolationEndsConfirmsOnlyTheCurrentRecord() {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine isolated = scenario.getLeader(PARTITION_ID);
    long oldTerm = scenario.getGroup(PARTITION_ID).getLeaderTerm();
    scenario.isolateMachine(isolated);
    scenario.runForMillis(5_000);
    long newTerm = scenario.getGroup(PARTITION_ID).getLeaderTerm();
    assertThat(newTerm).isGreaterThan(oldTerm);

    List<List<ClusterView>> calls = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      if (step == 10) {
        scenario.network.healLinks();
      }
      calls.add(scenario.startStatusCall(isolated));
      scenario.runForMillis(50);
    }

    assertThat(calls.stream().map(scenario::waitForResult).filter(ClusterView::hasControlStatus))
        .isNotEmpty()
        .extracting(view -> view.getMetadata().getGroups(PARTITION_ID).getLeaderTerm())
        .allMatch(term -> term >= newTerm);
  }
}
