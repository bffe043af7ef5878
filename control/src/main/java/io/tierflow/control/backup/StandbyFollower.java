package io.tierflow.control.backup;

import io.tierflow.archive.ArchiveAccess.Purpose;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.ArchiveFiles;
import io.tierflow.archive.BackupFiles;
import io.tierflow.archive.BackupId;
import io.tierflow.archive.BackupRepository;
import io.tierflow.archive.DataFiles;
import io.tierflow.archive.DeploymentObject;
import io.tierflow.archive.InvalidBackupException;
import io.tierflow.archive.Manifests;
import io.tierflow.archive.RestorePoint;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.RestoreReport;
import io.tierflow.protocol.schema.Standby;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Advances a standby's point along the archive, and makes it final in a promotion. The partitions
 * load independently and cannot go back, so the point moves only to files that have all been read.
 * Before an obstacle the standby keeps its point, until an intact backup leads past that.
 */
final class StandbyFollower {
  private static final long BASE_SEARCH_INTERVAL_MILLIS = 10_000;

  /** Between two reads of an obstacle, which an operator may repair. */
  private static final long RETRY_DELAY_MILLIS = 1_000;

  private final CoordinatorContext context;
  private final ClusterState state;
  private final ArchiveClient archive;
  private final long primaryId;
  private final StandbyPromotion promotion;
  private final Runnable onBaseReplaced;
  private boolean isReading;
  private long millisSinceRead;
  private long millisSinceBaseSearch;

  /** A read that began after the primary's stop has found nothing more to load. */
  private boolean isAtEnd;

  /** The slowest partition's at the last search for a base, if the load was failing then. */
  private @Nullable RestoreReport failingReport;

  /** The failed read of each backup that has an invalid or unreadable file. */
  private final Map<String, ArchiveClient.Action> failedReadByBackup = new HashMap<>();

  private boolean needsUpgrade;

  /** Why the point does not advance. */
  private String obstacle = "";

  private boolean isObstacleUnreadable;

  /** Why the last backup that led past the obstacle has not replaced the point yet. */
  private String baseObstacle = "";

  /**
   * @param newestCheckpoint of the primary's backups, if this read has searched
   */
  private record Progress(
      ArchiveScan scan, boolean hasSearched, BaseSearch search, long newestCheckpoint) {}

  /**
   * @param base the newest backup that may be intact, if this read has searched and found one. One
   *     that no archive continues counts only without any other, and leads past nothing
   * @param readFailure why the store did not serve a newer backup, or the empty string
   */
  private record BaseSearch(@Nullable BackupManifest base, String readFailure) {}

  /** {@code summaries} are those of its deployments, unless it ends where the old point did. */
  private record Replacement(RestorePoint point, List<Deployment> summaries) {}

  StandbyFollower(CoordinatorContext context, Runnable onBaseReplaced) {
    this.context = context;
    this.onBaseReplaced = onBaseReplaced;
    state = context.state();
    archive = context.openArchive(getRestore().getLocation(), Purpose.CHECK);
    archive.detectUnreadableFiles();
    primaryId = BackupId.parse(getRestore().getBackupId()).orElseThrow().clusterId();
    promotion = new StandbyPromotion(context, getRestore().getLocation(), primaryId);
  }

  /**
   * @param slowest the report of the partition that has loaded the least
   * @param isLoaded whether the cluster has the point
   * @param isFailing whether a partition or the import of deployments finds a file invalid or
   *     unreadable
   */
  void onTick(long tickMillis, RestoreReport slowest, boolean isLoaded, boolean isFailing) {
    Standby standby = getRestore().getStandby();
    if (slowest.getHasBase() && slowest.getCutMillis() != standby.getLoadedMillis()) {
      editStandby().setLoadedMillis(slowest.getCutMillis());
    }
    promotion.onTick();
    isAtEnd &= promotion.isPrimaryStopped();
    boolean isFinal = isLoaded && promotion.hasFence() && (standby.getIsSealed() || isAtEnd);
    if (isFinal != standby.getIsFinal()) {
      editStandby().setIsFinal(isFinal);
    }
    millisSinceRead += tickMillis;
    millisSinceBaseSearch += tickMillis;
    if (!isFinal
        && !isReading
        && ((obstacle.isEmpty() && !needsUpgrade) || millisSinceRead >= RETRY_DELAY_MILLIS)) {
      readArchive(slowest, isFailing);
    }
  }

  /** Whether the primary has a higher feature level, so that no later point can be loaded. */
  boolean needsUpgrade() {
    return needsUpgrade;
  }

  boolean hasObstacle() {
    return !obstacle.isEmpty() || !archive.getFailure().isEmpty();
  }

  /** Returns what the standby waits for, or the empty string. */
  String describeWait() {
    return Stream.of(
            needsUpgrade
                ? "the primary has a higher feature level; upgrade and finalize the standby"
                : "",
            obstacle,
            baseObstacle,
            archive.getFailure(),
            promotion.describeWait(),
            isObstacleUnreadable && promotion.isPrimaryStopped()
                ? "the store may still have the file. Delete that file to give up the work from it on"
                : "")
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining("; "));
  }

  void close() {
    archive.close();
    promotion.close();
  }

  private void readArchive(RestoreReport slowest, boolean isFailing) {
    Restore restore = getRestore();
    boolean isLastRead = promotion.isPrimaryStopped() && !isAtEnd;
    boolean isSearchDue = millisSinceBaseSearch >= BASE_SEARCH_INTERVAL_MILLIS;
    boolean searchesBase = isLastRead || isSearchDue;
    // A failure that lasts while this node reads the store is a file that has expired or become
    // unreadable since its check. The text of a failure can change with each read.
    RestoreReport position = slowest.toBuilder().clearFailure().clearDelay().build();
    boolean isStuck = isSearchDue && isFailing && position.equals(failingReport);
    if (isSearchDue) {
      millisSinceBaseSearch = 0;
      failingReport = isFailing ? position : null;
    }
    long stuckSequence = isStuck ? slowest.getSequence() + 1 : Long.MAX_VALUE;
    int maxLevel = state.getHeader().getFeatureLevel();
    long writtenSequence = promotion.getPrimarySequence();
    Map<String, ArchiveClient.Action> failedReads = Map.copyOf(failedReadByBackup);
    isReading = true;
    archive.callUntilSuccess(
        repository -> {
          List<BackupId> ids = searchesBase ? repository.listNewestFirst(primaryId) : List.of();
          // It is read first, so every record before its sequence has been written.
          BaseSearch search = findNewestBase(repository, ids, failedReads);
          BackupManifest base = search.base();
          ArchiveFiles files = repository.getArchive(primaryId);
          long minWritten =
              Math.max(writtenSequence, base == null ? 0 : base.getArchiveSequence() - 1);
          if (!search.readFailure().isEmpty()) {
            // Without that backup's sequence, expired records would pass for the archive's end.
            minWritten = Math.max(minWritten, files.findLastSequence());
          }
          return new Progress(
              ArchiveScan.readRecords(files, restore, minWritten, maxLevel),
              searchesBase,
              search,
              ids.isEmpty() ? 0 : ids.getFirst().checkpoint());
        },
        progress ->
            followRecords(
                progress.scan(),
                (hasAdvanced, blockedSequence, isUnreadable) ->
                    passObstacle(
                        progress,
                        stuckSequence,
                        blockedSequence,
                        hasAdvanced,
                        // A promotion does not give up work that the store may still have.
                        isLastRead && !isUnreadable && !progress.scan().hasFailedRead())));
  }

  /**
   * Ends the read, unless a backup replaces the point.
   *
   * @param stuckSequence the record that a partition cannot load, or {@link Long#MAX_VALUE}
   * @param blockedSequence the same for a record after the point
   */
  private void passObstacle(
      Progress progress,
      long stuckSequence,
      long blockedSequence,
      boolean hasAdvanced,
      boolean isLastRead) {
    long unloadableSequence = Math.min(stuckSequence, blockedSequence);
    BackupManifest base = progress.search().base();
    boolean isBaseTooNew =
        base != null && base.getFeatureLevel() > state.getHeader().getFeatureLevel();
    needsUpgrade =
        progress.scan().needsUpgrade()
            || isBaseTooNew
            || (needsUpgrade && !progress.hasSearched() && !hasAdvanced);
    boolean isEnd = isLastRead && !hasAdvanced;
    if (base == null || isBaseTooNew) {
      waitForBackup(progress, unloadableSequence, isEnd);
    } else if (leadsPast(base, unloadableSequence)) {
      checkBase(base, () -> replaceBase(base, isEnd));
    } else if (stuckSequence != Long.MAX_VALUE
        && promotion.isPrimaryStopped()
        && progress.search().readFailure().isEmpty()) {
      rewindIfDamaged(base, stuckSequence);
    } else {
      waitForBackup(progress, unloadableSequence, isEnd);
    }
  }

  private void waitForBackup(Progress progress, long unloadableSequence, boolean isEnd) {
    String readFailure = progress.search().readFailure();
    boolean needsUnreadableBase = unloadableSequence != Long.MAX_VALUE && !readFailure.isEmpty();
    if (needsUnreadableBase) {
      baseObstacle = readFailure;
    }
    if (progress.hasSearched() && unloadableSequence != Long.MAX_VALUE && !needsUpgrade) {
      promotion.requestBackup(progress.newestCheckpoint());
    }
    endRead(isEnd && !needsUnreadableBase);
  }

  /** Blocks. The archive is read whatever the store does with a backup's files. */
  private static BaseSearch findNewestBase(
      BackupRepository repository,
      List<BackupId> ids,
      Map<String, ArchiveClient.Action> failedReads) {
    String readFailure = "";
    BackupManifest unchained = null;
    for (BackupId id : ids) {
      try {
        failedReads.getOrDefault(id.toString(), _ -> {}).run(repository);
        BackupManifest manifest = repository.getBackup(id).readManifest();
        if (manifest.getArchiveSequence() != 0) {
          return new BaseSearch(manifest, readFailure);
        }
        unchained = unchained == null ? manifest : unchained;
      } catch (IOException failure) {
        if (!(failure instanceof InvalidBackupException)) {
          readFailure = ArchiveClient.describeFailure(failure);
        }
      }
    }
    return new BaseSearch(unchained, readFailure);
  }

  private boolean leadsPast(BackupManifest base, long unloadableSequence) {
    return base.getArchiveSequence() > unloadableSequence
        && base.getArchiveSequence() >= getRestore().getFirstSequence()
        && !base.getId().equals(getRestore().getBackupId());
  }

  private interface FollowListener {
    /** {@code blockedSequence} is the record that cannot be loaded, or {@link Long#MAX_VALUE}. */
    void onFollowed(boolean hasAdvanced, long blockedSequence, boolean isUnreadable);
  }

  /** Reads the objects of the scan's records, and advances the point as far as they are intact. */
  private void followRecords(ArchiveScan scan, FollowListener listener) {
    List<ArchiveClient.Action> reads = new ArrayList<>();
    List<Long> sequences = new ArrayList<>();
    for (ArchiveRecord record : scan.records()) {
      for (StoredObject object : Manifests.listObjects(record.getCut())) {
        reads.add(repository -> repository.getArchive(primaryId).verifyObject(object));
        sequences.add(record.getSequence());
      }
    }
    if (scan.hasFailedRead()) {
      // The check tells an unreadable record from an outage. The next scan takes a readable one.
      reads.add(repository -> repository.getArchive(primaryId).findRecord(scan.endSequence()));
      sequences.add(scan.endSequence());
    }
    new FileCheck(
            archive,
            reads,
            (problem, intactCount, isUnreadable) -> {
              long endSequence =
                  problem.isEmpty() ? scan.endSequence() : sequences.get(intactCount);
              String cause = problem.isEmpty() ? scan.obstacle() : problem;
              obstacle =
                  cause.isEmpty() ? "" : cause + ", so the standby waits for the next backup";
              isObstacleUnreadable = isUnreadable;
              ArchiveRecord last =
                  scan.records().reversed().stream()
                      .filter(record ->
                          record.getSequence() < endSequence
                              && ArchiveScan.isPoint(record, getRestore()))
                      .findFirst()
                      .orElse(null);
              if (last != null) {
                RestorePoint.advanceTo(state.editHeader().getRestoreBuilder(), last);
              }
              baseObstacle = cause.isEmpty() ? "" : baseObstacle;
              listener.onFollowed(
                  last != null, cause.isEmpty() ? Long.MAX_VALUE : endSequence, isUnreadable);
            })
        .startReads();
  }

  /** Reads all of {@code base}, because the partitions delete their state for it. */
  private void checkBase(BackupManifest base, Runnable onIntact) {
    List<ArchiveClient.Action> reads =
        Manifests.listObjects(base).stream()
            .<ArchiveClient.Action>map(
                object -> repository -> repository.getBackup(base.getId()).verifyObject(object))
            .toList();
    baseObstacle = "checking backup " + base.getId();
    new FileCheck(
            archive,
            reads,
            (problem, intactCount, _) -> {
              if (problem.isEmpty()) {
                onIntact.run();
              } else {
                failedReadByBackup.put(base.getId(), reads.get(intactCount));
                rejectBase(problem);
              }
            })
        .startReads();
  }

  private void replaceBase(BackupManifest base, boolean isEndOtherwise) {
    Restore restore = getRestore();
    archive.callUntilAnswered(
        repository -> readReplacement(repository, restore, base),
        replacement -> replacePoint(replacement, isEndOtherwise),
        this::rejectBase);
  }

  /**
   * Some partitions may have passed a file that another cannot load, and no backup will follow. So
   * all load {@code base} again, and the point then advances up to that file. This node's own read
   * must find it invalid: a node without the location must not cost the others their state.
   */
  private void rewindIfDamaged(BackupManifest base, long stuckSequence) {
    Restore restore = getRestore();
    List<ArchiveClient.Action> reads = new ArrayList<>();
    if (stuckSequence <= Math.max(1, restore.getFirstSequence())) {
      reads.add(repository -> {
        BackupFiles files = repository.getBackup(restore.getBackupId());
        verifyObjects(files, files.readManifest());
      });
    }
    LongStream.rangeClosed(
            Math.max(stuckSequence, restore.getFirstSequence()), restore.getLastSequence())
        .forEach(sequence ->
            reads.add(repository -> {
              ArchiveFiles files = repository.getArchive(primaryId);
              verifyObjects(files, files.readRecord(sequence).getCut());
            }));
    new FileCheck(
            archive,
            reads,
            (problem, _, isUnreadable) -> {
              if (problem.isEmpty() || isUnreadable) {
                endRead(false);
              } else {
                checkBase(base, () -> reloadPoint(new RestorePoint(base, null)));
              }
            })
        .startReads();
  }

  /** Blocks. */
  private static void verifyObjects(DataFiles files, BackupManifest cut) throws IOException {
    for (StoredObject object : Manifests.listObjects(cut)) {
      files.verifyObject(object);
    }
  }

  private void rejectBase(String problem) {
    baseObstacle = problem;
    endRead(false);
  }

  /** Blocks. The imported deployments cannot go back, so neither does the point. */
  private Replacement readReplacement(
      BackupRepository repository, Restore restore, BackupManifest base) throws IOException {
    ArchiveRecord last =
        restore.getLastSequence() >= base.getArchiveSequence()
                && restore.getCheckpoint() >= base.getCheckpoint()
            ? repository.getArchive(primaryId).findValidRecord(restore.getLastSequence())
            : null;
    List<Deployment> summaries = new ArrayList<>();
    for (StoredObject object : last == null ? base.getDeploymentsList() : List.<StoredObject>of()) {
      new DeploymentObject(repository.getBackup(base.getId()), object)
          .readDeployments()
          .forEach(entry -> summaries.add(Deployments.createSummary(entry)));
    }
    return new Replacement(new RestorePoint(base, last), summaries);
  }

  private void replacePoint(Replacement replacement, boolean isEndOtherwise) {
    if (replacement.point().last() == null
        && !context.deployments().isPrefixOf(replacement.summaries())) {
      baseObstacle =
          "the primary has lost deployments that the standby has; replace the standby by a new one";
      endRead(isEndOtherwise);
      return;
    }
    reloadPoint(replacement.point());
  }

  private void reloadPoint(RestorePoint point) {
    Restore.Builder restore = point.copyTo(state.editHeader().getRestoreBuilder());
    restore.setBaseNumber(restore.getBaseNumber() + 1).getStandbyBuilder().clearLoadedMillis();
    onBaseReplaced.run();
    context.proposeChanges();
  }

  private void endRead(boolean hasReachedEnd) {
    isReading = false;
    millisSinceRead = 0;
    isAtEnd |= hasReachedEnd;
    context.proposeChanges();
  }

  private Restore getRestore() {
    return state.getHeader().getRestore();
  }

  private Standby.Builder editStandby() {
    return state.editHeader().getRestoreBuilder().getStandbyBuilder();
  }
}
