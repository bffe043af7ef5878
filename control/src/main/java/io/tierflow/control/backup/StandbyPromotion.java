package io.tierflow.control.backup;

import io.tierflow.archive.ArchiveAccess.Purpose;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.ArchiveFiles;
import io.tierflow.archive.ArchiveLease;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.PrimaryHeartbeat;
import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.schema.Standby;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Fences the primary, and decides when a promotion stops waiting for its last cut. */
final class StandbyPromotion {
  private static final long HEARTBEAT_READ_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final CoordinatorContext context;
  private final ClusterState state;
  private final ArchiveClient archive;
  private final long primaryId;
  private boolean isFencing;

  /** Set once this leader has seen its fence in the store. */
  private boolean hasFence;

  private boolean primaryHasLease;
  private PrimaryHeartbeat heartbeat = PrimaryHeartbeat.getDefaultInstance();

  /** When this leader saw its fence, or the last change of the heartbeat. */
  private long contactNanos;

  /** From then to the start of the last read that found no change. */
  private long silentMillis;

  StandbyPromotion(CoordinatorContext context, String location, long primaryId) {
    this.context = context;
    this.primaryId = primaryId;
    state = context.state();
    archive = context.openArchive(location, Purpose.FENCING);
  }

  void onTick() {
    if (getPromotion() != Standby.Promotion.NONE && !hasFence && !isFencing) {
      createFence();
    }
  }

  boolean hasFence() {
    return hasFence;
  }

  /** Whether the primary neither serves nor can be expected to archive more. */
  boolean isPrimaryStopped() {
    return hasFence
        && (getPromotion() == Standby.Promotion.PRIMARY_STOPPED
            || (waitsForLease() && silentMillis >= ArchiveLease.PROMOTION_DELAY_MILLIS));
  }

  /** Returns a sequence up to which the fenced primary has written all records, or 0. */
  long getPrimarySequence() {
    return heartbeat.getSequence();
  }

  /**
   * Asks a primary that the promotion waits for. The caller repeats it while it needs the backup.
   */
  void requestBackup(long unusableCheckpoint) {
    if (hasFence && !isPrimaryStopped()) {
      archive.callOnce(
          ArchiveClient.toCall(
              repository -> repository.getArchive(primaryId).requestBackup(unusableCheckpoint)),
          _ -> {},
          _ -> {});
    }
  }

  /** Returns the empty string unless a promotion is in progress. */
  String describeWait() {
    if (getPromotion() == Standby.Promotion.NONE) {
      return "";
    }
    if (!hasFence) {
      String failure = archive.getFailure();
      return "writing the fence" + (failure.isEmpty() ? "" : "; " + failure);
    }
    if (isPrimaryStopped()) {
      return "reading the end of the archive";
    }
    long remainingSeconds = Math.ceilDiv(ArchiveLease.PROMOTION_DELAY_MILLIS - silentMillis, 1000);
    if (heartbeat.getNonce() != 0) {
      return "waiting for the last work of the primary, which has read the fence%s. See its 'tierflow status', or add --primary-stopped to give that work up"
          .formatted(
              waitsForLease()
                  ? ", or until it has been silent for another %d s".formatted(remainingSeconds)
                  : "");
    }
    return waitsForLease()
        ? "waiting until the primary has stopped serving, or its lease has ended in %d s"
            .formatted(remainingSeconds)
        : "waiting until the primary has stopped serving. If it is down and stays down, add --primary-stopped";
  }

  void close() {
    archive.close();
  }

  private boolean waitsForLease() {
    return getPromotion() == Standby.Promotion.FENCED && primaryHasLease;
  }

  /** An invalid newest record states no lease. */
  private void createFence() {
    long ownId = state.getHeader().getClusterId();
    isFencing = true;
    archive.callUntilSuccess(
        repository -> {
          ArchiveFiles files = repository.getArchive(primaryId);
          if (!files.createFence(ownId)) {
            return Optional.<Boolean>empty();
          }
          ArchiveRecord newest = files.findValidRecord(files.findLastSequence());
          return Optional.of(newest != null && newest.getRequiresLease());
        },
        statesLease -> {
          isFencing = false;
          if (statesLease.isEmpty()) {
            state
                .editHeader()
                .getRestoreBuilder()
                .getStandbyBuilder()
                .clearPromotion()
                .setRefusal("another standby of the primary is promoted");
            return;
          }
          hasFence = true;
          primaryHasLease = statesLease.get();
          contactNanos = context.loop().getMonotonicNanos();
          readHeartbeat();
        });
  }

  private void readHeartbeat() {
    long startNanos = context.loop().getMonotonicNanos();
    archive.callUntilSuccess(
        repository -> repository.getArchive(primaryId).readHeartbeat(),
        current -> {
          if (current.getNonce() == 0 || current.equals(heartbeat)) {
            silentMillis = (startNanos - contactNanos) / 1_000_000;
          } else {
            heartbeat = current;
            contactNanos = context.loop().getMonotonicNanos();
            silentMillis = 0;
          }
          archive.runLater(HEARTBEAT_READ_DELAY_NANOS, this::readHeartbeat);
        });
  }

  private Standby.Promotion getPromotion() {
    return state.getHeader().getRestore().getStandby().getPromotion();
  }
}
