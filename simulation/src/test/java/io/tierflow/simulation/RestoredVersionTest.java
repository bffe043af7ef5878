package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Backup;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.simulation.cluster.ClusterSettings;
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

  private int deployVersion(String comment) {
    return backups.deployRegister(comment).getResources(0).getProcesses(0).getVersion();
  }
}
