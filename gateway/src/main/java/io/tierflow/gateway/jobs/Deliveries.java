package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.gateway.jobs.JobHost.CommandResult;
import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.UpdateJob;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that this gateway's workers are working on. A job counts until its partition says that
 * its lease has ended, never by its deadline, which a worker can extend through any gateway.
 *
 * <p>The partition usually reports the end. A report can be lost with a leader, so each job is also
 * looked up whenever its age has doubled.
 *
 * <p>If the lookups stay unanswered for a job timeout, the job may stop counting for its stream,
 * which would otherwise get no job of any other partition. Its lease is still looked up.
 *
 * <p>A worker is not told of a cancellation, so such a job can count until the worker's result.
 *
 * <p>During a shutdown, each lookup also confirms the delivery. A partition would otherwise treat
 * the lease like one of a failed gateway, and might end it early.
 */
final class Deliveries {
  private static final long FIRST_CHECK_NANOS = SECONDS.toNanos(1);
  private static final long MAX_CHECK_INTERVAL_NANOS = SECONDS.toNanos(60);
  private static final long DRAINING_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long MAX_CANCELLED_NANOS = DAYS.toNanos(1);
  private static final long CHECK_TIMEOUT_MILLIS = 1_000;
  static final int MAX_RUNNING_CHECKS = 64;

  /** A lease whose job was passed to a worker. */
  static final class Delivery {
    final Lease lease;
    private final Worker worker;
    private final long deliveredNanos;
    private long checkNanos;
    private boolean isCancelled;
    private boolean isConfirmationSent;
    private boolean isConfirmed;
    private boolean usesCapacity = true;
    private boolean hasResult;
    private int pendingResultCount;
    private boolean isUnanswered;

    /** The first of the consecutive unanswered lookups, or the worker's last result if later. */
    private long unansweredSinceNanos;

    private Delivery(Lease lease, Worker worker, long deliveredNanos) {
      this.lease = lease;
      this.worker = worker;
      this.deliveredNanos = deliveredNanos;
    }

    void recordResultStart() {
      hasResult = true;
      pendingResultCount++;
    }

    /** A worker that repeats its result still holds the job. */
    void recordResultEnd(long nowNanos) {
      pendingResultCount--;
      unansweredSinceNanos = nowNanos;
    }

    private void recordLookup(CommandResult result, long nowNanos) {
      unansweredSinceNanos = isUnanswered ? unansweredSinceNanos : nowNanos;
      isUnanswered = result == CommandResult.INCONCLUSIVE;
      if (isUnanswered
          && pendingResultCount == 0
          && nowNanos - unansweredSinceNanos >= getTimeoutNanos()
          && worker.permitsUnconfirmedJobEnd(hasResult)) {
        releaseCapacity(nowNanos);
      }
    }

    private long getTimeoutNanos() {
      return MILLISECONDS.toNanos(worker.subscription.selection.timeoutMillis());
    }

    private void releaseCapacity(long nowNanos) {
      if (usesCapacity) {
        usesCapacity = false;
        worker.finishJob(nowNanos - deliveredNanos);
      }
    }
  }

  private final JobHost host;
  private final LeaseLedger ledger;
  private final int maxCount;
  private final SequencedMap<Long, Delivery> deliveriesByJobKey = new LinkedHashMap<>();
  private final NavigableSet<Delivery> checkSchedule =
      new TreeSet<>(
          Comparator.comparingLong((Delivery delivery) -> delivery.checkNanos)
              .thenComparingLong(delivery -> delivery.lease.getJobKey()));
  private long totalCount;
  private int runningCheckCount;
  private boolean isDraining;

  Deliveries(JobHost host, LeaseLedger ledger, int maxCount) {
    this.host = host;
    this.ledger = ledger;
    this.maxCount = maxCount;
  }

  int getUnfinishedCount() {
    return deliveriesByJobKey.size();
  }

  boolean hasUnsentConfirmation() {
    return isDraining
        && deliveriesByJobKey.values().stream().anyMatch(delivery -> !delivery.isConfirmationSent);
  }

  Stream<Lease> streamUnconfirmedLeases() {
    return deliveriesByJobKey.values().stream()
        .filter(delivery -> !delivery.isConfirmed)
        .map(delivery -> delivery.lease);
  }

  long getTotalCount() {
    return totalCount;
  }

  @Nullable Delivery findDelivery(long jobKey) {
    return deliveriesByJobKey.get(jobKey);
  }

  void addDelivery(Lease lease, Worker worker) {
    Delivery previous = deliveriesByJobKey.get(lease.getJobKey());
    if (previous != null) {
      forgetDelivery(previous);
    } else if (deliveriesByJobKey.size() >= maxCount) {
      forgetDelivery(deliveriesByJobKey.firstEntry().getValue());
    }
    Delivery delivery = new Delivery(lease, worker, host.getNanos());
    deliveriesByJobKey.put(lease.getJobKey(), delivery);
    totalCount++;
    scheduleCheck(delivery);
  }

  /**
   * The worker may hold the job until the {@link ResultAnnouncer} would report its next attempt.
   */
  void recordAnnouncedResult(long jobKey) {
    Delivery delivery = findDelivery(jobKey);
    if (delivery != null) {
      delivery.hasResult = true;
      delivery.unansweredSinceNanos = host.getNanos() + 2 * ResultAnnouncer.INTERVAL_NANOS;
    }
  }

  /** The partition has said that {@code lease} has ended. */
  void endLease(Lease lease) {
    ledger.removeLease(lease);
    forgetLease(lease);
  }

  /** The job no longer exists, and its worker has finished. */
  void endJob(long jobKey) {
    Delivery delivery = findDelivery(jobKey);
    if (delivery != null) {
      endLease(delivery.lease);
    }
  }

  /** The partition has removed the job of {@code lease} without its worker's result. */
  void cancelLease(Lease lease) {
    Delivery delivery = findDelivery(lease);
    if (delivery == null || isDraining || !delivery.worker.countsCancelledJobs()) {
      endLease(lease);
      return;
    }
    ledger.removeLease(lease);
    checkSchedule.remove(delivery);
    delivery.isCancelled = true;
    delivery.checkNanos =
        delivery.deliveredNanos + Math.min(delivery.getTimeoutNanos(), MAX_CANCELLED_NANOS);
    checkSchedule.add(delivery);
  }

  /** Frees the worker's capacity. The ledger still keeps the lease from being returned. */
  void forgetLease(Lease lease) {
    Delivery delivery = findDelivery(lease);
    if (delivery != null) {
      forgetDelivery(delivery);
    }
  }

  private @Nullable Delivery findDelivery(Lease lease) {
    Delivery delivery = findDelivery(lease.getJobKey());
    return delivery != null && delivery.lease.getLeaseId() == lease.getLeaseId() ? delivery : null;
  }

  private void forgetDelivery(Delivery delivery) {
    deliveriesByJobKey.remove(delivery.lease.getJobKey());
    checkSchedule.remove(delivery);
    delivery.releaseCapacity(host.getNanos());
  }

  /** From now on, a shutdown waits for the jobs, so they are looked up often. */
  void startDraining() {
    isDraining = true;
    for (Delivery delivery : deliveriesByJobKey.values()) {
      if (checkSchedule.remove(delivery)) {
        delivery.checkNanos = host.getNanos();
        checkSchedule.add(delivery);
      }
    }
  }

  void startDueChecks() {
    long nowNanos = host.getNanos();
    while (runningCheckCount < MAX_RUNNING_CHECKS
        && !checkSchedule.isEmpty()
        && checkSchedule.first().checkNanos <= nowNanos) {
      Delivery delivery = checkSchedule.removeFirst();
      if (delivery.isCancelled) {
        forgetDelivery(delivery);
        continue;
      }
      boolean isConfirmation = isDraining;
      boolean isFirstConfirmation = isDraining && !delivery.isConfirmationSent;
      delivery.isConfirmationSent = isDraining;
      runningCheckCount++;
      checkLease(
          host,
          delivery.lease,
          isConfirmation,
          result -> {
            delivery.isConfirmed |= isConfirmation && result == CommandResult.APPLIED;
            handleCheckResult(delivery, result);
            if (isFirstConfirmation) {
              startDueChecks();
            }
          });
    }
  }

  /** The result is {@code APPLIED} while {@code lease} lasts. */
  static void checkLease(
      JobHost host, Lease lease, boolean isConfirmation, Consumer<CommandResult> callback) {
    UpdateJob.Builder query =
        UpdateJob.newBuilder()
            .setJobKey(lease.getJobKey())
            .setLeaseId(lease.getLeaseId())
            .setConfirmDelivery(isConfirmation);
    host.submitCommand(Request.newBuilder().setUpdateJob(query), CHECK_TIMEOUT_MILLIS, callback);
  }

  private void handleCheckResult(Delivery delivery, CommandResult result) {
    runningCheckCount--;
    if (delivery.isCancelled) {
      return;
    }
    if (result == CommandResult.JOB_NOT_FOUND || result == CommandResult.WRONG_STATE) {
      endLease(delivery.lease);
      // Only a check that makes progress starts another before the next tick, which paces them.
      startDueChecks();
    } else if (delivery.equals(deliveriesByJobKey.get(delivery.lease.getJobKey()))) {
      delivery.recordLookup(result, host.getNanos());
      scheduleCheck(delivery);
    }
  }

  private void scheduleCheck(Delivery delivery) {
    long nowNanos = host.getNanos();
    long ageNanos = nowNanos - delivery.deliveredNanos;
    delivery.checkNanos =
        nowNanos
            + (isDraining
                ? DRAINING_CHECK_INTERVAL_NANOS
                : Math.clamp(ageNanos, FIRST_CHECK_NANOS, MAX_CHECK_INTERVAL_NANOS));
    checkSchedule.add(delivery);
  }
}
