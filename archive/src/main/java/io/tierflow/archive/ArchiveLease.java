package io.tierflow.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.schema.BackupState;
import io.tierflow.protocol.schema.FormerArchive;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The right of one node to serve. Each read that finds no fence in the archive extends it from the
 * start of that read, so it ends before a standby has waited after its fence. It depends on no
 * leadership, so a failover needs no read. It needs each store at which a standby may rely on it.
 * Confined to its event loop, except for {@link #isValid}.
 */
public final class ArchiveLease {
  public static final long DURATION_MILLIS = 30_000;

  /** The rates of two machines' clocks may differ by a sixth. */
  public static final long PROMOTION_DELAY_MILLIS = 35_000;

  private static final long RENEWAL_INTERVAL_MILLIS = 5_000;
  private static final long RETRY_DELAY_MILLIS = 1_000;

  /**
   * Renewals keep their interval while each takes up to a lease's duration, and a store that hangs
   * does not take all threads.
   */
  private static final long MAX_PENDING_READ_COUNT = DURATION_MILLIS / RENEWAL_INTERVAL_MILLIS;

  private final EventLoop loop;
  private final ArchiveAccess archives;
  private final Map<Store, Renewal> renewalByStore = new LinkedHashMap<>();

  /** An uptime, which includes suspensions. It stays when the last store is no longer needed. */
  private volatile long endMillis = Long.MIN_VALUE;

  private record Store(String location, long storeId) {}

  /** The lease at one store. */
  private final class Renewal {
    final ArchiveClient client;
    final long clusterId;
    final long storeId;
    boolean isRequired;
    int pendingReadCount;
    long storeEndMillis = Long.MIN_VALUE;
    long nextReadMillis = Long.MIN_VALUE;

    Renewal(Store store, long clusterId) {
      this.clusterId = clusterId;
      storeId = store.storeId();
      client = archives.openClient(loop, store.location(), ArchiveAccess.Purpose.FENCING);
    }

    void renewPeriodically() {
      if (pendingReadCount < MAX_PENDING_READ_COUNT && getUptimeMillis() >= nextReadMillis) {
        readFence();
      }
      client.runLater(MILLISECONDS.toNanos(RETRY_DELAY_MILLIS), this::renewPeriodically);
    }

    void readFence() {
      AtomicLong startMillis = new AtomicLong();
      Runnable recordStart = () -> startMillis.set(getUptimeMillis());
      nextReadMillis = getUptimeMillis() + RENEWAL_INTERVAL_MILLIS;
      pendingReadCount++;
      client.callOnce(
          repository -> repository.getArchive(clusterId).readSuccessorId(storeId, recordStart) == 0,
          isRenewed -> {
            pendingReadCount--;
            storeEndMillis =
                isRenewed
                    ? Math.max(storeEndMillis, startMillis.get() + DURATION_MILLIS)
                    : Long.MIN_VALUE;
            updateEnd();
          },
          _ -> {
            pendingReadCount--;
            nextReadMillis = Long.MIN_VALUE;
          });
    }
  }

  public ArchiveLease(EventLoop loop, ArchiveAccess archives) {
    this.loop = loop;
    this.archives = archives;
  }

  /** Thread-safe. */
  public boolean isValid() {
    return getUptimeMillis() < endMillis;
  }

  public void onMetadata(Metadata metadata) {
    BackupState backups = metadata.getBackups();
    Map<Store, Boolean> isRequiredByStore = new LinkedHashMap<>();
    if (backups.getSchedule().getArchive().getUsesLease()) {
      isRequiredByStore.put(
          new Store(
              backups.getSchedule().getSettings().getLocation(), backups.getArchive().getStoreId()),
          backups.getArchive().getRequiresLease());
    }
    for (FormerArchive former : backups.getFormerArchivesList()) {
      if (former.getRequiresLease()) {
        isRequiredByStore.put(new Store(former.getLocation(), former.getStoreId()), true);
      }
    }
    for (Store store : List.copyOf(renewalByStore.keySet())) {
      if (!isRequiredByStore.containsKey(store)) {
        requireNonNull(renewalByStore.remove(store)).client.close();
      }
    }
    isRequiredByStore.forEach((store, isRequired) ->
        renewalByStore.computeIfAbsent(store, _ -> startRenewal(store, metadata.getClusterId()))
                .isRequired =
            isRequired);
    updateEnd();
  }

  private Renewal startRenewal(Store store, long clusterId) {
    Renewal renewal = new Renewal(store, clusterId);
    renewal.renewPeriodically();
    return renewal;
  }

  /** A store that is not required yet counts only alone, so that the lease is ready in time. */
  private void updateEnd() {
    boolean isAnyRequired =
        renewalByStore.values().stream().anyMatch(renewal -> renewal.isRequired);
    renewalByStore.values().stream()
        .filter(renewal -> renewal.isRequired || !isAnyRequired)
        .mapToLong(renewal -> renewal.storeEndMillis)
        .min()
        .ifPresent(millis -> endMillis = millis);
  }

  private long getUptimeMillis() {
    return loop.getWallClock().getUptimeMillis();
  }
}
