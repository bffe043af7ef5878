package io.tierflow.archive;

import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.protocol.schema.Ancestor;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the newest point of a store up to a time. Among several clusters, that is the point whose
 * history contains or has replaced the points of all others. After a fork there is none. All
 * methods block.
 */
final class PointSelector {
  private final BackupRepository repository;
  private final String location;
  private final long limitMillis;

  /**
   * What the store has of one cluster up to the limit.
   *
   * @param ids the newest first
   * @param point null if {@code problem} prevents its selection
   * @param checkpoint of {@code point}, or else the newest that the intact files show
   * @param timeMillis likewise
   */
  private record History(
      List<BackupId> ids,
      @Nullable RestorePoint point,
      @Nullable InvalidBackupException problem,
      long checkpoint,
      long timeMillis) {
    long getClusterId() {
      return ids.getFirst().clusterId();
    }
  }

  /** {@code location} is that of the manifests, for messages. */
  PointSelector(BackupRepository repository, String location, long limitMillis) {
    this.repository = repository;
    this.location = location;
    this.limitMillis = limitMillis;
  }

  RestorePoint selectPointOf(BackupId id) throws IOException {
    BackupManifest base = repository.getBackup(id).readManifest();
    if (Manifests.computeLatestMillis(base) > limitMillis) {
      throw createNoPointProblem(List.of(id));
    }
    return continueBackup(id, base);
  }

  RestorePoint selectNewestPoint() throws IOException {
    List<BackupId> ids = repository.listBackups();
    if (ids.isEmpty()) {
      throw new InvalidBackupException(location, "has no manifest of a completed backup");
    }
    Map<Long, List<BackupId>> idsByCluster = new LinkedHashMap<>();
    for (BackupId id : ids.stream().sorted(BackupRepository.CHECKPOINT_ORDER.reversed()).toList()) {
      idsByCluster.computeIfAbsent(id.clusterId(), _ -> new ArrayList<>()).add(id);
    }
    if (idsByCluster.size() > 1) {
      requireOneOrigin(idsByCluster.values().stream().map(List::getFirst).toList());
    }
    List<History> histories = new ArrayList<>();
    for (List<BackupId> clusterIds : idsByCluster.values()) {
      History history = findHistory(clusterIds);
      if (history != null) {
        histories.add(history);
      }
    }
    if (histories.isEmpty()) {
      throw createNoPointProblem(ids);
    }
    for (History history : histories) {
      if (history.point() != null && replacesAll(history, histories)) {
        return history.point();
      }
    }
    throw histories.stream()
        .map(History::problem)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> createForkProblem(histories));
  }

  /**
   * Returns the newest point of the cluster that has the backups {@code ids}, the newest first, or
   * null. The archive of an older backup can lead past a newer one that it does not continue.
   */
  @Nullable RestorePoint findNewestPoint(List<BackupId> ids) throws IOException {
    RestorePoint newest = null;
    for (BackupId id : ids) {
      BackupManifest base = repository.getBackup(id).findValidManifest();
      if (base == null && id.getStartMillis() <= limitMillis) {
        base = repository.getBackup(id).readManifest();
      }
      if (base == null || Manifests.computeLatestMillis(base) > limitMillis) {
        continue;
      }
      RestorePoint point = continueBackup(id, base);
      if (newest == null || point.getCut().getCheckpoint() > newest.getCut().getCheckpoint()) {
        newest = point;
      }
      if (base.getArchiveSequence() != 0 || !hasRecordAfter(id.clusterId(), newest.getCut())) {
        break;
      }
    }
    return newest == null || limitMillis == Long.MAX_VALUE ? newest : findLatestPoint(ids, newest);
  }

  /** If the clocks were behind at {@code newest}, an earlier point is closer to the limit. */
  private RestorePoint findLatestPoint(List<BackupId> ids, RestorePoint newest) throws IOException {
    ArchiveFiles archive = repository.getArchive(ids.getFirst().clusterId());
    List<Long> sequences = archive.listSequences();
    RestorePoint latest = newest;
    for (BackupId id : ids) {
      BackupManifest base =
          id.checkpoint() < newest.base().getCheckpoint()
              ? repository.getBackup(id).findValidManifest()
              : null;
      if (base != null && Manifests.computeLatestMillis(base) <= limitMillis) {
        RestorePoint point = continueIfIntact(archive, base, sequences);
        latest = point.getCut().getCutMillis() > latest.getCut().getCutMillis() ? point : latest;
      }
    }
    return latest;
  }

  private RestorePoint continueIfIntact(
      ArchiveFiles archive, BackupManifest base, List<Long> sequences) throws IOException {
    try {
      return new RestorePoint(base, archive.findLastRecord(base, limitMillis, sequences));
    } catch (InvalidBackupException problem) {
      return new RestorePoint(base, null);
    }
  }

  private RestorePoint continueBackup(BackupId id, BackupManifest base) throws IOException {
    return new RestorePoint(
        base, repository.getArchive(id.clusterId()).findLastRecord(base, limitMillis));
  }

  private boolean hasRecordAfter(long clusterId, BackupManifest cut) throws IOException {
    BackupManifest last = findLastCut(clusterId);
    return last != null && last.getCheckpoint() > cut.getCheckpoint();
  }

  /** Returns the cut of the newest valid record that has one. The end of a chain has none. */
  private @Nullable BackupManifest findLastCut(long clusterId) throws IOException {
    ArchiveFiles archive = repository.getArchive(clusterId);
    for (long sequence : archive.listSequences().reversed()) {
      ArchiveRecord record = archive.findValidRecord(sequence);
      if (record != null && record.getCut().getCheckpoint() != 0) {
        return record.getCut();
      }
    }
    return null;
  }

  private @Nullable History findHistory(List<BackupId> ids) throws IOException {
    try {
      RestorePoint point = findNewestPoint(ids);
      return point == null
          ? null
          : new History(
              ids, point, null, point.getCut().getCheckpoint(), point.getCut().getCutMillis());
    } catch (InvalidBackupException problem) {
      BackupId newest = ids.getFirst();
      BackupManifest last =
          Objects.requireNonNullElse(
              findLastCut(newest.clusterId()), BackupManifest.getDefaultInstance());
      return new History(
          ids,
          null,
          problem,
          Math.max(newest.checkpoint(), last.getCheckpoint()),
          Math.max(newest.getStartMillis(), last.getCutMillis()));
    }
  }

  private void requireOneOrigin(List<BackupId> newestIds) throws IOException {
    Set<Long> originIds = new HashSet<>();
    for (BackupId id : newestIds) {
      BackupManifest manifest = repository.getBackup(id).findValidManifest();
      if (manifest != null) {
        originIds.add(manifest.getOriginClusterId());
      }
    }
    if (originIds.size() > 1) {
      throw new InvalidBackupException(
          location,
          "has backups of unrelated clusters. Choose one with --backup, such as one of "
              + newestIds);
    }
  }

  private boolean replacesAll(History history, List<History> histories) throws IOException {
    for (History other : histories) {
      if (other.getClusterId() != history.getClusterId() && !replacesHistory(history, other)) {
        return false;
      }
    }
    return true;
  }

  private boolean replacesHistory(History history, History other) throws IOException {
    BackupManifest cut = Objects.requireNonNull(history.point()).getCut();
    List<Ancestor> ancestors = cut.getAncestorsList();
    for (Ancestor ancestor : ancestors) {
      if (ancestor.getClusterId() == other.getClusterId()
          && other.checkpoint() <= ancestor.getCheckpoint()) {
        return true;
      }
    }
    List<Long> lineageIds =
        new ArrayList<>(ancestors.stream().map(Ancestor::getClusterId).toList());
    lineageIds.add(history.getClusterId());
    if (!lineageIds.contains(other.getClusterId())
        && lineageIds.getFirst() != cut.getOriginClusterId()) {
      // Below feature level 5 a backup lists no ancestors, so only the times order the clusters.
      long knownSinceMillis =
          ancestors.isEmpty()
              ? history.ids().getLast().getStartMillis()
              : ancestors.getFirst().getCutMillis();
      if (other.timeMillis() < knownSinceMillis) {
        return true;
      }
    }
    // A promotion has given up whatever the fenced cluster has written since.
    return lineageIds.contains(repository.getArchive(other.getClusterId()).findSuccessorId());
  }

  private InvalidBackupException createForkProblem(List<History> histories) {
    List<String> options =
        histories.stream()
            .map(history ->
                "'--backup %s --time %s'"
                    .formatted(
                        Objects.requireNonNull(history.point()).base().getId(),
                        Instant.ofEpochMilli(history.timeMillis())))
            .toList();
    return new InvalidBackupException(
        location,
        "has clusters whose histories have forked, so none has all work. Their newest points are %s. Choose one; 'standby start' takes only --backup"
            .formatted(String.join(" and ", options)));
  }

  private InvalidBackupException createNoPointProblem(List<BackupId> ids) throws IOException {
    long oldestMillis = Long.MAX_VALUE;
    for (BackupId id : ids) {
      oldestMillis = Math.min(oldestMillis, repository.getBackup(id).readManifest().getCutMillis());
    }
    return new InvalidBackupException(
        location,
        "has no point up to %s; the oldest is %s"
            .formatted(Instant.ofEpochMilli(limitMillis), Instant.ofEpochMilli(oldestMillis)));
  }
}
