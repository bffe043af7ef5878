package io.tierflow.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.tierflow.archive.BackupId;
import io.tierflow.archive.BackupRepository;
import io.tierflow.archive.Manifests;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.Backup;
import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterObserver;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Commands;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every backup ends as completed or failed, and leaves only the files that a manifest lists. */
@Tag("simulation")
class BackupLifecycleTest {
  private final Scenario scenario = new Scenario(1, 3, 3);
  private final BackupScenario backups = new BackupScenario(scenario);
  private final BackupRepository repository = new BackupRepository(backups.archive);

  /** Each name is that of the call at which the fault happens. */
  @ParameterizedTest
  @ValueSource(strings = {"unfinished/", "-base", "/cut-", "/deployments-", "manifests/"})
  void backupCompletesAfterAllNodesLosePowerAt(String namePart) throws IOException {
    long instanceKey = scenario.createRegister();
    BackupCutTest.writeValue(backups, instanceKey, 1);
    AtomicBoolean isReached = new AtomicBoolean();
    backups.archive.failCalls(name -> {
      isReached.compareAndSet(false, name.contains(namePart));
      return false;
    });
    scenario
        .workload
        .getClient()
        .sendControlUntilAnswered(
            ControlRequest.newBuilder()
                .setCreateBackup(BackupScenario.SETTINGS)
                .setIdempotencyId(1)
                .build(),
            _ -> {});
    scenario.scheduler.waitUntil("the call", isReached::get, Scenario.TIMEOUT);
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.POWER_LOSS));
    scenario.cluster.getMachines().forEach(Machine::start);

    scenario.cluster.waitUntil("an outcome", () -> !getEndedBackups().isEmpty(), Scenario.TIMEOUT);
    Backup backup = backups.waitForCompletion(getEndedBackups().getFirst().getId());
    assertOnlyListedFiles();
    backups.restoreInto(ClusterSettings.createDefault(1, 1).withReplicationFactor(1), backup);
    assertThat(BackupCutTest.readValue(backups, instanceKey)).isEqualTo(1);
  }

  @Test
  void secondBackupHasNoEffectWhileOneIsRunning() {
    backups.archive.failCalls(name -> name.contains("/cut-"));
    String backupId = backups.startBackup(BackupScenario.SETTINGS);
    List<ControlResponse> responses = new ArrayList<>();
    RunningNode node = scenario.getLeader(0).getNode();
    ControlRequest request =
        ControlRequest.newBuilder().setCreateBackup(BackupScenario.SETTINGS).build();
    node.loop()
        .execute(() -> node.core().getControlPlane().submitRequest(request, 5_000, responses::add));

    assertThat(scenario.waitForResult(responses).getErrorMessage())
        .contains(backupId + " is running");
    scenario.getLeader(1).stop(Termination.KILL);
    backups.archive.failCalls(_ -> false);
    backups.waitForCompletion(backupId);
    assertThat(getEndedBackups()).hasSize(1);
  }

  @Test
  void absentStoreFailsTheBackupAtOnce() {
    backups.archive.failCalls(_ -> true);
    long startNanos = scenario.scheduler.getNowNanos();

    Backup backup = backups.waitForOutcome(backups.startBackup(BackupScenario.SETTINGS));

    assertThat(backup.getFailure()).contains("is unavailable");
    assertThat(scenario.scheduler.getNowNanos() - startNanos).isLessThan(SECONDS.toNanos(2));
  }

  @Test
  void storeThatStopsFailsTheBackupAndDelaysNoCommit() throws IOException {
    scenario.startLoad(5);
    backups.archive.failCalls(name -> name.contains("partition-2/"));
    String backupId = backups.startBackup(BackupScenario.SETTINGS);
    scenario.runForMillis(10_000);
    scenario.workload.finishAndVerify(Duration.ofSeconds(45));

    assertThat(backups.waitForOutcome(backupId).getFailure())
        .contains("no progress for 60 s", "partition 2 on node", "is unavailable");
    assertThat(repository.listIncompleteBackups())
        .map(BackupId::toString)
        .containsExactly(backupId);
    assertNoOpenSnapshot();
    backups.archive.failCalls(_ -> false);
    backups.createBackup();
    assertOnlyListedFiles();
  }

  @Test
  void failureNamesAStoreThatDoesNotAnswer() {

    String backupId = backups.startBackup(BackupScenario.SETTINGS);
    scenario.cluster.waitUntil(
        "the marker", () -> backups.getRunningBackup().getIsPrepared(), Scenario.TIMEOUT);
    backups.archive.setLatency(Latency.ofMillis(100_000, 200_000));

    assertThat(backups.waitForOutcome(backupId).getFailure())
        .contains("the store has not answered");
  }

  @Test
  void partitionBeginsAgainInsteadOfHoldingTheLogOfASlowStore() {
    long instanceKey = scenario.createRegister();
    Set<String> attemptNames = new HashSet<>();
    backups.archive.failCalls(name -> {
      if (name.endsWith("base")) {
        attemptNames.add(name.replaceAll("-\\d+-base", ""));
      }
      return name.endsWith("base") || name.endsWith("log");
    });
    String backupId = backups.startBackup(BackupScenario.SETTINGS);
    scenario.cluster.waitUntil(
        "the first attempt", () -> !attemptNames.isEmpty(), Scenario.TIMEOUT);
    for (int value = 1; value <= 80; value++) {
      ObjectNode variables =
          Commands.createVariables("").put("value", value).put("text", "a".repeat(1 << 20) + value);
      SlotMoveScenario.requireOk(
          backups.sendRequest(Commands.setVariables(instanceKey, variables)));
    }
    scenario.runForMillis(1_000);
    assertThat(attemptNames).hasSize(2);
    backups.archive.failCalls(_ -> false);

    backups.restoreInto(ClusterSettings.createDefault(3, 1), backups.waitForCompletion(backupId));

    assertThat(BackupCutTest.readValue(backups, instanceKey)).isEqualTo(80);
  }

  /** A leader removes the dictionaries of release 0.2.0 only from the start of its term. */
  @Test
  void restoredValuesNeedNoDictionary() {
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    batch
        .addMutationsBuilder()
        .setKey(ByteString.fromHex("ff01640001"))
        .setValue(ByteString.copyFromUtf8("dictionary"));
    // The LZ4 marker, dictionary 1, the size 2, and two literals.
    batch
        .addMutationsBuilder()
        .setKey(RecordKind.RESULT.createKey(Keys.createKey(0, 1)))
        .setValue(ByteString.fromHex("fe0000010002206162"));
    scenario.runForMillis(1_000);
    long appliedIndex = scenario.getLeader(1).getNode().findReplica(1).appliedIndex();
    for (Machine machine : scenario.cluster.getMachines()) {
      machine.ignoreStoreWritesUpTo(Map.of(1, appliedIndex));
      machine.getDisk().getState().openStore(1).write(List.of(batch.build()));
    }

    backups.restoreInto(ClusterSettings.createDefault(3, 1), backups.createBackup());

    assertThat(
            backups
                .getCluster()
                .getMachine(0)
                .getDisk()
                .getState()
                .openStore(1)
                .get(batch.getMutations(1).getKey()))
        .isEqualTo(ByteString.copyFromUtf8("ab"));
  }

  @Test
  void partitionWithoutAQuorumFailsTheBackup() {
    Scenario large = new Scenario(1, 9, 1);
    BackupScenario largeBackups = new BackupScenario(large);
    large.getFollowers(1).forEach(machine -> machine.stop(Termination.KILL));

    assertThat(
            largeBackups
                .waitForOutcome(largeBackups.startBackup(BackupScenario.SETTINGS))
                .getFailure())
        .contains("waiting for partitions [1]");
  }

  @Test
  void cancelledBackupReleasesItsSnapshots() {
    scenario.startLoad(5);
    backups.archive.failCalls(name -> name.endsWith("base"));
    String backupId = backups.startBackup(BackupScenario.SETTINGS);
    scenario.runForMillis(1_000);
    backups.submitOperation(
        ControlRequest.newBuilder().setCancelBackup(Empty.getDefaultInstance()));

    assertThat(backups.waitForOutcome(backupId).getFailure()).isEqualTo("it was cancelled");
    assertNoOpenSnapshot();
  }

  @Test
  void scheduleSurvivesAFailoverAndKeepsTheNewestBackups() throws IOException {
    scenario.createRegister();
    Set<String> completedIds = new TreeSet<>();
    scenario.cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onMetadataChanged(RunningNode node, Metadata metadata) {
            metadata
                .getBackups()
                .getEndedList()
                .forEach(backup -> completedIds.add(backup.getId()));
          }
        });
    backups.submitOperation(
        ControlRequest.newBuilder()
            .setScheduleBackups(
                BackupSchedule.newBuilder()
                    .setSettings(BackupScenario.SETTINGS.toBuilder().setKeepCount(2))
                    .setIntervalMillis(20_000)));
    scenario.runForMillis(30_000);
    scenario.getLeader(0).stop(Termination.KILL);
    scenario.runForMillis(60_000);
    backups.submitOperation(
        ControlRequest.newBuilder().setScheduleBackups(BackupSchedule.getDefaultInstance()));
    scenario.runForMillis(30_000);

    assertThat(completedIds).hasSize(5);
    assertThat(repository.listBackups())
        .map(BackupId::toString)
        .isEqualTo(List.copyOf(completedIds).subList(3, 5));
    assertThat(scenario.cluster.getNewestMetadata().getBackups().getRestorableMillis())
        .isEqualTo(repository.selectPoint("", 0).base().getCutMillis());
    assertOnlyListedFiles();
  }

  private List<Backup> getEndedBackups() {
    return scenario.cluster.getNewestMetadata().getBackups().getEndedList();
  }

  private void assertOnlyListedFiles() throws IOException {
    scenario.runForMillis(1_000);
    List<String> names = new ArrayList<>();
    for (BackupId id : repository.listBackups()) {
      names.add("manifests/" + id);
      Manifests.listObjects(repository.getBackup(id).readManifest())
          .forEach(object -> names.add("data/" + id + "/" + object.getName()));
    }
    assertThat(backups.archive.getContents().keySet()).containsExactlyInAnyOrderElementsOf(names);
  }

  private void assertNoOpenSnapshot() {
    scenario.runForMillis(500);
    assertThat(scenario.cluster.getMachines())
        .flatMap(machine -> machine.getDisk().getState().getStores().values())
        .allMatch(store -> store.getOpenSnapshotCount() == 0);
  }
}
