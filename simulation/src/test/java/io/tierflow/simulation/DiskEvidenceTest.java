package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;

/** What {@code confirm-disk} knows about the disk of B, in a group with the leader A. */
@Tag("simulation")
@WithAndWithoutTokens
class DiskEvidenceTest {
  private static final int PARTITION_ID = 1;
  private static final long DEMOTION_MILLIS = 15_000;

  @Parameter boolean keepsTokens;

  private final Scenario scenario = new Scenario(1, 3, 1);
  private final Machine nodeA = scenario.getLeader(PARTITION_ID);
  private final Machine nodeB = scenario.getFollowers(PARTITION_ID).getFirst();
  private final Machine nodeC = scenario.getFollowers(PARTITION_ID).getLast();
  private final long registerKey = scenario.createRegister();

  @BeforeEach
  void configureTokens() {
    scenario.setKeepsTokens(keepsTokens);
  }

  @Test
  void confirmDiskIsRefusedForAWipedNodeWithoutMetadata() {
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.KILL));
    nodeB.getDisk().wipe();
    nodeB.start();
    scenario.runForMillis(2_000);

    assertThat(scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage())
        .contains("would change nothing");
  }

  @Test
  void confirmDiskIsRefusedForADiskThatAnotherOneHasReplaced() {
    nodeB.stop(Termination.KILL);
    MachineDisk backup = nodeB.getDisk().createCopy();
    nodeB.getDisk().wipe();
    nodeB.start();
    scenario.runForMillis(DEMOTION_MILLIS);
    scenario.waitForConvergence();
    Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.KILL));
    nodeB.getDisk().restoreFrom(backup);
    nodeB.start();
    scenario.runForMillis(2_000);

    assertThat(scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage())
        .isNotEmpty();
  }

  @Test
  void confirmDiskDuringTheStartAwaitsTheEvidenceOfThePeers() {
    MachineDisk backup = nodeB.getDisk().createCopy();
    scenario.writeRegister(nodeA, registerKey, 1);
    scenario.runForMillis(1_000);
    Stream.of(nodeC, nodeB).forEach(machine -> machine.stop(Termination.KILL));
    scenario.runForMillis(2_000);
    nodeB.getDisk().restoreFrom(backup);
    nodeB.start();

    assertThat(scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage())
        .contains("has lost entries");
  }

  @Test
  void confirmDiskAcceptsAResumedReplicaThatHadCaughtUp() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeB.stop(Termination.KILL);
    nodeB.getDisk().wipe();
    nodeB.start();
    scenario.runForMillis(10_000);
    scenario.writeRegister(nodeA, registerKey, 2);
    Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.POWER_LOSS));
    Stream.of(nodeB, nodeC).forEach(Machine::start);
    scenario.runForMillis(3_000);

    assertThat(scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage()).isEmpty();

    nodeB.getNode().continueWithout(nodeA.getNodeId());
    assertThat(scenario.readRegister(nodeB, registerKey)).isEqualTo(2);
  }

  @Test
  @ExpectedFailure(message = "refusal of the disk that has caught up")
  void confirmDiskAcceptsACopyThatCrashesDirectlyAfterItsCatchUp() {
    scenario.disableTokens();
    nodeB.stop(Termination.KILL);
    MachineDisk backup = nodeB.getDisk().createCopy();
    nodeB.start();
    scenario.runForMillis(5_000);
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeB.stop(Termination.KILL);
    nodeB.getDisk().restoreFrom(backup);
    nodeB.start();
    for (int elapsedMillis = 0; !hasCaughtUp(nodeB); elapsedMillis++) {
      assertThat(elapsedMillis).as("duration of the catch-up").isLessThan(10_000);
      scenario.runForMillis(1);
    }
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.KILL));
    Stream.of(nodeB, nodeC).forEach(Machine::start);
    scenario.runForMillis(2_000);

    assertThat(scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage())
        .as("refusal of the disk that has caught up")
        .isEmpty();
  }

  private static boolean hasCaughtUp(Machine machine) {
    List<ReplicaStatus> replicas = machine.getNode().getReplicas();
    return replicas.size() == 2
        && replicas.stream()
            .allMatch(replica -> replica.admitted() && replica.catchUp().caughtUp());
  }

  @Test
  void statusNamesARestoredDiskUntilItsCatchUpIsStored() {
    nodeB.stop(Termination.KILL);
    MachineDisk backup = nodeB.getDisk().createCopy();
    nodeB.start();
    scenario.runForMillis(5_000);
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeB.stop(Termination.KILL);
    nodeB.getDisk().restoreFrom(backup);
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(envelope ->
            envelope.getRaft().hasAppend()
                && envelope.getRaft().getReceiver().getNodeId() == nodeB.getNodeId());
    nodeB.start();
    scenario.runForMillis(3_000);
    assertThat(scenario.getStatusProblems(nodeA)).contains("runs on an older copy");

    scenario.network.removeFilter(filter);
    scenario.runForMillis(3_000);
    assertThat(scenario.getStatusProblems(nodeA)).doesNotContain("runs on an older copy");
  }
}
