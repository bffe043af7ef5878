package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("simulation")
class StatusRecordTest {
  private static final int PARTITION_ID = 1;

  @Test
  void statusNamesADownNodeAndTheDrainThatWaitsForIt() {
    Scenario scenario = new Scenario(1, 6, 2);
    List<Integer> voterIds =
        Groups.getNodeIds(scenario.getGroup(Scenario.CONTROL_GROUP_ID).getTarget());
    Machine voter = scenario.cluster.getMachine(voterIds.getLast());
    Machine spare =
        scenario.cluster.getMachines().stream()
            .filter(machine -> !voterIds.contains(machine.getNodeId()))
            .findFirst()
            .orElseThrow();
    spare.stop(Termination.KILL);
    scenario.runForMillis(15_000);
    scenario.submitOperation(ControlRequest.newBuilder().setDrainNodeId(voter.getNodeId()));
    scenario.runForMillis(10_000);

    assertThat(scenario.getStatusProblems(voter))
        .contains("node %d, which does not answer".formatted(spare.getNodeId()));
    assertThat(
            scenario
                .waitForResult(scenario.startStatusCall(voter))
                .getControlStatus()
                .getOperationsList())
        .extracting(ControlOperation::getDescription)
        .anyMatch(description -> description.matches("drain .*waiting for a node .* groups \\[0]"));
    spare.start();
    scenario.runForMillis(20_000);
    assertThat(scenario.getStatusProblems(voter)).isEqualTo("[]");
    assertThat(voter.getNode().getReplicas()).isEmpty();
  }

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
