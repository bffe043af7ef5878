package io.tierflow.archive;

import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * The right of one event loop's partitions to serve. Each read that finds no fence in the archive
 * extends it from the start of that read, so it ends before a standby has waited after its fence.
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
  private @Nullable ArchiveClient archive;
  private String location = "";
  private int pendingReadCount;

  /** Uptimes, which include suspensions. */
  private long endMillis = Long.MIN_VALUE;

  private long renewalMillis;

  public ArchiveLease(EventLoop loop) {
    this.loop = loop;
  }

  public boolean isValid() {
    return getUptimeMillis() < endMillis;
  }

  /** It does not depend on a leadership, so a failover needs no read. */
  public void renewIfDue(ArchiveAccess archives, Metadata metadata) {
    BackupSchedule schedule = metadata.getBackups().getSchedule();
    String current =
        schedule.getArchive().getUsesLease() ? schedule.getSettings().getLocation() : "";
    if (!current.equals(location)) {
      if (archive != null) {
        archive.close();
      }
      location = current;
      archive = current.isEmpty() ? null : archives.openClient(loop, current);
      pendingReadCount = 0;
      renewalMillis = Long.MIN_VALUE;
    }
    if (archive != null
        && pendingReadCount < MAX_PENDING_READ_COUNT
        && getUptimeMillis() >= renewalMillis) {
      readFence(archive, metadata.getClusterId());
    }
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
          renewalMillis = Math.min(renewalMillis, getUptimeMillis() + RETRY_DELAY_MILLIS);
        });
  }

  private long getUptimeMillis() {
    return loop.getWallClock().getUptimeMillis();
  }
}
