package io.tierflow.gateway.jobs;

import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.ReturnJob;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Settles each lease once: a lease that may have reached a worker is never returned, and one that
 * was returned is never delivered. Memory is bounded by evicting the earliest deadlines; a lease at
 * or below an evicted deadline is left to expire.
 */
final class LeaseLedger {
  private static final int GATHERING_FEATURE_LEVEL = 5;

  private record Entry(long deadlineMillis, long jobKey, long leaseId) {
    Entry(Lease lease) {
      this(lease.getDeadlineMillis(), lease.getJobKey(), lease.getLeaseId());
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

  /** Offered leases that were returned before their push arrived. A lease is pushed only once. */
  private final NavigableSet<Entry> returned = new TreeSet<>(DEADLINE_ORDER);

  private final Set<Entry> runningReturns = new HashSet<>();

  /** The leases that are held for a worker or being returned, with what to run when that ends. */
  private final Map<Entry, List<Runnable>> unsettled = new HashMap<>();

  /** The leases that a poll has gathered, with what to run when they are delivered or returned. */
  private final Map<Entry, List<Runnable>> gathered = new HashMap<>();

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

  /** Records a pushed lease. Returns false if it must not be delivered. */
  boolean receiveLease(Lease lease) {
    Entry entry = new Entry(lease);
    if (entry.deadlineMillis <= returnedWatermarkMillis
        || returned.contains(entry)
        || !received.add(entry)) {
      return false;
    }
    if (received.size() > settings.maxRememberedLeases()) {
      evictEarliestDelivery();
    }
    unsettled.putIfAbsent(entry, new ArrayList<>());
    return true;
  }

  /** If {@code lease} is unsettled, {@code session} reports its last event as unsettled too. */
  void trackLease(Lease lease, JobSession session) {
    Entry entry = new Entry(lease);
    List<Runnable> listeners = unsettled.get(entry);
    if (listeners != null) {
      listeners.add(session.trackLease());
    } else if (gathered.containsKey(entry)) {
      gathered.get(entry).add(session.trackGatheredLease());
    }
  }

  /** Call when a poll will take {@code lease} once it has gathered its other jobs. */
  void gatherLease(Lease lease, JobSession session) {
    Entry entry = new Entry(lease);
    if (unsettled.containsKey(entry) && host.getFeatureLevel() >= GATHERING_FEATURE_LEVEL) {
      gathered.put(entry, new ArrayList<>(List.of(session.trackGatheredLease())));
    }
    runListeners(unsettled.remove(entry));
  }

  boolean isSettled(Lease lease) {
    return !unsettled.containsKey(new Entry(lease));
  }

  /** Runs {@code listener} once {@code lease} is settled, which may be now. */
  void runWhenSettled(Lease lease, Runnable listener) {
    List<Runnable> listeners = unsettled.get(new Entry(lease));
    if (listeners == null) {
      listener.run();
    } else {
      listeners.add(listener);
    }
  }

  /** Runs {@code onSettled} in a later task, unless {@code jobs} is empty. */
  void runWhenSettled(List<LeasedJob> jobs, Runnable onSettled) {
    Set<Lease> running = new HashSet<>();
    jobs.forEach(job -> running.add(job.getLease()));
    for (LeasedJob job : jobs) {
      runWhenSettled(
          job.getLease(),
          () -> {
            if (running.remove(job.getLease()) && running.isEmpty()) {
              host.deferCallback(onSettled);
            }
          });
    }
  }

  /** Call when {@code lease} has been assigned to a worker. */
  void settleLease(Lease lease) {
    Entry entry = new Entry(lease);
    runListeners(unsettled.remove(entry));
    runListeners(gathered.remove(entry));
  }

  private static void runListeners(@Nullable List<Runnable> listeners) {
    if (listeners != null) {
      listeners.forEach(Runnable::run);
    }
  }

  /** Returns an offered lease, unless its push arrived or may have arrived. */
  void settleOffer(Lease lease) {
    Entry entry = new Entry(lease);
    if (entry.deadlineMillis > receivedWatermarkMillis
        && !received.contains(entry)
        && (returned.contains(entry) || returned.size() < settings.maxRememberedLeases())) {
      returned.add(entry);
      returnLease(lease);
    }
  }

  /**
   * Returns a lease that certainly was not delivered, and never will be. It is settled once the
   * partition has answered.
   */
  void returnLease(Lease lease) {
    Entry entry = new Entry(lease);
    received.remove(entry);
    if (runningReturns.contains(entry)) {
      return;
    }
    if (runningReturns.size() >= settings.maxRememberedLeases()) {
      settleLease(lease);
      return;
    }
    runningReturns.add(entry);
    unsettled.putIfAbsent(entry, new ArrayList<>());
    returnedJobCount++;
    ReturnJob.Builder command =
        ReturnJob.newBuilder().setJobKey(entry.jobKey).setLeaseId(entry.leaseId);
    host.startCommand(
        Request.newBuilder().setReturnJob(command),
        _ -> {
          runningReturns.remove(entry);
          settleLease(lease);
        });
  }

  /** Removes a lease that has ended. If a late offer names it, its return has no effect. */
  void removeLease(Lease lease) {
    received.remove(new Entry(lease));
  }

  /** No slot's time is behind {@code partitionTimeMillis}. */
  void removeExpiredLeases(long partitionTimeMillis) {
    while (!received.isEmpty() && received.getFirst().deadlineMillis <= partitionTimeMillis) {
      evictEarliestDelivery();
    }
    while (!returned.isEmpty() && returned.getFirst().deadlineMillis <= partitionTimeMillis) {
      returnedWatermarkMillis =
          Math.max(returnedWatermarkMillis, returned.removeFirst().deadlineMillis);
    }
  }

  private void evictEarliestDelivery() {
    receivedWatermarkMillis =
        Math.max(receivedWatermarkMillis, received.removeFirst().deadlineMillis);
  }
}
