package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.protocol.schema.InitClusterResponse;
import io.tierflow.protocol.schema.Standby;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.workload.Commands;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * An operator's false statement must lose no write. A leads, and B and C follow. The invariants
 * forget their history before a loss, so that the client's read shows it.
 */
@Tag("simulation")
class OperatorErrorTest {
  private static final int PARTITION_ID = 1;
  private static final long DEMOTION_MILLIS = 15_000;
  private static final String READ = "value after the acknowledged write";

  private final Scenario scenario = new Scenario(1, 3, 1);
  private final Machine nodeA = scenario.getLeader(PARTITION_ID);
  private final Machine nodeB = scenario.getFollowers(PARTITION_ID).getFirst();
  private final Machine nodeC = scenario.getFollowers(PARTITION_ID).getLast();
  private final long registerKey = scenario.createRegister();

  @Test
  @ExpectedFailure(message = "acknowledgement by the former primary")
  void primaryWithoutALeaseAcknowledgesNothingAfterAPromotion() {
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    archive.startStandby(ClusterSettings.createDefault(1, 1).withReplicationFactor(1));
    archive.waitForStandby(archive.waitForPoint());
    archive.backups.archive.failCalls(_ -> true);

    archive.promoteStandby(Standby.Promotion.PRIMARY_STOPPED);

    CallResult write = scenario.callGateway(nodeA, Commands.setVariable(registerKey, "value", 1));
    assertThat(write.isOk()).as("acknowledgement by the former primary").isFalse();
  }

  @Test
  @ExpectedFailure(message = READ)
  void confirmationOfARestoredDiskLosesNoWrite() {
    scenario.runForMillis(1_000);
    scenario.isolateMachine(nodeC);
    MachineDisk backup = nodeB.getDisk().createCopy();
    scenario.writeRegister(nodeA, registerKey, 1);
    Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.POWER_LOSS));
    nodeB.getDisk().restoreFrom(backup);
    scenario.cluster.forgetHistory();
    scenario.network.healLinks();
    nodeB.start();
    scenario.runForMillis(2_000);

    nodeB.getNode().confirmDisk();

    assertWriteSurvives();
  }

  /** Both machines have one location id, so the confirmation does not recognise the move. */
  @Test
  @ExpectedFailure(message = READ)
  void returnFromAMachineWithTheSameIdentityLosesNoWrite() {
    scenario.runForMillis(1_000);
    scenario.isolateMachine(nodeC);
    nodeB.stop(Termination.KILL);
    MachineDisk disk = nodeB.getDisk();
    MachineDisk snapshot = disk.moveToOtherMachine();
    disk.returnToMachine(disk.createCopy());
    nodeB.start();
    scenario.runForMillis(2_000);
    nodeB.getNode().confirmDisk();
    scenario.writeRegister(nodeA, registerKey, 1);
    Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.KILL));

    disk.restoreFrom(snapshot);
    disk.returnToMachine(snapshot);
    scenario.cluster.forgetHistory();
    scenario.network.healLinks();
    nodeB.start();

    assertWriteSurvives();
  }

  @Test
  @ExpectedFailure(message = READ)
  void acceptingDataLossOnBothSidesOfACutLosesNoWrite() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    scenario.isolateMachine(nodeB);
    scenario.runForMillis(5_000);
    nodeA.getNode().continueWithout(nodeB.getNodeId(), true);
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeA.stop(Termination.KILL);
    scenario.cluster.forgetHistory();

    nodeB.getNode().continueWithout(nodeA.getNodeId(), true);

    assertWriteSurvives();
  }

  @Test
  @ExpectedFailure(message = READ)
  void restoredDiskOfASurvivorThatAcceptedDataLossLosesNoWrite() {
    restartSurvivorBesideTheNamedNode(true);
  }

  @Test
  void currentDiskOfASurvivorThatAcceptedDataLossLosesNoWrite() {
    restartSurvivorBesideTheNamedNode(false);
  }

  private void restartSurvivorBesideTheNamedNode(boolean restoresDisk) {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    nodeB.stop(Termination.KILL);
    scenario.runForMillis(5_000);
    MachineDisk backup = nodeA.getDisk().createCopy();
    nodeA.getNode().continueWithout(nodeB.getNodeId(), true);
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeA.stop(Termination.POWER_LOSS);
    if (restoresDisk) {
      nodeA.getDisk().restoreFrom(backup);
      scenario.cluster.forgetHistory();
    }

    Stream.of(nodeA, nodeB).forEach(Machine::start);

    assertWriteSurvives();
  }

  @Test
  @ExpectedFailure(message = "id of the created cluster")
  void erasedInitialMembersFormNoSecondCluster() {
    long clusterId = scenario.cluster.getNewestMetadata().getClusterId();
    Machine addedMember = scenario.addNewNode();
    scenario.waitForConvergence();
    addedMember.stop(Termination.KILL);
    List<Machine> initialMembers = List.of(nodeA, nodeB, nodeC);
    initialMembers.forEach(machine -> machine.stop(Termination.KILL));
    initialMembers.forEach(machine -> machine.getDisk().wipe());
    scenario.cluster.forgetHistory();
    initialMembers.forEach(Machine::start);

    for (int attempt = 0; attempt < 50; attempt++) {
      scenario.runForMillis(100);
      InitClusterResponse response = scenario.waitForResult(nodeA.getNode().initCluster());

      assertThat(response.getClusterId()).as("id of the created cluster").isIn(0L, clusterId);
    }
  }

  /** Only A has the write, and it is down. B may refuse the read, but must not omit the write. */
  private void assertWriteSurvives() {
    scenario.runForMillis(5_000);
    CallResult result = scenario.callGateway(nodeB, Commands.getInstance(registerKey));
    if (result.isOk()) {
      assertThat(Commands.getVariable(result, "value")).as(READ).isEqualTo(1);
    }
  }
}
