package io.tierflow.simulation;

import static io.tierflow.simulation.BackupCutTest.readValue;
import static io.tierflow.simulation.BackupCutTest.writeValue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import io.tierflow.archive.BackupFiles;
import io.tierflow.archive.BackupId;
import io.tierflow.archive.BackupRepository;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Ancestor;
import io.tierflow.protocol.schema.Backup;
import io.tierflow.protocol.schema.BackupSettings;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.SimulatedArchive;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.workload.Commands;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cluster reports as restorable is what a restore loads. */
@Tag("simulation")
class RestorablePointTest {
  private static final ClusterSettings ONE_NODE =
      ClusterSettings.createDefault(1, 2).withReplicationFactor(1);
  private static final BackupSettings KEEP_ONE =
      BackupScenario.SETTINGS.toBuilder().setKeepCount(1).build();

  private Scenario scenario = new Scenario(1, ONE_NODE);
  private ArchiveScenario archive = new ArchiveScenario(scenario);

  @Test
  void archiveContinuesABackupToAnotherSpellingOfItsLocation() {
    long instanceKey = scenario.createRegister();
    archive.startArchive();
    archive.backUpPrimary(KEEP_ONE.toBuilder().setLocation("/backups/").build());
    writeValue(archive.backups, instanceKey, 1);
    archive.waitForPoint();

    archive.restoreInto(ONE_NODE, 0);

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  @Test
  void backupToAnotherStoreNamesNoRecord() throws IOException {
    SimulatedArchive other = archive.backups.archive.addStore("/other");
    archive.startArchive();

    archive.backUpPrimary(KEEP_ONE.toBuilder().setLocation("/other").build());

    assertThat(new BackupRepository(other).selectPoint("", 0).base().getArchiveSequence()).isZero();
  }

  @Test
  void deletionOfTheArchivesOnlyBackupEndsItsPointsAndStartsAnother() throws IOException {
    archive.startArchive();
    deleteBackup(archive.repository.listBackups().getFirst());
    archive.backups.archive.failCalls(name -> name.startsWith("data/"));
    scenario.runForMillis(11_000);
    assertThat(scenario.cluster.getNewestMetadata().getBackups().getRestorableMillis()).isZero();

    archive.backups.archive.failCalls(_ -> false);

    long cutMillis = archive.waitForPoint().getCut().getCutMillis();
    assertThat(archive.repository.selectPoint("", 0).getCut().getCutMillis())
        .isGreaterThanOrEqualTo(cutMillis);
  }

  @Test
  void archiveBeginsAgainAtOnceIfItsNewestRecordIsDamaged() {
    archive.startArchive().waitForPoint();
    archive.damageObject(name -> name.contains("/records/"));
    long sequence = archive.getChain().getSequence();

    scenario.runForMillis(5_000);

    assertThat(archive.getChain().getStartSequence()).isGreaterThan(sequence);
    assertThat(archive.getChain().getHasBase()).isTrue();
  }

  @Test
  void cutIsRepeatedIfTheStoreLacksOneOfItsObjects() {
    long instanceKey = scenario.createRegister();
    archive.startArchive();
    NavigableMap<String, byte[]> contents = archive.backups.archive.getContents();
    archive.backups.archive.failCalls(name -> name.endsWith("/marker"));
    writeValue(archive.backups, instanceKey, 1);
    scenario.runForMillis(2_000);
    assertThat(
            contents
                .keySet()
                .removeIf(name ->
                    name.contains("/log/%012d/".formatted(archive.getChain().getSequence() + 1))))
        .isTrue();
    archive.backups.archive.failCalls(_ -> false);
    archive.waitForPoint();

    archive.restoreInto(ONE_NODE, 0);

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  @Test
  void runningBackupThatIsDeletedFailsAndReplacesNoOther() throws IOException {
    Backup first = archive.backups.createBackup();
    archive.backups.archive.failCalls(name -> name.contains("/cut-"));
    String secondId = archive.backups.startBackup(KEEP_ONE);
    scenario.runForMillis(2_000);
    deleteBackup(BackupId.parse(secondId).orElseThrow());
    archive.backups.archive.failCalls(_ -> false);

    assertThat(archive.backups.waitForOutcome(secondId).getFailure()).contains("is missing");
    assertThat(archive.repository.listBackups())
        .map(BackupId::toString)
        .containsExactly(first.getId());
  }

  @Test
  void nextBackupFreesAStoreThatAFailedOneHasFilled() {
    SimulatedArchive store = archive.backups.archive;
    store.failCalls(name -> name.startsWith("manifests/"));
    archive.backups.waitForOutcome(archive.backups.startBackup(KEEP_ONE));
    store.failCalls(_ -> false);
    store.setCapacityBytes(store.getSizeBytes());

    archive.backups.startBackup(KEEP_ONE);
    scenario.cluster.waitUntil(
        "the marker",
        () -> archive.backups.getRunningBackup().getIsPrepared(),
        Duration.ofSeconds(5));

    assertThat(store.getContents().keySet())
        .filteredOn(name -> name.startsWith("unfinished/"))
        .hasSize(1);
  }

  /** At an eighth of the rate, the partitions wait over a minute in all after their only pages. */
  @Test
  void backupAtALowRateCompletes() {
    scenario = new Scenario(1, ClusterSettings.createDefault(1, 48).withReplicationFactor(1));
    BackupScenario backups = new BackupScenario(scenario);
    for (int index = 0; index < 48; index++) {
      byte[] bytes = new byte[400_000];
      scenario.scheduler.getRandom().nextBytes(bytes);
      long instanceKey =
          scenario.createRegister(scenario.getLeader(1), (2 * index + 1) * Slots.COUNT / 96);
      SlotMoveScenario.requireOk(
          backups.sendRequest(
              Commands.setVariables(instanceKey, Commands.createVariables("").put("text", bytes))));
    }

    String id = backups.startBackup(KEEP_ONE.toBuilder().setBytesPerSecond(1 << 20).build());

    assertThat(backups.waitForOutcome(id).getFailure()).isEmpty();
  }

  /** The second gateway learns of the cut late, and the client carries no checkpoint to it. */
  @Test
  void pointHasAClientsEarlierWriteIfItHasTheLaterOne() {
    scenario = new Scenario(1, ClusterSettings.createDefault(3, 3).withReplicationFactor(1));
    BackupScenario backups = new BackupScenario(scenario);
    int latePartitionId = scenario.getLeader(3) == scenario.getLeader(0) ? 2 : 3;
    Machine lateGateway = scenario.getLeader(latePartitionId);
    long earlierKey = scenario.createRegister(scenario.getLeader(1), 0);
    long laterKey =
        scenario.createRegister(lateGateway, (2 * latePartitionId - 1) * Slots.COUNT / 6);
    scenario.writeRegister(scenario.getLeader(1), earlierKey, 0);
    scenario.writeRegister(lateGateway, laterKey, 0);
    scenario.network.addFilter((_, toNodeId, envelope) ->
        toNodeId == lateGateway.getNodeId() && envelope.hasControl()
            ? 1_000_000_000L
            : SimulatedNetwork.Filter.PASS);
    String id = backups.startBackup(BackupScenario.SETTINGS);
    backups.waitForCut();
    scenario.runForMillis(200);
    scenario.writeRegister(scenario.getLeader(1), earlierKey, 1);
    scenario.writeRegister(lateGateway, laterKey, 1);

    backups.restoreInto(ONE_NODE, backups.waitForCompletion(id));

    assertThat(readValue(backups, earlierKey))
        .as("the earlier write")
        .isGreaterThanOrEqualTo(readValue(backups, laterKey));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/deployments-", "-base"})
  void checkOfARestoreContinuesThroughAnOutage(String namePart) {
    scenario.createRegister();
    Backup backup = archive.backups.createBackup();
    SimulatedCluster target = archive.backups.replaceCluster(ONE_NODE);
    archive.backups.archive.failCalls(name -> name.contains(namePart));
    ControlResponse start = archive.backups.startRestore("");
    target.runFor(Duration.ofSeconds(5));
    assertThat(ArchiveTest.describeOperations(archive.backups)).contains("is unavailable");

    archive.backups.archive.failCalls(_ -> false);

    archive.backups.waitForPhase(start, Restore.Phase.LOADED);
    archive.backups.finishRestore(backup);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/deployments-", "-base"})
  void restoreIsRefusedForAnUnreadableFileButNotForALongOutage(String namePart) {
    scenario.createRegister();
    archive.backups.createBackup();
    SimulatedCluster target = archive.backups.replaceCluster(ONE_NODE);
    archive.backups.archive.failCalls(name -> name.contains(namePart));
    ControlResponse start = archive.backups.startRestore("");
    target.runFor(Duration.ofSeconds(5));
    archive.backups.archive.failCalls(_ -> true);
    target.runFor(Duration.ofSeconds(60));
    assertThat(ArchiveTest.describeOperations(archive.backups)).contains("is unavailable");

    archive.backups.archive.failCalls(name -> name.contains(namePart));

    archive.backups.waitForPhase(start, Restore.Phase.REFUSED);
    assertThat(archive.getRestore().getFailure()).contains(namePart);
  }

  @Test
  void restoreDoesNotFinishAtATimeWhoseKeysANewClusterUses() {
    archive.backups.createBackup();
    SimulatedCluster target = archive.backups.replaceCluster(ONE_NODE);
    target.expectUnverifiedClocks();
    archive.backups.waitForPhase(archive.backups.startRestore(""), Restore.Phase.LOADED);
    Machine machine = target.getMachine(0);
    machine.stop(Termination.KILL);
    machine.getClock().setSkewMillis(Keys.RESTORE_EPOCH_MILLIS - SimulatedClock.START_MILLIS);
    machine.start();

    ControlResponse finish =
        archive.backups.submitOperation(
            ControlRequest.newBuilder().setFinishRestore(Empty.getDefaultInstance()));

    assertThat(finish.getErrorMessage()).contains("clocks must agree");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void backupsListTheAncestorsFromLevelFive(int level) {
    scenario = new Scenario(1, ONE_NODE, VersionRange.newBuilder().setMin(4).setMax(level).build());
    archive = new ArchiveScenario(scenario);
    List<Long> clusterIds = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      clusterIds.add(archive.backups.getCluster().getNewestMetadata().getClusterId());
      archive.backups.createBackup();
      archive.backups.replaceCluster(ONE_NODE).runFor(Duration.ofSeconds(1));
      archive.backups.waitForPhase(archive.backups.startRestore(""), Restore.Phase.LOADED);
      archive.backups.submitOperation(
          ControlRequest.newBuilder().setFinishRestore(Empty.getDefaultInstance()));
      archive.backups.getCluster().runFor(Duration.ofSeconds(2));
    }

    assertThat(Restores.listAncestors(archive.backups.getCluster().getNewestMetadata()))
        .map(Ancestor::getClusterId)
        .isEqualTo(clusterIds.subList(level == 5 ? 0 : 1, 2));
  }

  private void deleteBackup(BackupId id) throws IOException {
    BackupFiles files = archive.repository.getBackup(id);
    files.deleteManifest();
    files.deleteUnlistedObjects();
  }
}
