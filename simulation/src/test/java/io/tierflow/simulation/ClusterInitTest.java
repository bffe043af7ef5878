package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.InitClusterResponse;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.invariant.ConvergenceCheck;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Empty initial members create a cluster only while an operator asks for it. */
@Tag("simulation")
class ClusterInitTest {
  private SimulatedCluster cluster;

  @ParameterizedTest
  @CsvSource({"1,0", "3,0", "3,2"})
  void commandOnAnyInitialMemberCreatesOneCluster(int nodeCount, int calledNodeId) {
    startMembers(nodeCount, nodeCount);
    assertThat(cluster.getNewestMetadata().getClusterId()).isZero();

    long clusterId = runCommand(calledNodeId).getClusterId();

    waitForConvergence();
    assertThat(clusterId).isEqualTo(cluster.getNewestMetadata().getClusterId());
    assertThat(runCommand(nodeCount - 1).getClusterId()).isEqualTo(clusterId);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void commandThatHasEndedCreatesNoClusterLater(int calledNodeId) {
    startMembers(3, 2);

    assertThat(runCommand(calledNodeId).getObstacle())
        .isEqualTo("the initial members [2] have not answered");

    cluster.runFor(Duration.ofSeconds(5));
    cluster.getMachine(2).start();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getNewestMetadata().getClusterId()).isZero();
  }

  @Test
  void answerFromBeforeTheCommandDoesNotCount() {
    startMembers(3, 3);
    cluster.getMachine(2).stop(Termination.KILL);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(runCommand(0).getClusterId()).isZero();
  }

  @Test
  void commandOnAnErasedCreatorChangesNothing() {
    startMembers(3, 3);
    long clusterId = runCommand(0).getClusterId();
    waitForConvergence();
    Machine creator = cluster.getMachine(0);
    creator.stop(Termination.KILL);
    creator.getDisk().wipe();
    creator.start();

    assertThat(runCommand(0).getClusterId()).isEqualTo(clusterId);
    waitForConvergence();
  }

  @Test
  void commandNamesAnExceededReplicaLimit() {
    startMembers(ClusterSettings.createDefault(3, 257), 3);

    assertThat(runCommand(1).getObstacle()).contains("257 replicas on one node");
  }

  private void startMembers(int nodeCount, int startedCount) {
    startMembers(
        ClusterSettings.createDefault(nodeCount, 1).withReplicationFactor(nodeCount), startedCount);
  }

  private void startMembers(ClusterSettings settings, int startedCount) {
    cluster = new SimulatedCluster(new Scheduler(1), settings);
    cluster.requireInitCommand();
    cluster.getMachines().subList(0, startedCount).forEach(Machine::start);
    cluster.runFor(Duration.ofSeconds(10));
  }

  /** Repeats the request for up to 5 s, and returns the last response. */
  private InitClusterResponse runCommand(int nodeId) {
    InitClusterResponse response = InitClusterResponse.getDefaultInstance();
    for (int count = 0; count < 50 && response.getClusterId() == 0; count++) {
      cluster.runFor(Duration.ofMillis(50));
      List<InitClusterResponse> responses = cluster.getMachine(nodeId).getNode().initCluster();
      cluster.runFor(Duration.ofMillis(50));
      response = responses.getFirst();
    }
    return response;
  }

  private void waitForConvergence() {
    cluster.runFor(Duration.ofSeconds(1));
    cluster.waitUntilEmpty(
        "convergence", new ConvergenceCheck(cluster, Set.of())::findProblems, Scenario.TIMEOUT);
  }
}
