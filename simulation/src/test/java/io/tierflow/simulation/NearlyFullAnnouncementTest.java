package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.runtime.testing.SimulatedStateStorage;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Commands;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition learns the state of its followers' disks without a control quorum. */
@Tag("simulation")
class NearlyFullAnnouncementTest {
  private final Scenario scenario = new Scenario(1, 3, 1);
  private final Machine leader = scenario.getLeader(1);
  private final Machine follower = scenario.getFollowers(1).getFirst();
  private final SimulatedStateStorage storage = follower.getDisk().getState();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalsEndOnceTheNodeHasSpaceOrIsDown(boolean isKilled) {
    fillDisk();
    assertThat(publishAfterAnnouncements()).isEqualTo(Outcome.OVERLOADED);
    stopControlGroup();

    if (isKilled) {
      follower.stop(Termination.KILL);
    } else {
      storage.setCapacityBytes(MachineDisk.CAPACITY_BYTES);
    }

    assertThat(publishAfterAnnouncements()).isEqualTo(Outcome.OK);
  }

  @Test
  void refusalsBeginOnceTheDiskIsNearlyFull() {
    assertThat(publishAfterAnnouncements()).isEqualTo(Outcome.OK);
    stopControlGroup();
    fillDisk();

    assertThat(publishAfterAnnouncements()).isEqualTo(Outcome.OVERLOADED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalsOfLargeUpdatesEndOnceTheNodeHasItsWorkingSpaceOrIsDown(boolean isKilled) {
    long registerKey = scenario.createRegister();
    exhaustDisk(follower);
    assertThat(updateAfterAnnouncements(scenario, registerKey)).isEqualTo(Outcome.OVERLOADED);
    stopControlGroup();

    if (isKilled) {
      follower.stop(Termination.KILL);
    } else {
      storage.setCapacityBytes(storage.getUsedBytes() + MachineDisk.MIN_FREE_BYTES * 3 / 4);
    }

    assertThat(updateAfterAnnouncements(scenario, registerKey)).isEqualTo(Outcome.OK);
  }

  @Test
  void exhaustedDiskIsNotAnnouncedAtFeatureLevel4() {
    Scenario levelFour =
        new Scenario(
            1,
            ClusterSettings.createDefault(3, 1),
            FeatureLevels.SUPPORTED.toBuilder().setMax(4).build());
    long registerKey = levelFour.createRegister();
    exhaustDisk(levelFour.getFollowers(1).getFirst());

    assertThat(updateAfterAnnouncements(levelFour, registerKey)).isEqualTo(Outcome.OK);
  }

  private static void exhaustDisk(Machine machine) {
    SimulatedStateStorage state = machine.getDisk().getState();
    state.setCapacityBytes(state.getUsedBytes() + MachineDisk.MIN_FREE_BYTES / 4);
  }

  private static Outcome updateAfterAnnouncements(Scenario scenario, long registerKey) {
    runWithAnnouncements(scenario);
    ObjectNode variables = Commands.createVariables("").put("text", Padding.createText(1, 1_000));
    return scenario
        .callGateway(scenario.getLeader(1), Commands.setVariables(registerKey, variables))
        .outcome();
  }

  private void fillDisk() {
    storage.setCapacityBytes(storage.getUsedBytes() + MachineDisk.MIN_FREE_BYTES / 2);
  }

  private void stopControlGroup() {
    scenario.dropMessages(envelope ->
        envelope.hasRaft() && envelope.getRaft().getGroupId() == Scenario.CONTROL_GROUP_ID);
  }

  private static void runWithAnnouncements(Scenario scenario) {
    for (int second = 0; second < 5; second++) {
      scenario.cluster.getRunningNodes().forEach(RunningNode::announceEngines);
      scenario.runForMillis(1_000);
    }
  }

  private Outcome publishAfterAnnouncements() {
    runWithAnnouncements(scenario);
    return scenario
        .callGateway(
            leader, Commands.publishMessage("unused", "key", 0, Commands.createVariables("key")))
        .outcome();
  }
}
