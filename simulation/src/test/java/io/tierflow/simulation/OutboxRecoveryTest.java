package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.SlotCommand;
import io.tierflow.protocol.schema.SlotCommandBatch;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Commands;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Kills a leader while creations wait for their commands to other slots. */
@Tag("simulation")
class OutboxRecoveryTest {
  private static final int CREATION_COUNT = 60;

  private final Scenario scenario = new Scenario(1, 3, 3);
  private final Machine leader = scenario.getLeader(1);
  private final Machine gateway = scenario.getFollowers(1).getFirst();

  /** The batches since the kill. All between two nodes are lost, so their commands stay pending. */
  private final List<SlotCommandBatch> batches = new ArrayList<>();

  @BeforeEach
  void dropSlotCommands() {
    scenario.dropMessages(
        envelope -> envelope.hasSlotCommands() && batches.add(envelope.getSlotCommands()));
  }

  @Test
  void newLeaderSendsInheritedCommandsWithItsFirstCommits() {
    // The last slots of partition 1 are the last that a new leader examines.
    startCreations(Slots.COUNT / 3 - CREATION_COUNT - 1);

    killLeader();
    scenario.runForMillis(25);

    assertThat(scenario.getLeader(1)).isNotEqualTo(scenario.getLeader(2));
    assertThat(batches)
        .flatExtracting(SlotCommandBatch::getCommandsList)
        .extracting(SlotCommand::getSlot)
        .containsAll(getKeySlotsOfPartition2());
  }

  @Test
  void otherLeadersResendOnlyToTheNewOne() {
    startCreations(Slots.COUNT / 2);
    assertThat(batches).extracting(SlotCommandBatch::getPartitionId).contains(1, 3);

    killLeader();
    scenario.runForMillis(100);

    assertThat(batches).extracting(SlotCommandBatch::getPartitionId).containsOnly(1);
  }

  private void killLeader() {
    batches.clear();
    leader.stop(Termination.KILL);
  }

  private void startCreations(int firstSlot) {
    RunningNode node = gateway.getNode();
    for (int index = 0; index < CREATION_COUNT; index++) {
      ObjectNode variables = Commands.createVariables("id-" + index).put("key", getKey(index));
      variables.putArray("received");
      Request creation =
          Commands.createInstance("message-loop", variables).setSlot(firstSlot + index).build();
      node.loop()
          .execute(() -> node.core().getGateway().submitRequest(creation, 5_000, null, _ -> {}));
    }

    scenario.runForMillis(100);
  }

  private static List<Integer> getKeySlotsOfPartition2() {
    return IntStream.range(0, CREATION_COUNT)
        .mapToObj(index -> Slots.getSlotOfCorrelationKey(getKey(index)))
        .filter(slot -> slot * 3 / Slots.COUNT == 1)
        .toList();
  }

  private static String getKey(int index) {
    return "key-" + index;
  }
}
