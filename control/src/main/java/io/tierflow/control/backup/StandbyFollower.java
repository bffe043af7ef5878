package io.tierflow.control.backup;

import static java.util.Objects.requireNonNull;

import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.ArchiveFiles;
import io.tierflow.archive.ArchiveLease;
import io.tierflow.archive.BackupId;
import io.tierflow.archive.BackupRepository;
import io.tierflow.archive.DeploymentObject;
import io.tierflow.archive.InvalidBackupException;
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
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Advances a standby's point along the archive, and makes it final in a promotion. After a gap the
 * standby keeps its point until the primary has a new backup, and then loads that.
 */
final class StandbyFollower {
  private static final long BASE_SEARCH_INTERVAL_MILLIS = 10_000;
  private static final int MAX_RECORDS_PER_READ = 64;

  private final CoordinatorContext context;
  private final ClusterState state;
  private final ArchiveClient archive;
  private final long primaryId;
  private final Runnable onBaseReplaced;
  private boolean isReading;
  private long millisSinceBaseSearch;

  /** The slowest partition's at the last search for a base. */
  private RestoreReport searchedReport = RestoreReport.getDefaultInstance();

  private boolean isFencing;

  /** Set once this leader has seen its fence in the store. */
  private OptionalLong fenceNanos = OptionalLong.empty();

  private boolean primaryHasLease;

  /** Why the point does not advance. */
  private String obstacle = "";

  /**
   * @param last null if the archive has no further record of the point's chain
   * @param base set if the point must be replaced
   * @param summaries the deployments of {@code base}
   */
  private record Progress(
      @Nullable ArchiveRecord last,
      @Nullable BackupManifest base,
      List<Deployment> summaries,
      boolean hasGap) {}

  StandbyFollower(CoordinatorContext context, ArchiveClient archive, Runnable onBaseReplaced) {
    this.context = context;
    this.archive = archive;
    this.onBaseReplaced = onBaseReplaced;
    state = context.state();
    primaryId = BackupId.parse(getRestore().getBackupId()).orElseThrow().clusterId();
  }

  /** {@code slowest} is the report of the partition that has loaded the least. */
  void onTick(long tickMillis, RestoreReport slowest) {
    Standby standby = getRestore().getStandby();
    if (slowest.getHasBase() && slowest.getCutMillis() != standby.getLoadedMillis()) {
      editStandby().setLoadedMillis(slowest.getCutMillis());
    }
    if (standby.getIsFinal()) {
      return;
    }
    if (standby.getPromotion() != Standby.Promotion.NONE && fenceNanos.isEmpty() && !isFencing) {
      createFence();
    }
    millisSinceBaseSearch += tickMillis;
    if (fenceNanos.isPresent() && standby.getIsSealed()) {
      editStandby().setIsFinal(true);
    } else if (!isReading) {
      readArchive(slowest);
    }
  }

  /** Returns what the standby waits for, or the empty string. */
  String describeWait() {
    Standby standby = getRestore().getStandby();
    if (standby.getPromotion() == Standby.Promotion.NONE || standby.getIsFinal()) {
      return obstacle;
    }
    return (obstacle.isEmpty() ? "" : obstacle + "; ") + describePromotion(standby);
  }

  private String describePromotion(Standby standby) {
    if (fenceNanos.isEmpty()) {
      return "writing the fence";
    }
    if (isPrimaryStopped()) {
      return "reading the end of the archive";
    }
    return standby.getPromotion() == Standby.Promotion.FENCED && primaryHasLease
        ? "waiting until the primary has stopped serving, or its lease has ended in %d s"
            .formatted(Math.ceilDiv(getRemainingLeaseMillis(), 1000))
        : "waiting until the primary has stopped serving. If it is down and stays down, add --primary-stopped";
  }

  private void createFence() {
    long ownId = state.getHeader().getClusterId();
    isFencing = true;
    archive.callUntilSuccess(
        repository -> {
          ArchiveFiles files = repository.getArchive(primaryId);
          return files.createFence(ownId)
              ? Optional.of(files.readRecord(files.findLastSequence()))
              : Optional.<ArchiveRecord>empty();
        },
        newest -> {
          isFencing = false;
          if (newest.isEmpty()) {
            editStandby().clearPromotion().setRefusal("another standby of the primary is promoted");
          } else {
            fenceNanos = OptionalLong.of(context.loop().getMonotonicNanos());
            primaryHasLease = newest.get().getRequiresLease();
          }
        });
  }

  private boolean isPrimaryStopped() {
    Standby.Promotion promotion = getRestore().getStandby().getPromotion();
    return fenceNanos.isPresent()
        && (promotion == Standby.Promotion.PRIMARY_STOPPED
            || (promotion == Standby.Promotion.FENCED
                && primaryHasLease
                && getRemainingLeaseMillis() <= 0));
  }

  private long getRemainingLeaseMillis() {
    return ArchiveLease.PROMOTION_DELAY_MILLIS
        - (context.loop().getMonotonicNanos() - fenceNanos.orElseThrow()) / 1_000_000;
  }

  /** The point is final if a read that began after the primary's stop finds nothing. */
  private void readArchive(RestoreReport slowest) {
    Restore restore = getRestore();
    boolean isLastRead = isPrimaryStopped();
    boolean searchesBase = isLastRead || millisSinceBaseSearch >= BASE_SEARCH_INTERVAL_MILLIS;
    millisSinceBaseSearch = searchesBase ? 0 : millisSinceBaseSearch;
    // A failure that lasts while this node reads the store is a damaged or expired file.
    boolean isStuck =
        searchesBase && !slowest.getFailure().isEmpty() && slowest.equals(searchedReport);
    searchedReport = searchesBase ? slowest : searchedReport;
    long stuckSequence = isStuck ? slowest.getSequence() + 1 : Long.MAX_VALUE;
    isReading = true;
    archive.callUntilSuccess(
        repository -> readProgress(repository, restore, searchesBase, stuckSequence),
        progress -> {
          isReading = false;
          if (!getRestore().getStandby().getIsFinal() && !applyProgress(progress) && isLastRead) {
            editStandby().setIsFinal(true);
          }
          context.proposeChanges();
        });
  }

  /** Blocks. A partition cannot load the record {@code stuckSequence}. */
  private Progress readProgress(
      BackupRepository repository, Restore restore, boolean searchesBase, long stuckSequence)
      throws IOException {
    ArchiveFiles files = repository.getArchive(primaryId);
    // It is read first, so every record before its sequence has been written.
    BackupManifest newestBase = searchesBase ? repository.findNewestBase(primaryId) : null;
    long sequence = Math.max(restore.getLastSequence() + 1, restore.getFirstSequence());
    ArchiveRecord last = null;
    boolean hasGap = false;
    for (int count = 0; count < MAX_RECORDS_PER_READ && !hasGap; sequence++) {
      ArchiveRecord record;
      try {
        record = files.findRecord(sequence);
      } catch (InvalidBackupException damage) {
        hasGap = true;
        break;
      }
      if (record == null) {
        break;
      }
      hasGap = !ArchiveFiles.isChainedFrom(record.getStartSequence(), restore.getFirstSequence());
      if (!hasGap && record.getCut().getCheckpoint() >= restore.getCheckpoint()) {
        last = record;
        count++;
      }
    }
    if (newestBase == null
        || newestBase.getArchiveSequence() <= restore.getFirstSequence()
        || newestBase.getArchiveSequence()
            <= Math.min(stuckSequence, last == null ? sequence : Long.MAX_VALUE)) {
      return new Progress(last, null, List.of(), hasGap);
    }
    List<Deployment> summaries = new ArrayList<>();
    for (StoredObject object : newestBase.getDeploymentsList()) {
      new DeploymentObject(repository.getBackup(newestBase.getId()), object)
          .readDeployments()
          .forEach(entry -> summaries.add(Deployments.createSummary(entry)));
    }
    return new Progress(
        files.findLastRecord(newestBase, Long.MAX_VALUE), newestBase, summaries, false);
  }

  /** Returns false if the archive has nothing that the standby could ever load. */
  private boolean applyProgress(Progress progress) {
    BackupManifest base = progress.base();
    ArchiveRecord last = progress.last();
    BackupManifest cut = last == null ? base : last.getCut();
    if (cut == null) {
      if (progress.hasGap() && obstacle.isEmpty()) {
        obstacle = "the archive has stopped or has a gap, so the standby waits for the next backup";
      }
      return false;
    }
    if (cut.getFeatureLevel() > state.getHeader().getFeatureLevel()) {
      obstacle =
          "the primary has feature level %d; upgrade and finalize the standby"
              .formatted(cut.getFeatureLevel());
      return true;
    }
    if (base != null && !context.deployments().isPrefixOf(progress.summaries())) {
      obstacle =
          "the primary has lost deployments that the standby has; replace the standby by a new one";
      return false;
    }
    obstacle = "";
    Restore.Builder restore = state.editHeader().getRestoreBuilder();
    if (base == null) {
      RestorePoint.advanceTo(restore, requireNonNull(last));
    } else {
      restore.getStandbyBuilder().clearIsSealed();
      new RestorePoint(base, last).copyTo(restore);
      restore.setBaseNumber(restore.getBaseNumber() + 1).getStandbyBuilder().clearLoadedMillis();
      onBaseReplaced.run();
    }
    return true;
  }

  private Restore getRestore() {
    return state.getHeader().getRestore();
  }

  private Standby.Builder editStandby() {
    return state.editHeader().getRestoreBuilder().getStandbyBuilder();
  }
}
