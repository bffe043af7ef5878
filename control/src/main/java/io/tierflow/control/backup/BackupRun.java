package io.tierflow.control.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.archive.ArchiveAccess.Purpose;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.BackupFiles;
import io.tierflow.archive.BackupId;
import io.tierflow.archive.BackupRepository;
import io.tierflow.archive.Manifests;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.control.backup.CutScheduler.OrderedCut;
import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.Fencing;
import io.tierflow.protocol.schema.ArchiveState;
import io.tierflow.protocol.schema.Backup;
import io.tierflow.protocol.schema.BackupReport;
import io.tierflow.protocol.schema.BackupSettings;
import io.tierflow.protocol.schema.BackupState;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One control leader's work on the running backup. When every partition has stored a base, it ends
 * the current checkpoint and asks them for that cut. If one of them cannot deliver it, because it
 * has a new leader or is retired, a later cut replaces it; the others keep their bases.
 */
final class BackupRun {
  private static final Logger LOG = LoggerFactory.getLogger(BackupRun.class);
  private static final long STALL_TIMEOUT_MILLIS = 60_000;
  private static final long MAX_CLEANUP_WAIT_NANOS = SECONDS.toNanos(5);

  /** Bounds the repetitions for a store that is slower than a partition's log. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final CoordinatorContext context;
  private final CutScheduler cuts;
  private final ClusterState state;
  private final BackupId id;
  private final BackupSettings settings;
  private final ArchiveClient archive;
  private final Consumer<BackupManifest> onCompleted;
  private final Consumer<String> onFailed;
  private final Map<Integer, BackupReport> reportByPartition = new TreeMap<>();
  private final Map<Integer, Integer> attemptCountByPartition = new HashMap<>();
  private boolean isPrepared;
  private boolean isCommitted;
  private @Nullable Cut cut;
  private int unconfirmedCutCount;
  private long stalledMillis;

  /**
   * @param manifest has no objects yet
   * @param backups as of the cut
   */
  private record Cut(
      OrderedCut order,
      BackupManifest manifest,
      BackupState backups,
      int deploymentCount,
      List<Integer> partitionIds,
      Set<Integer> awaitedPartitionIds) {}

  BackupRun(
      CoordinatorContext context,
      CutScheduler cuts,
      Consumer<BackupManifest> onCompleted,
      Consumer<String> onFailed) {
    this.cuts = cuts;
    this.context = context;
    this.onCompleted = onCompleted;
    this.onFailed = onFailed;
    state = context.state();
    Backup backup = state.getHeader().getBackups().getRunning();
    id = BackupId.parse(backup.getId()).orElseThrow();
    settings = backup.getSettings();
    archive = context.openArchive(settings.getLocation(), Purpose.BACKUP);
  }

  /** A location that is wrong from the start fails the backup at once. */
  void start() {
    BackupState backups = state.getHeader().getBackups();
    if (!backups.getRunning().getIsPrepared()) {
      archive.callOnce(
          ArchiveClient.toCall(repository -> prepareStore(repository, backups)),
          _ -> beginUploads(),
          onFailed);
      return;
    }
    archive.callUntilAnswered(
        repository ->
            repository.getBackup(id).hasManifest()
                ? Optional.of(repository.getBackup(id).confirmManifest())
                : Optional.<BackupManifest>empty(),
        manifest -> manifest.ifPresentOrElse(this::completeBackup, this::beginUploads),
        onFailed);
  }

  /** Blocks. */
  private void prepareStore(BackupRepository repository, BackupState backups) throws IOException {
    if (hasArchiveLocation(backups) && backups.getArchive().getSequence() != 0) {
      // An empty mount point would take the backup.
      repository.getArchive(id.clusterId()).requireMarker(backups.getArchive().getStoreId());
    }
    try {
      repository.getBackup(id).writeMarker();
    } catch (IOException failure) {
      // A failed backup may have filled the store.
      try {
        repository.deleteLeftovers(id);
      } catch (IOException cleanupFailure) {
        failure.addSuppressed(cleanupFailure);
        throw failure;
      }
      repository.getBackup(id).writeMarker();
    }
  }

  private boolean hasArchiveLocation(BackupState backups) {
    return Fencing.getLocation(backups.getSchedule()).equals(settings.getLocation());
  }

  /** Whether the backup exists, and may have replaced older ones. */
  boolean isCommitted() {
    return isCommitted;
  }

  void close() {
    archive.close();
  }

  void onReport(GroupReport groupReport) {
    BackupReport report = groupReport.getBackup();
    if (!report.getBackupId().equals(id.toString())) {
      return;
    }
    int partitionId = groupReport.getGroupId();
    BackupReport previous = getReport(partitionId);
    reportByPartition.put(partitionId, report);
    // At a low rate, a base counts as stored long after its last page.
    if (report.getCopiedBytes() != previous.getCopiedBytes()
        || (report.hasBaseCheckpoint() && !previous.hasBaseCheckpoint())) {
      stalledMillis = 0;
    }
    if (report.getAttemptId() != previous.getAttemptId()
        && attemptCountByPartition.merge(partitionId, 1, Integer::sum) > MAX_ATTEMPT_COUNT) {
      onFailed.accept(
          "partition %d has begun its upload %d times, because its leader changes or the store is slower than its writes"
              .formatted(partitionId, MAX_ATTEMPT_COUNT));
    } else if (cut != null
        && report.getDeliveredCheckpoint() == cut.manifest().getCheckpoint()
        && cut.awaitedPartitionIds().remove(partitionId)) {
      onCutDelivered(cut, groupReport);
    }
  }

  private void onCutDelivered(Cut delivered, GroupReport report) {
    delivered.order().recordConfirmation(report.getGroupId(), report.getBackup().getNoticeTerm());
    stalledMillis = 0;
    if (!delivered.order().acceptDelivery(report)) {
      withdrawCut();
      if (++unconfirmedCutCount >= MAX_ATTEMPT_COUNT) {
        onFailed.accept(
            "partitions have learned of %d cuts too late, the last time partition %d, because a link or the control group is slow"
                .formatted(unconfirmedCutCount, report.getGroupId()));
      }
    } else if (delivered.awaitedPartitionIds().isEmpty()) {
      storeDeployments(delivered, delivered.manifest(), context.committedDeployments().get());
    }
  }

  private void withdrawCut() {
    cut = null;
    editBackup().clearCutCheckpoint();
  }

  void onTick(long tickMillis) {
    stalledMillis += tickMillis;
    if (stalledMillis > STALL_TIMEOUT_MILLIS) {
      onFailed.accept(
          "no progress for %d s: %s".formatted(STALL_TIMEOUT_MILLIS / 1000, describeProgress()));
      return;
    }
    if (cut != null && !cut.awaitedPartitionIds().stream().allMatch(this::canDeliverCut)) {
      withdrawCut();
    }
    if (isPrepared && cut == null && findPartitionsWithoutBase().isEmpty()) {
      cuts.requestCut().ifPresent(this::chooseCut);
    }
  }

  String describeProgress() {
    Stream<String> failures =
        state.getLivePartitions().stream()
            .filter(group -> !getReport(group.getGroupId()).getFailure().isEmpty())
            .map(group ->
                context.describeFailure(group, getReport(group.getGroupId()).getFailure()));
    return describeStep()
        + Stream.concat(Stream.of(archive.getFailure()), failures)
            .filter(failure -> !failure.isEmpty())
            .findFirst()
            .map(failure -> "; " + failure)
            .orElse("");
  }

  private String describeStep() {
    if (!isPrepared) {
      return "opening " + settings.getLocation();
    }
    if (cut != null) {
      return cut.awaitedPartitionIds().isEmpty()
          ? "writing the manifest"
          : "waiting for the logs of " + describePartitions(cut.awaitedPartitionIds());
    }
    long copiedBytes = 0;
    long totalBytes = 0;
    for (Group group : state.getLivePartitions()) {
      BackupReport report = getReport(group.getGroupId());
      long stateBytes = context.statistics().getPlainStateBytes(group.getGroupId());
      copiedBytes += report.getCopiedBytes();
      totalBytes += Math.max(report.getCopiedBytes(), report.hasBaseCheckpoint() ? 0 : stateBytes);
    }
    List<Integer> partitionIds = findPartitionsWithoutBase();
    return "%d of about %d MB copied%s"
        .formatted(
            copiedBytes / 1_000_000,
            totalBytes / 1_000_000,
            partitionIds.isEmpty() ? "" : ", waiting for " + describePartitions(partitionIds));
  }

  private static String describePartitions(Collection<Integer> partitionIds) {
    return partitionIds.size() > 8
        ? partitionIds.size() + " partitions"
        : "partitions " + partitionIds;
  }

  private void beginUploads() {
    isPrepared = true;
    editBackup().setIsPrepared(true);
    runCleanup(repository -> repository.deleteLeftovers(id), () -> {});
  }

  private List<Integer> findPartitionsWithoutBase() {
    return state.getLivePartitions().stream()
        .map(Group::getGroupId)
        .filter(partitionId -> !getReport(partitionId).hasBaseCheckpoint())
        .toList();
  }

  /** A retired partition never ends the cut's checkpoint, and the cut may need its slots. */
  private boolean canDeliverCut(int partitionId) {
    BackupReport report = getReport(partitionId);
    return !state.getGroup(partitionId).getRetired()
        && report.hasBaseCheckpoint()
        && report.getBaseCheckpoint() <= requireNonNull(cut).manifest().getCheckpoint();
  }

  /** The cut holds all that was acknowledged before this call. */
  private void chooseCut(OrderedCut order) {
    BackupManifest manifest = order.description.toBuilder().setId(id.toString()).build();
    List<Integer> partitionIds = state.getLivePartitions().stream().map(Group::getGroupId).toList();
    cut =
        new Cut(
            order,
            manifest,
            state.getHeader().getBackups(),
            state.getHeader().getDeploymentCount(),
            partitionIds,
            new TreeSet<>(partitionIds));
    editBackup().setCutCheckpoint(manifest.getCheckpoint());
  }

  /** A partition has delivered the cut, so its deployments have committed. */
  private void storeDeployments(Cut delivered, BackupManifest manifest, DeploymentReader reader) {
    int start = Manifests.countDeployments(manifest) + 1;
    if (start > delivered.deploymentCount()) {
      archive.callUntilAnswered(
          repository -> commitManifest(repository, manifest, delivered),
          this::completeBackup,
          onFailed);
      return;
    }
    archive.callUntilSuccess(
        repository ->
            repository
                .getBackup(id)
                .writeDeployments(
                    "deployments-" + manifest.getCheckpoint() + "-" + start,
                    reader,
                    start,
                    delivered.deploymentCount()),
        object -> {
          stalledMillis = 0;
          storeDeployments(delivered, manifest.toBuilder().addDeployments(object).build(), reader);
        });
  }

  /** Blocks. Returns the stored manifest, which may be that of another leader. */
  private BackupManifest commitManifest(
      BackupRepository repository, BackupManifest manifest, Cut delivered) throws IOException {
    BackupFiles files = repository.getBackup(id);
    if (!files.hasManifest()) {
      files.requireMarker();
      BackupManifest.Builder complete =
          manifest.toBuilder()
              .setArchiveSequence(findArchiveSequence(repository, delivered.backups()));
      for (int partitionId : delivered.partitionIds()) {
        complete.addPartitions(files.readPart(partitionId, manifest.getCheckpoint()));
      }
      complete.setCutMillis(
          Manifests.computeCutMillis(manifest.getCutMillis(), complete.getPartitionsList()));
      files.commitManifest(complete.build());
    }
    return files.confirmManifest();
  }

  /**
   * Blocks. Whatever its location's spelling, a store that has the chain's records is the
   * archive's.
   */
  private long findArchiveSequence(BackupRepository repository, BackupState backups)
      throws IOException {
    ArchiveState chain = backups.getArchive();
    long sequence = ArchiveCoordinator.findBaseSequence(chain);
    if (sequence == 0 || hasArchiveLocation(backups)) {
      return sequence;
    }
    // The chain's last record at the cut expires only once the next one exists.
    for (long candidate : List.of(sequence - 1, sequence)) {
      ArchiveRecord record = repository.getArchive(id.clusterId()).findValidRecord(candidate);
      if (record != null && record.getCut().getCheckpoint() >= chain.getCheckpoint()) {
        return sequence;
      }
    }
    return 0;
  }

  /**
   * Only a backup that has not failed meanwhile gets here, and replaces older ones. It waits
   * briefly for the cleanup, so that a script that copies the backup sees no file vanish.
   */
  private void completeBackup(BackupManifest manifest) {
    stalledMillis = 0;
    isCommitted = true;
    Runnable complete = () -> archive.runLater(0, () -> onCompleted.accept(manifest));
    archive.runLater(MAX_CLEANUP_WAIT_NANOS, complete);
    runCleanup(
        repository -> {
          if (settings.getKeepCount() > 0) {
            repository.expireBackups(id, settings.getKeepCount());
          }
          repository.getBackup(id).deleteUnlistedObjects();
          repository.deleteLeftovers(id);
        },
        complete);
  }

  /** It outlasts the run. The next backup repeats what fails or is interrupted. */
  private void runCleanup(ArchiveClient.Action cleanup, Runnable onEnded) {
    context
        .openArchive(settings.getLocation(), Purpose.BACKUP)
        .callOnce(
            ArchiveClient.toCall(cleanup),
            _ -> onEnded.run(),
            failure -> {
              LOG.warn("Unused files of backups stay until the next one: {}", failure);
              onEnded.run();
            });
  }

  private BackupReport getReport(int partitionId) {
    return reportByPartition.getOrDefault(partitionId, BackupReport.getDefaultInstance());
  }

  private Backup.Builder editBackup() {
    return state.editHeader().getBackupsBuilder().getRunningBuilder();
  }
}
