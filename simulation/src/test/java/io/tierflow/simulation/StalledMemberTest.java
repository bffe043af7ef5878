package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Member;
import io.tierflow.simulation.cluster.Machine;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A node whose disk has stalled still sends heartbeats, but can hold no replica. */
@Tag("simulation")
class StalledMemberTest {
  private final Scenario scenario = new Scenario(1, 4, 4);
  private final Machine stalled = scenario.cluster.getMachine(3);

  @Test
  void growthEndsAlthoughADiskStallsWhileItCreatesAReplica() {
    int groupCount = scenario.cluster.getNewestMetadata().getGroupsCount();
    ControlRequest.Builder request = ControlRequest.newBuilder();
    request.getResizeBuilder().setPartitionCount(8);
    scenario.workload.getClient().sendControlUntilAnswered(request.build(), _ -> {});
    scenario.scheduler.runUntil(
        () -> stalled.getNode().core().getAssignedGroupIds().getLast() >= groupCount,
        Scenario.TIMEOUT);

    stalled.getNode().process().setDiskStalled(true);
    scenario.runForMillis(Scenario.TIMEOUT.toMillis());

    assertThat(scenario.cluster.getNewestMetadata().hasResize()).isFalse();
    stalled.getNode().process().setDiskStalled(false);
    scenario.waitForConvergence();
  }

  @Test
  void stallThatADeploymentMeetsFirstMarksTheNodeDown() {
    scenario.runForMillis(5_000);
    stalled.getNode().process().setDiskStalled(true);
    long definitionKey =
        scenario
            .cluster
            .getNewestMetadata()
            .getDeployments(0)
            .getResources(0)
            .getProcesses(0)
            .getDefinitionKey();
    scenario
        .workload
        .getClient()
        .sendControlUntilAnswered(
            ControlRequest.newBuilder().setDeleteDefinitionKey(definitionKey).build(), _ -> {});

    scenario.runForMillis(20_000);

    assertThat(scenario.cluster.getNewestMetadata().getMembers(stalled.getNodeId()).getState())
        .isEqualTo(Member.State.DOWN);
  }

  @Test
  void replicasOfAStalledNodeAreReplaced() {
    stalled.getNode().process().setDiskStalled(true);

    scenario.runForMillis(360_000);

    assertThat(scenario.cluster.getActiveGroups())
        .noneMatch(group -> Groups.getNodeIds(group.getCommitted()).contains(stalled.getNodeId()));
    stalled.getNode().process().setDiskStalled(false);
    scenario.waitForConvergence();
  }
}
