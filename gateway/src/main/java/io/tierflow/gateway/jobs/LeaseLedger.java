package io.tierflow.gateway.jobs;

import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.ReturnJob;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Settles each lease once: a lease that may have reached a worker is never returned, and one that
 * was returned is never delivered. Memory is bounded by evicting the earliest deadlines; a lease at
 * or below an evicted deadline is left to expire.
 */
final class LeaseLedger {
  /** A lease that the gateway has received or returned. */
  static final class Entry {
    final long deadlineMillis;
    final long jobKey;
    final long leaseId;

    /** The stream whose capacity the job occupies. */
    @Nullable StreamWorker stream;

    boolean isReturnInFlight;

    Entry(Lease lease) {
      deadlineMillis = lease.getDeadlineMillis();
      jobKey = lease.getJobKey();
      leaseId = lease.getLeaseId();
    }
  }

  private static final Comparator<Entry> DEADLINE_ORDER =
      Comparator.comparingLong((Entry entry) -> entry.deadlineMillis)
          .thenComparingLong(entry -> entry.jobKey)
          .thenComparingLong(entry -> entry.leaseId);

  private final JobHost host;
  private final JobSettings settings;

  /** Leases that are held for a worker, or were delivered and are not known to have ended. */
  private final NavigableSet<Entry> received = new TreeSet<>(DEADLINE_ORDER);

  private final Map<Long, Entry> receivedByJobKey = new HashMap<>();
  private final TreeMap<Entry, Entry> returned = new TreeMap<>(DEADLINE_ORDER);

  /** The highest deadline of an evicted received lease. Offers up to it are ignored. */
  private long receivedWatermarkMillis;

  /** The highest deadline of an evicted returned lease. Pushes up to it are ignored. */
  private long returnedWatermarkMillis;

  long returnedJobCount;

  LeaseLedger(JobHost host, JobSettings settings) {
    this.host = host;
    this.settings = settings;
  }

  boolean isEmpty() {
    return received.isEmpty() && returned.isEmpty();
  }

  /** Records a pushed lease. Returns null if it must not be delivered. */
  @Nullable Entry receiveLease(Lease lease) {
    Entry entry = new Entry(lease);
    if (entry.deadlineMillis <= returnedWatermarkMillis
        || returned.containsKey(entry)
        || !received.add(entry)) {
      return null;
    }
    Entry previous = receivedByJobKey.put(entry.jobKey, entry);
    if (previous != null) {
      // It stays in `received`: after a slot move, pushes of two leases can arrive in either order.
      releaseStream(previous);
    }
    if (received.size() > settings.maxRememberedLeases()) {
      evictEarliestDelivery();
    }
    return entry;
  }

  /** Returns an offered lease, unless its push arrived or may have arrived. */
  void settleOffer(Lease lease) {
    if (lease.getDeadlineMillis() > receivedWatermarkMillis
        && !received.contains(new Entry(lease))) {
      returnLease(lease);
    }
  }

  /** Returns a lease that certainly was not delivered, and never will be. */
  void returnLease(Lease lease) {
    Entry entry = new Entry(lease);
    Entry stored = received.ceiling(entry);
    if (stored != null && DEADLINE_ORDER.compare(stored, entry) == 0) {
      removeDelivery(stored);
    }
    if (returned.size() < settings.maxRememberedLeases()) {
      returned.putIfAbsent(entry, entry);
    }
    Entry returnedEntry = returned.get(entry);
    if (returnedEntry != null && !returnedEntry.isReturnInFlight) {
      returnedEntry.isReturnInFlight = true;
      returnedJobCount++;
      ReturnJob.Builder command =
          ReturnJob.newBuilder().setJobKey(entry.jobKey).setLeaseId(entry.leaseId);
      host.startCommand(
          Request.newBuilder().setReturnJob(command),
          result -> returnedEntry.isReturnInFlight = false);
    }
  }

  @Nullable Entry findLatestLease(long jobKey) {
    return receivedByJobKey.get(jobKey);
  }

  /** Removes a lease that has ended. If a late offer names it, its return has no effect. */
  void removeDelivery(Entry entry) {
    received.remove(entry);
    receivedByJobKey.remove(entry.jobKey, entry);
    releaseStream(entry);
  }

  void removeExpiredLeases(long partitionTimeMillis) {
    while (!received.isEmpty() && received.getFirst().deadlineMillis <= partitionTimeMillis) {
      evictEarliestDelivery();
    }
    while (!returned.isEmpty() && returned.firstKey().deadlineMillis <= partitionTimeMillis) {
      returnedWatermarkMillis =
          Math.max(returnedWatermarkMillis, returned.pollFirstEntry().getKey().deadlineMillis);
    }
  }

  private void evictEarliestDelivery() {
    Entry earliest = received.getFirst();
    receivedWatermarkMillis = Math.max(receivedWatermarkMillis, earliest.deadlineMillis);
    removeDelivery(earliest);
  }

  /** Frees the capacity that the job occupies in a stream. */
  static void releaseStream(Entry entry) {
    if (entry.stream != null) {
      entry.stream.releaseLease(entry);
      entry.stream = null;
    }
  }
}
