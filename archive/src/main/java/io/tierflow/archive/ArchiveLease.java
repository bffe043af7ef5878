package io.tierflow.archive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * The right of one node to serve. Each read that finds no fence in the archive extends it from the
 * start of that read, so it ends before a standby has waited after its fence. It depends on no
 * leadership, so a failover needs no read. Confined to its event loop, except for {@link #isValid}.
 */
public final class ArchiveLease {
  public static final long DURATION_MILLIS = 30_000;

  /** The rates of two machines' clocks may differ by a sixth. */
  public static final long PROMOTION_DELAY_MILLIS = 35_000;

  private static final long RENEWAL_INTERVAL_MILLIS = 5_000;
  private static final long RETRY_DELAY_MILLIS = 1_000;

  /**
   * One call that hangs must not end the lease, and a store that hangs must not take all threads.
   */
  private static final int MAX_PENDING_READ_COUNT = 3;

  private final EventLoop loop;
  private final ArchiveAccess archives;
  private @Nullable ArchiveClient archive;
  private String location = "";
  private int pendingReadCount;

  /** Uptimes, which include suspensions. */
  private volatile long endMillis = Long.MIN_VALUE;

  private long renewalMillis;

  public ArchiveLease(EventLoop loop, ArchiveAccess archives) {
    this.loop = loop;
    this.archives = archives;
  }

  /** Thread-safe. */
  public boolean isValid() {
    return getUptimeMillis() < endMillis;
  }

  public void onMetadata(Metadata metadata) {
    BackupSchedule schedule = metadata.getBackups().getSchedule();
    String current =
        schedule.getArchive().getUsesLease() ? schedule.getSettings().getLocation() : "";
    if (current.equals(location)) {
      return;
    }
    if (archive != null) {
      archive.close();
    }
    location = current;
    archive = current.isEmpty() ? null : archives.openClient(loop, current);
    pendingReadCount = 0;
    renewalMillis = Long.MIN_VALUE;
    if (archive != null) {
      renewPeriodically(archive, metadata.getClusterId());
    }
  }

  private void renewPeriodically(ArchiveClient client, long clusterId) {
    if (pendingReadCount < MAX_PENDING_READ_COUNT && getUptimeMillis() >= renewalMillis) {
      readFence(client, clusterId);
    }
    client.runLater(
        MILLISECONDS.toNanos(RETRY_DELAY_MILLIS), () -> renewPeriodically(client, clusterId));
  }

  private void readFence(ArchiveClient client, long clusterId) {
    long startMillis = getUptimeMillis();
    renewalMillis = startMillis + RENEWAL_INTERVAL_MILLIS;
    pendingReadCount++;
    client.callOnce(
        repository -> {
          ArchiveFiles files = repository.getArchive(clusterId);
          long successorId = files.findSuccessorId();
          files.requireMarker();
          return successorId == 0;
        },
        isRenewed -> {
          pendingReadCount--;
          endMillis =
              isRenewed ? Math.max(endMillis, startMillis + DURATION_MILLIS) : Long.MIN_VALUE;
        },
        _ -> {
          pendingReadCount--;
          renewalMillis = Long.MIN_VALUE;
        });
  }

  private long getUptimeMillis() {
    return loop.getWallClock().getUptimeMillis();
  }
}
