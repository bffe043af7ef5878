package io.tierflow.simulation;

import static io.tierflow.simulation.RaftFilters.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.storage.log.LogSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Which records of tokens C has during and after its catch-up. */
@Tag("simulation")
class TokenCatchUpTest extends TokenTestBase {
  @Test
  void snapshotThatSkipsADemotionDropsTheTokens() {
    startClusterWithShortLog();
    scenario.isolateMachine(nodeC);
    scenario.runForMillis(DEMOTION_MILLIS);
    MachineDisk snapshot = moveNode(nodeB);
    exceedLogRetention();
    filters.dropMessagesTo(nodeC, RaftMessage::hasTokenRequest);
    filters.dropMessagesTo(nodeC, RaftMessage::hasSnapshotChunk);
    scenario.network.healLinks();
    // The snapshot must skip the promotion too, whose announcement would drop the tokens.
    scenario.runForMillis(3_000);
    exceedLogRetention();
    filters.removeFilters();
    filters.dropMessagesTo(nodeC, RaftMessage::hasTokenRequest);
    waitForSnapshot();

    verifyWriteSurvives(() -> returnNode(nodeB, snapshot));
  }

  /** C has its record of B's token from before its absence, or from during the snapshot. */
  @ParameterizedTest
  @EnumSource(names = {"KILL", "POWER_LOSS"})
  void snapshotThatSkipsNoConfigurationKeepsTheTokens(Termination termination) {
    startClusterWithShortLog();
    nodeC.stop(termination);
    exceedLogRetention();
    filters.dropMessagesTo(nodeC, RaftMessage::hasSnapshotChunk);
    nodeC.start();
    scenario.runForMillis(1_000);
    nodeB.stop(Termination.KILL);
    filters.removeFilters();
    waitForSnapshot();
    scenario.writeRegister(nodeA, registerKey, 1);

    nodeA.stop(Termination.KILL);
    nodeB.start();

    assertThat(scenario.readRegister(nodeB, registerKey)).isEqualTo(1);
    nodeA.start();
    scenario.finishAndVerify();
  }

  @Test
  void replicaRequestsNoTokenWhileItLacksAReportedConfiguration() {
    startCluster(3);
    nodeC.stop(Termination.POWER_LOSS);
    scenario.runForMillis(DEMOTION_MILLIS);
    filters.dropMessagesTo(nodeC, message -> message.hasAppend() && !isProbe(message));
    List<RaftMessage> requests = new ArrayList<>();
    filters.dropMessages(
        message -> isFrom(nodeC, message) && message.hasTokenRequest() && !requests.add(message));

    nodeC.start();
    scenario.runForMillis(3_000);

    assertThat(nodeC.getNode().findReplica(PARTITION_ID).admitted()).isTrue();
    assertThat(requests).isEmpty();
  }

  private void startClusterWithShortLog() {
    startCluster(
        ClusterSettings.createDefault(3, 1)
            .withCatchUpLimits(new LogSettings(8 << 10, 32 << 10, 64), 64 << 20));
  }

  private void exceedLogRetention() {
    for (int index = 0; index < 200; index++) {
      scenario.startCall(nodeA, Padding.setVariable(registerKey, index));
      scenario.runForMillis(10);
    }
  }

  private void waitForSnapshot() {
    scenario.cluster.waitUntil(
        "the snapshot for C",
        () -> nodeC.getNode().findReplica(PARTITION_ID).catchUp().caughtUp(),
        Scenario.TIMEOUT);
  }
}
