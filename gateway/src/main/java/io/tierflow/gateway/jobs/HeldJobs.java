package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** The pushed jobs of one subscription that are not yet in a response. */
final class HeldJobs {
  /** Below the 4 MiB that gRPC clients accept by default. A larger job is sent alone. */
  private static final int MAX_RESPONSE_BYTES = (4 << 20) - (256 << 10);

  /**
   * A response of this size takes no further job. A poll that needs all jobs may exceed it with its
   * last one, so that only a job above 750 KB makes it search the backlog for smaller ones.
   */
  private static final int FULL_RESPONSE_BYTES = 3 << 20;

  /** Covers the fields of a {@code LeasedJob} other than its variables and headers. */
  private static final int JOB_METADATA_BYTES = 16 << 10;

  /** Covers the job type, the worker name and the field names of a REST response. */
  private static final int JOB_OVERHEAD_BYTES = 2500;

  /**
   * All partitions' credit together covers about this much. Large jobs then arrive one after
   * another, instead of one from each partition in a burst that delays all other calls.
   */
  private static final int MAX_CREDIT_BYTES = 4 << 20;

  private record HeldJob(LeasedJob job, JobSession.Credit credit, long receivedNanos) {
    int getSizeBytes() {
      return job.getSerializedSize() + JOB_OVERHEAD_BYTES;
    }

    boolean fitsAfter(long responseBytes, int maxBytes) {
      return responseBytes == 0
          || (responseBytes < FULL_RESPONSE_BYTES && responseBytes + getSizeBytes() <= maxBytes);
    }
  }

  private final JobHost host;
  private final LeaseLedger ledger;
  private final Consumer<Lease> onSettledLeaseReturned;
  private final Deque<HeldJob> jobs = new ArrayDeque<>();
  private long totalBytes;

  /** Rises at once with a large job, and falls gradually. */
  private long expectedJobBytes = JOB_OVERHEAD_BYTES;

  /** Follows the last few jobs, so that a rare large one hardly slows the small ones. */
  private long recentJobBytes = 1;

  HeldJobs(JobHost host, LeaseLedger ledger, Consumer<Lease> onSettledLeaseReturned) {
    this.onSettledLeaseReturned = onSettledLeaseReturned;
    this.host = host;
    this.ledger = ledger;
  }

  int getCount() {
    return jobs.size();
  }

  boolean isEmpty() {
    return jobs.isEmpty();
  }

  /** Returns how many jobs of the recent size fit into one response, at least 1. */
  long getJobsPerResponse() {
    return Math.max(1, FULL_RESPONSE_BYTES / expectedJobBytes);
  }

  /** Returns how many jobs of the recent size the partitions may push at once, at least 1. */
  long getMaxCredit() {
    return Math.max(1, MAX_CREDIT_BYTES / recentJobBytes);
  }

  boolean isResponseFull() {
    return jobs.size() >= getJobsPerResponse();
  }

  /** Unlike {@link #isResponseFull}, this does not assume that the next job is large too. */
  boolean hasFreeResponseBytes() {
    return totalBytes < FULL_RESPONSE_BYTES;
  }

  /** Returns the largest variables and headers that fit. Requires {@link #hasFreeResponseBytes}. */
  int getFreePayloadBytes() {
    return (int) (MAX_RESPONSE_BYTES - totalBytes) - JOB_OVERHEAD_BYTES - JOB_METADATA_BYTES;
  }

  /**
   * Returns the leases of the jobs that would end a response before it is full or has {@code
   * maxJobs}. The result is whether there was one.
   */
  boolean returnUnfittingJobs(int maxJobs) {
    int initialCount = jobs.size();
    int fittingCount = 0;
    long sizeBytes = 0;
    Iterator<HeldJob> iterator = jobs.iterator();
    while (totalBytes > MAX_RESPONSE_BYTES
        && sizeBytes < FULL_RESPONSE_BYTES
        && fittingCount < maxJobs) {
      HeldJob held = iterator.next();
      if (held.fitsAfter(sizeBytes, MAX_RESPONSE_BYTES)) {
        fittingCount++;
        sizeBytes += held.getSizeBytes();
      } else {
        iterator.remove();
        totalBytes -= held.getSizeBytes();
        returnJob(held);
      }
    }
    return jobs.size() < initialCount;
  }

  /** Requires a job. */
  long getOldestHoldNanos() {
    return host.getNanos() - jobs.getFirst().receivedNanos();
  }

  void addJob(LeasedJob job, JobSession.Credit credit) {
    HeldJob held = new HeldJob(job, credit, host.getNanos());
    jobs.add(held);
    totalBytes += held.getSizeBytes();
    recentJobBytes = Math.ceilDiv(recentJobBytes + job.getSerializedSize(), 2);
    expectedJobBytes = Math.max(held.getSizeBytes(), expectedJobBytes - expectedJobBytes / 8);
  }

  /**
   * Removes the jobs for one response, and returns the leases of those whose deadline has passed.
   */
  List<LeasedJob> takeJobs(int maxJobs, Worker worker) {
    List<LeasedJob> taken = new ArrayList<>();
    long minRemainingMillis = DAYS.toMillis(1);
    long sizeBytes = 0;
    while (taken.size() < maxJobs && !jobs.isEmpty()) {
      HeldJob held = jobs.getFirst();
      if (!held.fitsAfter(
          sizeBytes, worker.needsAllJobs() ? MAX_RESPONSE_BYTES : FULL_RESPONSE_BYTES)) {
        break;
      }
      long slotTimeMillis =
          held.credit().session.link.getPartitionTimeMillis() + held.job().getTimeOffsetMillis();
      long remainingMillis = held.job().getLease().getDeadlineMillis() - slotTimeMillis;
      if (remainingMillis <= 0) {
        // The estimate may be ahead of the partition, which then still has a valid lease.
        returnOldestJob();
      } else {
        assignJob(removeOldestJob(), worker);
        taken.add(held.job());
        worker.receiver.onLeaseAssigned(remainingMillis);
        minRemainingMillis = Math.min(minRemainingMillis, remainingMillis);
        sizeBytes += held.getSizeBytes();
      }
    }
    worker.takenJobsExpiryNanos = host.getNanos() + MILLISECONDS.toNanos(minRemainingMillis);
    return taken;
  }

  /**
   * Call when {@code worker} will take all held jobs. Polls that hold others then need not wait.
   */
  void gatherJobs(Worker worker) {
    if (!worker.receiver.defersSettlement()) {
      jobs.forEach(held -> ledger.gatherLease(held.job().getLease(), held.credit().session));
    }
  }

  /** A job whose worker's name is yet to be stored can still be returned, like a gathered one. */
  private void assignJob(HeldJob held, Worker worker) {
    if (worker.receiver.defersSettlement()) {
      return;
    }
    if (WorkerReport.needsName(worker, held.job())) {
      ledger.gatherLease(held.job().getLease(), held.credit().session);
    } else {
      ledger.settleLease(held.job().getLease());
    }
  }

  void returnAllJobs() {
    while (!jobs.isEmpty()) {
      returnOldestJob();
    }
  }

  private void returnOldestJob() {
    returnJob(removeOldestJob());
  }

  private void returnJob(HeldJob held) {
    Lease lease = held.job().getLease();
    boolean wasSettled = ledger.isSettled(lease);
    ledger.returnLease(lease);
    if (wasSettled) {
      onSettledLeaseReturned.accept(lease);
    }
  }

  private HeldJob removeOldestJob() {
    HeldJob held = jobs.remove();
    totalBytes -= held.getSizeBytes();
    return held;
  }
}
