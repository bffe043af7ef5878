package io.tierflow.control.backup;

import static java.util.Objects.requireNonNull;

import io.tierflow.archive.ArchiveAccess.Purpose;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.ArchiveFiles;
import io.tierflow.control.placement.RefusalException;
import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.Fencing;
import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.BackupState;
import io.tierflow.protocol.schema.FormerArchive;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * Ends the archives that the schedule has left. A standby relies on the lease that the newest
 * record states, so the nodes keep that lease until the store has a record without it. The primary
 * writes that record and then reads the fence, and a standby does the reverse, so one of them sees
 * the other.
 */
final class FormerArchives {
  /** Of archives without a lease, whose stores may be gone for good. */
  private static final int MAX_OPTIONAL_COUNT = 4;

  private final CoordinatorContext context;
  private final ClusterState state;
  private final LongConsumer onFenced;
  private final Map<FormerArchive, ArchiveClient> clientByArchive = new LinkedHashMap<>();

  FormerArchives(CoordinatorContext context, LongConsumer onFenced) {
    this.context = context;
    this.onFenced = onFenced;
    state = context.state();
  }

  /** Call it before the state has the {@code next} schedule. */
  void changeSchedule(BackupSchedule next, boolean leavesArchive) throws RefusalException {
    String refusal = Fencing.findScheduleRefusal(state.getHeader(), next);
    if (refusal != null) {
      throw new RefusalException(refusal);
    }
    BackupState backups = state.getHeader().getBackups();
    List<FormerArchive> archives = new ArrayList<>(backups.getFormerArchivesList());
    if (leavesArchive) {
      archives.add(
          FormerArchive.newBuilder()
              .setLocation(backups.getSchedule().getSettings().getLocation())
              .setStoreId(backups.getArchive().getStoreId())
              .setRequiresLease(backups.getArchive().getRequiresLease())
              .build());
    }
    if (!Fencing.keepsLeases(next)) {
      archives.replaceAll(archive -> archive.toBuilder().clearRequiresLease().build());
    }
    List<FormerArchive> optional =
        archives.stream().filter(archive -> !archive.getRequiresLease()).toList();
    if (state.getHeader().getFeatureLevel() >= Fencing.FEATURE_LEVEL) {
      optional
          .subList(0, Math.max(0, optional.size() - MAX_OPTIONAL_COUNT))
          .forEach(archives::remove);
      setArchives(archives.stream().distinct().toList());
      // A running call may have stored its record before the last ones of an equal archive.
      stop();
    } else {
      // The metadata cannot list them, so only this leader tries.
      archives.forEach(archive -> clientByArchive.computeIfAbsent(archive, this::startEnding));
    }
  }

  void onTick() {
    BackupState backups = state.getHeader().getBackups();
    if (state.getHeader().getFeatureLevel() < Fencing.FEATURE_LEVEL) {
      return;
    }
    for (FormerArchive archive : List.copyOf(clientByArchive.keySet())) {
      if (!backups.getFormerArchivesList().contains(archive)) {
        requireNonNull(clientByArchive.remove(archive)).close();
      }
    }
    if (backups.getSuccessorClusterId() == 0) {
      backups
          .getFormerArchivesList()
          .forEach(archive -> clientByArchive.computeIfAbsent(archive, this::startEnding));
    }
  }

  void stop() {
    clientByArchive.values().forEach(ArchiveClient::close);
    clientByArchive.clear();
  }

  Optional<String> describeWait() {
    return clientByArchive.entrySet().stream()
        .filter(
            entry -> entry.getKey().getRequiresLease() && !entry.getValue().getFailure().isEmpty())
        .findFirst()
        .map(entry ->
            "the nodes need the lease of the former location %s until its end is stored there, or the schedule is set with '--fencing manual'; %s"
                .formatted(entry.getKey().getLocation(), entry.getValue().getFailure()));
  }

  private ArchiveClient startEnding(FormerArchive archive) {
    long clusterId = state.getHeader().getClusterId();
    ArchiveClient client = context.openArchive(archive.getLocation(), Purpose.LOG);
    client.callUntilSuccess(
        repository -> {
          ArchiveFiles files = repository.getArchive(clusterId);
          files.requireMarker(archive.getStoreId());
          files.createEndRecord();
          return files.readSuccessorId(archive.getStoreId());
        },
        successorId -> {
          if (successorId != 0) {
            onFenced.accept(successorId);
            return;
          }
          clientByArchive.remove(archive);
          setArchives(
              state.getHeader().getBackups().getFormerArchivesList().stream()
                  .filter(other -> !other.equals(archive))
                  .toList());
        });
    return client;
  }

  private void setArchives(List<FormerArchive> archives) {
    state.editHeader().getBackupsBuilder().clearFormerArchives().addAllFormerArchives(archives);
  }
}
