package io.tierflow.simulation;

import static io.tierflow.simulation.BackupCutTest.readValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.BackupSettings;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.Standby;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.SimulatedArchive;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever file is damaged or has expired, a standby keeps a point that it can serve. */
@Tag("simulation")
class StandbyDamageTest {
  private static final BackupSettings KEEP_ONE =
      BackupScenario.SETTINGS.toBuilder().setKeepCount(1).build();

  private final Scenario scenario =
      new Scenario(1, ClusterSettings.createDefault(1, 2).withReplicationFactor(1));
  private final ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
  private final long instanceKey = scenario.createRegister();
  private final SimulatedArchive standbyStore =
      archive
          .startStandby(ClusterSettings.createDefault(1, 3).withReplicationFactor(1))
          .getArchive();

  StandbyDamageTest() {
    ArchiveTest.writeValues(archive, instanceKey, 1, 1);
    archive.waitForStandby(archive.waitForPoint());
  }

  @Test
  void failoverServesThePointBeforeADamagedObject() {
    writeDamagedValue(2);
    standbyStore.failCalls(_ -> false);
    scenario.runForMillis(3_000);

    failOverToStandby();

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-log", "/records/"})
  void failoverPassesAnUnreadableObjectWithTheNextBackup(String namePart) {
    writeUnreadableValue(2, namePart);
    archive.backUpPrimary(BackupScenario.SETTINGS);
    scenario.runForMillis(30_000);

    assertThat(failOverToStandby().getBaseNumber()).isEqualTo(1);
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-log", "/records/"})
  void failoverWaitsForAnUnreadableObjectThatNoBackupFollows(String namePart) {
    writeUnreadableValue(2, namePart);
    archive.stopPrimary();
    archive.startPromotion(Standby.Promotion.PRIMARY_STOPPED);
    archive.backups.getCluster().runFor(Duration.ofSeconds(70));
    standbyStore.failCalls(_ -> false);

    archive.waitForPromotion();

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2);
  }

  @Test
  void standbyFollowsAndFailsOverDespiteAnUnreadableManifest() {
    archive.backUpPrimary(BackupScenario.SETTINGS);
    standbyStore.failCalls(name -> name.contains("manifests/"));
    scenario.runForMillis(15_000);
    ArchiveTest.writeValues(archive, instanceKey, 2, 2);
    archive.waitForStandby(archive.waitForPoint());

    assertThat(failOverToStandby().getBaseNumber()).isZero();
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2);
  }

  @Test
  void failoverWaitsForAnUnreadableManifestThatLeadsPastADamagedObject() {
    writeDamagedValue(2);
    archive.backUpPrimary(BackupScenario.SETTINGS);
    standbyStore.failCalls(name -> name.contains("manifests/"));
    archive.stopPrimary();
    archive.startPromotion(Standby.Promotion.PRIMARY_STOPPED);
    archive.backups.getCluster().runFor(Duration.ofSeconds(40));
    standbyStore.failCalls(_ -> false);

    archive.waitForPromotion();

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2);
  }

  @Test
  void failoverPassesAnUnreadableBackupWithTheOneBeforeIt() {
    writeDamagedValue(2);
    archive.backUpPrimary(BackupScenario.SETTINGS);
    Set<String> olderNames = Set.copyOf(standbyStore.getContents().keySet());
    archive.backUpPrimary(BackupScenario.SETTINGS);
    standbyStore.failCalls(name -> name.endsWith("-base") && !olderNames.contains(name));
    archive.stopPrimary();
    archive.backups.getCluster().runFor(Duration.ofSeconds(40));

    archive.promoteStandby(Standby.Promotion.PRIMARY_STOPPED);

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2);
  }

  @Test
  void failoverPassesAnObjectThatIsUnreadableAfterItsCheck() {
    writeDelayedValue(2);
    scenario.runForMillis(1_000);
    Set<String> names = Set.copyOf(standbyStore.getContents().keySet());
    standbyStore.failCalls(name -> name.endsWith("-log") && names.contains(name));
    archive.backUpPrimary(BackupScenario.SETTINGS);
    scenario.runForMillis(30_000);

    assertThat(failOverToStandby().getBaseNumber()).isEqualTo(1);
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2);
  }

  /** Other partitions have passed the object, and no backup follows it. */
  @Test
  void failoverEndsIfAnObjectIsDamagedBetweenItsCheckAndItsLoad() {
    writeDelayedValue(2);
    archive.damageObject(ArchiveTest.LOG_OBJECTS);
    standbyStore.failCalls(_ -> false);

    failOverToStandby();

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  @Test
  void failoverThatGoesBackKeepsALaterDeployment() {
    writeDelayedValue(2);
    scenario.runForMillis(1_000);
    archive.damageObject(ArchiveTest.LOG_OBJECTS);
    deployVersion();
    int deploymentCount = archive.waitForPoint().getDeploymentCount();
    scenario.runForMillis(1_000);
    standbyStore.failCalls(_ -> false);

    Restore restore = failOverToStandby();

    assertThat(restore.getDeploymentCount()).isEqualTo(deploymentCount - 1);
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
    assertThat(archive.backups.deployRegister("third").getResources(0).getProcesses(0).getVersion())
        .isEqualTo(3);
  }

  @Test
  void failoverGoesBackToABackupThatNoArchiveContinues() {
    damageCheckedValue(2);
    archive.setSchedule(BackupSchedule.newBuilder());
    archive.backUpPrimary(BackupScenario.SETTINGS.toBuilder().setKeepCount(1).build());

    failOverToStandby();

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2);
  }

  /** The store has no point, and the standby's partitions are at different ones. */
  @Test
  @ExpectedFailure(message = "a promotion ends")
  void failoverEndsAfterADamageAndTheDeletionOfAllBackups() {
    damageCheckedValue(2);
    archive.stopPrimary();
    standbyStore.getContents().keySet().removeIf(name -> name.startsWith("manifests/"));

    archive.promoteStandby(Standby.Promotion.PRIMARY_STOPPED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void plannedSwitchEndsAfterADamageOfTheMarker(boolean isLost) {
    if (isLost) {
      standbyStore.getContents().keySet().removeIf(name -> name.endsWith("/marker"));
    } else {
      archive.damageObject(name -> name.endsWith("/marker"));
    }
    ArchiveTest.writeValues(archive, instanceKey, 2, 2);

    archive.promoteStandby(Standby.Promotion.PLANNED);

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2);
  }

  @Test
  void failoverEndsOnceTheOperatorDeletesAnUnreadableObject() {
    writeUnreadableValue(2, "-log");
    archive.stopPrimary();
    archive.startPromotion(Standby.Promotion.PRIMARY_STOPPED);
    archive.backups.getCluster().runFor(Duration.ofSeconds(40));
    assertThat(ArchiveTest.describeOperations(archive.backups)).contains("Delete that file");

    NavigableMap<String, byte[]> contents = standbyStore.getContents();
    contents.remove(
        contents.descendingKeySet().stream()
            .filter(ArchiveTest.LOG_OBJECTS)
            .findFirst()
            .orElseThrow());
    standbyStore.failCalls(_ -> false);
    archive.waitForPromotion();

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  @Test
  @ExpectedFailure(message = "a promotion ends")
  void failoverEndsAlthoughAnObjectStaysUnreadable() {
    writeUnreadableValue(2, "-log");

    failOverToStandby();
  }

  @Test
  void plannedSwitchIsRefusedBeforeAKnownDamage() {
    writeDamagedValue(2);
    standbyStore.failCalls(_ -> false);
    scenario.runForMillis(3_000);

    assertThat(archive.startPromotion(Standby.Promotion.PLANNED).getErrorMessage())
        .contains("is damaged");
  }

  /** The record is the last one, which has the seal. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void plannedSwitchGetsABackupForAFileThatFailsAfterTheFence(boolean losesRecord) {
    ArchiveTest.writeValues(archive, instanceKey, 2, 2);
    archive.startPromotion(Standby.Promotion.PLANNED);
    standbyStore.failCalls(
        name -> (name.contains("/records/") && isFenced()) || name.contains("/log/"));
    scenario.cluster.waitUntil(
        "the last cut", () -> archive.getChain().getIsComplete(), Scenario.TIMEOUT);
    if (losesRecord) {
      standbyStore
          .getContents()
          .remove(
              standbyStore.getContents().descendingKeySet().stream()
                  .filter(name -> name.contains("/records/"))
                  .findFirst()
                  .orElseThrow());
    } else {
      archive.damageObject(ArchiveTest.LOG_OBJECTS);
    }
    standbyStore.failCalls(_ -> false);

    assertThat(archive.waitForPromotion().getStandby().getIsSealed()).isTrue();
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2);
  }

  @Test
  void plannedSwitchPassesALogThatExpiresAfterItsCheck() {
    backUpDuringDelayedSwitch();
    // A primary of 0.4.0, or an expiry that began before the fence, deletes these records.
    archive.callStore(_ -> {
      List<Long> sequences = archive.getFiles().listSequences();
      for (long sequence : sequences.subList(0, sequences.size() - 1)) {
        archive.getFiles().deleteRecord(sequence);
      }
      return sequences;
    });
    scenario.runForMillis(2_000);
    standbyStore.failCalls(_ -> false);

    Restore restore = archive.waitForPromotion();
    assertThat(restore.getStandby().getIsSealed()).isTrue();
    assertThat(restore.getBaseNumber()).isEqualTo(1);
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2);
  }

  @Test
  void fencedPrimaryKeepsTheLogThatItsSuccessorIsLoading() {
    backUpDuringDelayedSwitch();
    scenario.runForMillis(2_000);
    standbyStore.failCalls(_ -> false);

    assertThat(archive.waitForPromotion().getBaseNumber()).as("reloads").isZero();
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2);
  }

  @Test
  void standbyReloadsABackupThatADeploymentHasFollowed() {
    writeDelayedValue(2);
    archive.backUpPrimary(KEEP_ONE);
    deployVersion();
    archive.waitForPoint();
    standbyStore.failCalls(_ -> false);
    scenario.runForMillis(3_000);

    assertThat(failOverToStandby().getBaseNumber()).isEqualTo(1);
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2);
  }

  @Test
  void standbyKeepsItsStateWhileOnlyItsPartitionsCannotReachTheStore() {
    writeDelayedValue(2);
    archive.backUpPrimary(BackupScenario.SETTINGS);

    scenario.runForMillis(30_000);

    assertThat(archive.getRestore().getBaseNumber()).isZero();
  }

  @Test
  void standbyPassesADamagedDeploymentWithTheNextBackup() {
    standbyStore.failCalls(_ -> true);
    deployVersion();
    archive.waitForPoint();
    archive.damageObject(name -> name.startsWith("archives/") && name.contains("/deployments-"));
    standbyStore.failCalls(_ -> false);
    archive.backUpPrimary(BackupScenario.SETTINGS);
    archive.waitForStandby(archive.waitForPoint());

    assertThat(archive.promoteStandby(Standby.Promotion.PLANNED).getDeploymentCount())
        .isEqualTo(scenario.cluster.getNewestMetadata().getDeploymentCount());
  }

  @Test
  void standbyKeepsItsStateIfTheBackupAfterAGapIsDamaged() {
    standbyStore.failCalls(_ -> true);
    archive.setSchedule(BackupSchedule.newBuilder());
    ArchiveTest.writeValues(archive, instanceKey, 2, 2);
    archive.startArchive(ArchiveScenario.createSchedule().setSettings(KEEP_ONE));
    archive.damageObject(name -> name.endsWith("-base"));
    standbyStore.failCalls(_ -> false);
    scenario.runForMillis(25_000);

    assertThat(failOverToStandby().getBaseNumber()).isZero();
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifests/", "/records/"})
  void failoverIgnoresADamagedFileThatItDoesNotNeed(String namePart) {
    archive.backUpPrimary(BackupScenario.SETTINGS);
    archive.waitForPoint();
    archive.stopPrimary();
    archive.backups.getCluster().runFor(Duration.ofSeconds(2));
    archive.damageObject(name -> name.contains(namePart));

    archive.promoteStandby(Standby.Promotion.PRIMARY_STOPPED);

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  /** Only the first read of each log object succeeds, so the partitions lag behind the point. */
  private void delayPartitions() {
    Set<String> checkedNames = new HashSet<>();
    standbyStore.failCalls(name -> name.endsWith("-log") && !checkedNames.add(name));
  }

  /** The store fails each read of the files with {@code namePart} that have {@code value}. */
  private void writeUnreadableValue(int value, String namePart) {
    standbyStore.failCalls(name -> name.contains(namePart));
    ArchiveTest.writeValues(archive, instanceKey, value, value);
    archive.waitForPoint();
    Set<String> names = Set.copyOf(standbyStore.getContents().keySet());
    standbyStore.failCalls(name -> name.contains(namePart) && names.contains(name));
  }

  private void writeDelayedValue(int value) {
    delayPartitions();
    ArchiveTest.writeValues(archive, instanceKey, value, value);
    archive.waitForPoint();
  }

  /** Writes the value 2, starts a planned switch, and backs up the primary after its last cut. */
  private void backUpDuringDelayedSwitch() {
    delayPartitions();
    ArchiveTest.writeValues(archive, instanceKey, 2, 2);
    scenario.runForMillis(500);
    archive.startPromotion(Standby.Promotion.PLANNED);
    scenario.cluster.waitUntil(
        "the last cut", () -> archive.getChain().getIsComplete(), Scenario.TIMEOUT);
    archive.backUpPrimary(KEEP_ONE);
  }

  private void damageCheckedValue(int value) {
    writeDelayedValue(value);
    scenario.runForMillis(1_000);
    archive.damageObject(ArchiveTest.LOG_OBJECTS);
    standbyStore.failCalls(_ -> false);
  }

  /** Leaves the standby cut off from the store. */
  private void writeDamagedValue(int value) {
    standbyStore.failCalls(_ -> true);
    ArchiveTest.writeValues(archive, instanceKey, value, value);
    archive.waitForPoint();
    archive.damageObject(ArchiveTest.LOG_OBJECTS);
  }

  private Restore failOverToStandby() {
    archive.stopPrimary();
    return archive.promoteStandby(Standby.Promotion.PRIMARY_STOPPED);
  }

  private void deployVersion() {
    BackupScenario.submitOperation(
        scenario.cluster,
        Commands.deployModel("register", Commands.readModel("register") + "<!-- new -->")
            .toBuilder());
  }

  private boolean isFenced() {
    return scenario.cluster.getNewestMetadata().getBackups().getSuccessorClusterId() != 0;
  }
}
