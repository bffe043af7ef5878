package io.tierflow.simulation;

import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.ArchiveFiles;
import io.tierflow.archive.BackupFiles;
import io.tierflow.archive.BackupId;
import io.tierflow.archive.BackupRepository;
import io.tierflow.archive.DataFiles;
import io.tierflow.archive.RestorePlan;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ArchiveSettings;
import io.tierflow.protocol.schema.ArchiveState;
import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.BackupSettings;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.protocol.schema.Standby;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.invariant.Violation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Predicate;

/**
 * Archives the log of a {@link BackupScenario}'s source, and restores it or lets a standby follow
 * it.
 */
final class ArchiveScenario {
  private static final Duration TIMEOUT = Duration.ofSeconds(200);

  final BackupScenario backups;
  final SimulatedCluster primary;

  /** Reaches the store whatever the clusters do. */
  final BackupRepository repository;

  ArchiveScenario(BackupScenario backups) {
    this.backups = backups;
    primary = backups.source;
    repository = new BackupRepository(backups.archive.createView());
  }

  ArchiveScenario(Scenario scenario) {
    this(new BackupScenario(scenario));
  }

  static BackupSchedule.Builder createSchedule() {
    return BackupSchedule.newBuilder()
        .setSettings(BackupScenario.SETTINGS)
        .setIntervalMillis(3_600_000)
        .setArchive(
            ArchiveSettings.newBuilder().setIntervalMillis(1_000).setRetentionMillis(86_400_000));
  }

  static BackupSchedule.Builder createSchedule(String location, boolean usesLease) {
    BackupSchedule.Builder schedule = createSchedule();
    schedule.getSettingsBuilder().setLocation(location);
    schedule.getArchiveBuilder().setUsesLease(usesLease);
    return schedule;
  }

  ControlResponse setSchedule(BackupSchedule.Builder schedule) {
    return BackupScenario.submitOperation(
        primary, ControlRequest.newBuilder().setScheduleBackups(schedule));
  }

  /** Returns once the primary's backup has ended. */
  void backUpPrimary(BackupSettings settings) {
    requireSuccess(
        BackupScenario.submitOperation(
            primary, ControlRequest.newBuilder().setCreateBackup(settings)));
    primary.runFor(Duration.ofMillis(100));
    primary.waitUntil(
        "the end of a backup",
        () -> !primary.getNewestMetadata().getBackups().hasRunning(),
        TIMEOUT);
  }

  void stopPrimary() {
    primary.getMachines().stream()
        .filter(machine -> machine.findNode() != null)
        .forEach(machine -> machine.stop(Termination.POWER_LOSS));
  }

  /** Changes one bit of the last object whose name satisfies {@code condition}. */
  void damageObject(Predicate<String> condition) {
    NavigableMap<String, byte[]> contents = backups.archive.getContents();
    byte[] content =
        contents.get(
            contents.descendingKeySet().stream().filter(condition).findFirst().orElseThrow());
    content[content.length / 2] ^= 1;
  }

  /** Returns once a point of the archive is restorable. */
  ArchiveScenario startArchive(BackupSchedule.Builder schedule) {
    requireSuccess(setSchedule(schedule));
    waitForPoint();
    return this;
  }

  ArchiveScenario startArchive() {
    return startArchive(createSchedule());
  }

  ArchiveState getChain() {
    return primary.getNewestMetadata().getBackups().getArchive();
  }

  ArchiveFiles getFiles() {
    return repository.getArchive(primary.getNewestMetadata().getClusterId());
  }

  /** Waits for a restorable record that has all that was acknowledged before this call. */
  ArchiveRecord waitForPoint() {
    long[] minCheckpoint = {0};
    primary.waitUntil(
        "a restorable point",
        () -> {
          // A record is restorable only if its cut follows the backup, also that after a gap.
          if (!getChain().getHasBase()) {
            minCheckpoint[0] = 0;
          } else if (minCheckpoint[0] == 0) {
            minCheckpoint[0] = primary.getNewestMetadata().getCheckpoint() + 1;
          }
          return minCheckpoint[0] != 0 && getChain().getCheckpoint() >= minCheckpoint[0];
        },
        TIMEOUT);
    return callStore(_ -> getFiles().readRecord(getChain().getSequence()));
  }

  /** Destroys the primary, and restores the newest point up to {@code maxCutMillis}. */
  Restore restoreInto(ClusterSettings settings, long maxCutMillis) {
    backups.replaceCluster(settings);
    Restore restore = backups.waitForPhase(startRestore(maxCutMillis), Restore.Phase.LOADED);
    backups.finishRestore(restore.getCheckpoint());
    return restore;
  }

  ControlResponse startRestore(long maxCutMillis) {
    return backups.submitOperation(
        ControlRequest.newBuilder().setStartRestore(createStart().setMaxCutMillis(maxCutMillis)));
  }

  /** Starts a new cluster beside the primary. Returns once it has loaded a point. */
  SimulatedCluster startStandby(ClusterSettings settings) {
    SimulatedCluster standby = backups.addCluster(settings, backups.archive.createView());
    ControlResponse start =
        backups.submitOperation(
            ControlRequest.newBuilder().setStartRestore(createStart().setIsStandby(true)));
    Restore restore = backups.waitForPhase(start, Restore.Phase.LOADING);
    Violation.require(
        restore.getPhase() == Restore.Phase.LOADING, "a standby starts", () -> restore);
    standby.waitUntil(
        "the standby's first point",
        () -> getRestore().getStandby().getLoadedMillis() != 0,
        TIMEOUT);
    return standby;
  }

  Restore getRestore() {
    return backups.getCluster().getNewestMetadata().getRestore();
  }

  /** A later backup replaces the records before its first one. */
  void waitForStandby(ArchiveRecord record) {
    backups
        .getCluster()
        .waitUntil(
            "the standby",
            () ->
                Math.max(getRestore().getLastSequence(), getRestore().getFirstSequence() - 1)
                        >= record.getSequence()
                    && getRestore().getStandby().getLoadedMillis()
                        >= record.getCut().getCutMillis(),
            TIMEOUT);
  }

  ControlResponse startPromotion(Standby.Promotion promotion) {
    return backups.submitOperation(ControlRequest.newBuilder().setPromoteStandby(promotion));
  }

  /**
   * Compares the standby with the primary's final cut in the instant at which it may begin to
   * serve.
   */
  Restore waitForPromotion() {
    primary.getScheduler().runUntil(backups::hasBegunFinish, TIMEOUT);
    Violation.require(
        backups.hasBegunFinish(), "a promotion ends", () -> getRestore() + " " + getChain());
    return backups.verifyFinish();
  }

  Restore promoteStandby(Standby.Promotion promotion) {
    requireSuccess(startPromotion(promotion));
    return waitForPromotion();
  }

  /**
   * Replays the archive over each backup, without a cluster. Returns the number of compared points.
   */
  int verifyAllPoints() {
    return callStore(_ -> {
      int pointCount = 0;
      for (BackupId id : repository.listBackups()) {
        pointCount += verifyPoints(repository.getBackup(id));
      }
      return pointCount;
    });
  }

  <T> T callStore(ArchiveClient.Call<T> call) {
    try {
      return call.run(repository);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private int verifyPoints(BackupFiles backup) throws IOException {
    List<SlotRange> allSlots = List.of(Slots.createRange(0, Slots.COUNT));
    BackupManifest base = backup.readManifest();
    ArchiveFiles files = repository.getArchive(base.getClusterId());
    ArchiveRecord last = files.findLastRecord(base, Long.MAX_VALUE);
    SimulatedKeyValueStore store = new SimulatedKeyValueStore();
    applyPlan(RestorePlan.create(base, allSlots), backup, store);
    int pointCount = 0;
    for (long sequence = base.getArchiveSequence();
        last != null && sequence <= last.getSequence();
        sequence++) {
      ArchiveRecord record = files.readRecord(sequence);
      applyPlan(RestorePlan.create(record, allSlots), files, store);
      if (record.getCut().getCheckpoint() >= base.getCheckpoint()) {
        backups.getOracle().verifyRecords(record.getCut().getCheckpoint(), List.of(store));
        pointCount++;
      }
    }
    return pointCount;
  }

  private static void applyPlan(RestorePlan plan, DataFiles files, SimulatedKeyValueStore store)
      throws IOException {
    for (RestorePlan.Step step : plan.steps()) {
      store.write(List.of(step.readMutations(files).build()));
    }
  }

  private static ControlRequest.StartRestore.Builder createStart() {
    return ControlRequest.StartRestore.newBuilder()
        .setLocation(BackupScenario.SETTINGS.getLocation());
  }

  private static void requireSuccess(ControlResponse response) {
    Violation.require(
        response.getStatus() == ControlResponse.Status.OK,
        "an operation is accepted",
        () -> response);
  }
}
