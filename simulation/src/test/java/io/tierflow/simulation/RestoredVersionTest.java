package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.Backup;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A process id and a version must name one model, also across a restore. */
@Tag("simulation")
class RestoredVersionTest {
  private final BackupScenario backups = new BackupScenario(new Scenario(1, 3, 1));

  @Test
  @ExpectedFailure(message = "version after the restore")
  void restoredClusterReusesNoVersionOfALostDeployment() {
    Backup backup = backups.createBackup();
    int lostVersion = deployVersion("lost");

    backups.restoreInto(ClusterSettings.createDefault(3, 1), backup);

    assertThat(deployVersion("new")).as("version after the restore").isNotEqualTo(lostVersion);
  }

  /** The second cluster starts below the counter of the first, and later passes its keys. */
  @Test
  @ExpectedFailure(message = "counter of a key after the second restore")
  void restoreWithClocksThatAreBehindGivesOnlyHigherKeys() {
    Backup backup = backups.createBackup();
    backups.source.runFor(Duration.ofSeconds(60));
    long firstCounter = restoreAndCreateKeyCounter(backup, Duration.ZERO);

    long secondCounter = restoreAndCreateKeyCounter(backup, Duration.ofSeconds(-50));

    assertThat(secondCounter)
        .as("counter of a key after the second restore")
        .isGreaterThan(firstCounter);
  }

  private long restoreAndCreateKeyCounter(Backup backup, Duration clockError) {
    backups.replaceCluster(ClusterSettings.createDefault(3, 1), clockError);
    backups.waitForPhase(backups.startRestore(backup.getId()), Restore.Phase.LOADED);
    backups.finishRestore(backup);
    return Keys.getCounter(
        SlotMoveScenario.requireOk(backups.sendRequest(Commands.createRegister("id")))
            .getInstance()
            .getInstanceKey());
  }

  private int deployVersion(String comment) {
    return backups.deployRegister(comment).getResources(0).getProcesses(0).getVersion();
  }
}
