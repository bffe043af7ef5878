package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.Backup;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore reuses no key of lost work, also if the lost cluster was itself restored. */
@Tag("simulation")
class RestoredKeyTest {
  private static final ClusterSettings ONE_NODE =
      ClusterSettings.createDefault(1, 1).withReplicationFactor(1);
  private static final int CLIENT_COUNT = 200;

  private final BackupScenario backups = new BackupScenario(new Scenario(1, ONE_NODE));

  @Test
  void restoreAfterABurstOfCreationsReusesNoKey() {
    Backup backup = backups.createBackup();
    restoreBackup(backup, Duration.ZERO);
    long lostCounter = createInstances(40_000);

    restoreBackup(backup, Duration.ZERO);

    assertThat(createInstances(CLIENT_COUNT)).isGreaterThan(lostCounter);
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, -2_000})
  void restoreWithAnEarlierClockThanThePreviousOneReusesNoKey(int skewHours) {
    restoreBackup(backups.createBackup(), Duration.ZERO);
    backups.deployRegister("kept");
    createInstances(CLIENT_COUNT);
    Backup backup = backups.createBackup();
    List<Long> deploymentKeys = new ArrayList<>();
    List<Long> instanceCounters = new ArrayList<>();

    for (int generation = 0; generation < 3; generation++) {
      if (generation > 0) {
        restoreBackup(backup, Duration.ofHours(skewHours));
      }
      deploymentKeys.add(backups.deployRegister("lost").getDeploymentKey());
      instanceCounters.add(createInstances(CLIENT_COUNT));
    }

    assertThat(instanceCounters).as("instance counters").doesNotHaveDuplicates();
    assertThat(instanceCounters.subList(1, 3))
        .allMatch(counter -> counter > instanceCounters.getFirst() + Keys.MAX_COUNTER_BURST);
    assertThat(deploymentKeys).as("deployment keys").doesNotHaveDuplicates();
  }

  /** A job has the key of its element, which the backup has while the start listener runs. */
  @Test
  @ExpectedFailure(message = "key of the job after the restore")
  void jobBehindAStartListenerGetsANewKey() {
    String model =
        Commands.readModel("listeners")
            .replace("<zeebe:userTask />", "<zeebe:taskDefinition type=\"report\" />")
            .replace("userTask", "serviceTask")
            .replaceAll("(?s)<zeebe:taskListeners>.*</zeebe:taskListeners>", "");
    backups.submitOperation(Commands.deployModel("listeners", model).toBuilder());
    Request.Builder creation = Commands.createInstance("listeners", Commands.createVariables("id"));
    long instanceKey =
        SlotMoveScenario.requireOk(backups.sendRequest(creation)).getInstance().getInstanceKey();
    long listenerJobKey = readJobKey(instanceKey);
    Backup backup = backups.createBackup();
    SlotMoveScenario.requireOk(backups.sendRequest(Commands.completeJob(listenerJobKey, 1)));
    long lostJobKey = readJobKey(instanceKey);

    restoreBackup(backup, Duration.ZERO);
    SlotMoveScenario.requireOk(backups.sendRequest(Commands.completeJob(listenerJobKey, 2)));

    assertThat(readJobKey(instanceKey))
        .as("key of the job after the restore")
        .isNotEqualTo(lostJobKey);
  }

  private long readJobKey(long instanceKey) {
    long jobKey =
        SlotMoveScenario.requireOk(backups.sendRequest(Commands.getInstance(instanceKey)))
            .getInstance()
            .getActiveElementsList()
            .getLast()
            .getJobKey();
    assertThat(jobKey).isPositive();
    return jobKey;
  }

  private void restoreBackup(Backup backup, Duration skew) {
    SimulatedCluster cluster = backups.replaceCluster(ONE_NODE, skew);
    backups.waitForPhase(backups.startRestore(backup.getId()), Restore.Phase.LOADED);
    ControlResponse finish =
        backups.submitOperation(
            ControlRequest.newBuilder().setFinishRestore(Empty.getDefaultInstance()));
    assertThat(finish.getErrorMessage()).isEmpty();
    SlotMoveScenario.requireOk(backups.sendRequest(Commands.createRegister("first")));
    assertThat(cluster.getNewestMetadata().getRestore().getFailure()).isEmpty();
  }

  /** Returns the highest counter of {@code count} instances, a multiple of the client count. */
  private long createInstances(int count) {
    RunningNode node = backups.getCluster().getMachine(0).getNode();
    Request request = Commands.createRegister("burst").setSlot(0).build();
    long maxCounter = 0;
    for (int created = 0; created < count; created += CLIENT_COUNT) {
      List<CallResult> results = new ArrayList<>();
      for (int client = 0; client < CLIENT_COUNT; client++) {
        node.loop()
            .execute(
                () -> node.core().getGateway().submitRequest(request, 20_000, null, results::add));
      }
      backups
          .getCluster()
          .waitUntil("the creations", () -> results.size() == CLIENT_COUNT, Scenario.TIMEOUT);
      for (CallResult result : results) {
        long key = SlotMoveScenario.requireOk(result).getInstance().getInstanceKey();
        maxCounter = Math.max(maxCounter, Keys.getCounter(key));
      }
    }
    return maxCounter;
  }
}
