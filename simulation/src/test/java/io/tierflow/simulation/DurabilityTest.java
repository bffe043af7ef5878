package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.workload.Commands;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Acknowledged writes against disks that lose data. */
@Tag("simulation")
class DurabilityTest {
  private static final int PARTITION_ID = 1;

  enum Loss {
    EMPTY_DISK,
    OLD_COPY,
    TRUNCATED_LOG,
    FLIPPED_BIT
  }

  @ParameterizedTest
  @EnumSource
  void entryOnTwoReplicasSurvivesDataLossOnOneWhileTheOtherIsUnreachable(Loss loss) {
    Scenario scenario = new Scenario(1, 3, 1).disableTokens();
    long registerKey = scenario.createRegister();
    Machine nodeA = scenario.getLeader(PARTITION_ID);
    Machine nodeB = scenario.getFollowers(PARTITION_ID).getFirst();
    Machine nodeC = scenario.getFollowers(PARTITION_ID).getLast();
    scenario.writeRegister(nodeA, registerKey, 1);
    MachineDisk backup = nodeB.getDisk().createCopy();
    scenario.isolateMachine(nodeC);
    scenario.writeRegister(nodeA, registerKey, 2);

    scenario.network.healLinks();
    scenario.isolateMachine(nodeA);
    nodeB.stop(Termination.POWER_LOSS);
    applyLoss(loss, nodeB.getDisk(), backup);
    nodeB.start();
    List<CallResult> read = scenario.startCall(nodeC, Commands.getInstance(registerKey));
    scenario.runForMillis(10_000);

    assertThat(scenario.cluster.findLeader(PARTITION_ID)).isNull();
    assertThat(read).isEmpty();
    scenario.network.healLinks();
    assertThat(Commands.getVariable(scenario.waitForResult(read), "value")).isEqualTo(2);
    scenario.finishAndVerify();
  }

  private static void applyLoss(Loss loss, MachineDisk disk, MachineDisk backup) {
    disk.expectDamage();
    switch (loss) {
      case EMPTY_DISK -> disk.wipe();
      case OLD_COPY -> disk.restoreFrom(backup);
      case TRUNCATED_LOG -> disk.getLogFiles().truncateRandomFile();
      case FLIPPED_BIT -> disk.getLogFiles().flipRandomBit();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void powerLossOfAllNodesAndThenOfOneWhileAnotherIsPausedLosesNothing(long seed) {
    Scenario scenario = new Scenario(seed, 3, 3).startLoad(30);
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.POWER_LOSS));
    scenario.cluster.getMachines().forEach(Machine::start);
    scenario.runForMillis(2_000);

    Machine leader = scenario.getLeader(PARTITION_ID);
    SimulatedProcess paused = scenario.getFollowers(PARTITION_ID).getFirst().getNode().process();
    paused.setPaused(true);
    scenario.runForMillis(300);
    leader.stop(Termination.POWER_LOSS);
    leader.start();
    scenario.runForMillis(2_000);
    paused.setPaused(false);

    scenario.finishAndVerify();
  }

  @Test
  void groupWithOneDeadAndOneRestartedVoterServesAfterConfirmDisk() {
    Scenario scenario = new Scenario(1, 3, 1).disableTokens();
    long registerKey = scenario.createRegister();
    Machine dead = scenario.cluster.getMachine(0);
    Machine restarted = scenario.cluster.getMachine(1);
    dead.stop(Termination.POWER_LOSS);
    scenario.writeRegister(restarted, registerKey, 1);
    restarted.stop(Termination.KILL);
    restarted.start();
    scenario.runForMillis(5_000);
    assertThat(restarted.getNode().findReplica(PARTITION_ID).awaitedNodeIds()).containsExactly(0);
    assertThat(scenario.cluster.findLeader(PARTITION_ID)).isNull();

    restarted.getNode().confirmDisk();

    assertThat(scenario.readRegister(restarted, registerKey)).isEqualTo(1);
    scenario.finishAndVerify(dead);
  }

  @Test
  void confirmDiskReleasesReplicaThatWasAdmittedByALeaderWithAnUncommittedEntry() {
    Scenario scenario = new Scenario(1, 3, 1).disableTokens();
    long registerKey = scenario.createRegister();
    Machine leader = scenario.getLeader(PARTITION_ID);
    Machine restarted = scenario.getFollowers(PARTITION_ID).getFirst();
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(envelope -> envelope.getRaft().hasAppend());
    scenario.startCall(leader, Commands.setVariable(registerKey, "value", 1));
    scenario.runForMillis(20);
    restarted.stop(Termination.KILL);
    restarted.start();
    scenario.runForMillis(150);
    leader.stop(Termination.KILL);
    scenario.network.removeFilter(filter);
    scenario.runForMillis(5_000);
    assertThat(scenario.cluster.findLeader(PARTITION_ID)).isNull();
    assertThat(restarted.getNode().findReplica(PARTITION_ID).admitted()).isTrue();
    assertThat(restarted.getNode().findReplica(PARTITION_ID).awaitedNodeIds())
        .containsExactly(leader.getNodeId());

    restarted.getNode().confirmDisk();

    scenario.writeRegister(restarted, registerKey, 2);
    scenario.finishAndVerify(leader);
  }

  @Test
  void diskThatIsReplacedAgainBeforeItsPromotionNeverVotes() {
    Scenario scenario = new Scenario(1, 3, 2).disableTokens().startLoad(10);
    Machine machine = scenario.getFollowers(PARTITION_ID).getFirst();
    for (int delayMillis = 50; delayMillis <= 800; delayMillis *= 2) {
      machine.stop(Termination.KILL);
      machine.getDisk().wipe();
      machine.start();
      scenario.runForMillis(delayMillis);
    }
    scenario.finishAndVerify();

    assertThat(scenario.getLeader(PARTITION_ID).getNode().findReplica(PARTITION_ID).voters())
        .filteredOn(voter -> voter.getNodeId() == machine.getNodeId())
        .extracting(ReplicaId::getDiskId)
        .containsExactly(machine.getNode().diskId());
  }
}
