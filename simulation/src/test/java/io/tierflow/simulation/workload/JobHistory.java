package io.tierflow.simulation.workload;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.Lease;
import io.tierflow.simulation.invariant.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** What the workers did with each job: leases do not overlap, and one completion wins. */
final class JobHistory {
  private static final class JobRecord {
    /** The start of each delivered lease in partition time, by lease. */
    final Map<Lease, Long> startMillisByLease = new LinkedHashMap<>();

    /** The completions that were not refused or rejected. */
    final Set<Integer> candidateReceipts = new TreeSet<>();

    int acknowledgedReceipt;
    int failureCount;
    boolean isInterruptible;
  }

  private final Map<Long, JobRecord> jobs = new HashMap<>();
  private int nextReceipt = 1;

  void recordDelivery(Lease lease, long timeoutMillis) {
    JobRecord job = jobs.computeIfAbsent(lease.getJobKey(), _ -> new JobRecord());
    Violation.require(
        job.startMillisByLease.keySet().stream()
            .noneMatch(other -> other.getLeaseId() == lease.getLeaseId()),
        "a lease is delivered once",
        () -> lease);
    job.startMillisByLease.put(lease, lease.getDeadlineMillis() - timeoutMillis);
    List<Map.Entry<Lease, Long>> leases = new ArrayList<>(job.startMillisByLease.entrySet());
    leases.sort(Map.Entry.comparingByValue());
    long endedEarlyCount =
        IntStream.range(1, leases.size())
            .filter(index ->
                leases.get(index).getValue() < leases.get(index - 1).getKey().getDeadlineMillis())
            .count();
    Violation.require(
        endedEarlyCount <= job.failureCount,
        "a leased job is not handed out again before its deadline",
        () -> leases + " with " + job.failureCount + " failures");
  }

  /** Each failure, whichever worker sends it, can end one lease before its deadline. */
  void recordFailure(long jobKey) {
    jobs.get(jobKey).failureCount++;
  }

  /** An event may end this job, so that every completion is rejected. */
  void markInterruptible(long jobKey) {
    jobs.get(jobKey).isInterruptible = true;
  }

  /** A job accepts a failure even after its timeout, unless it backs off after another one. */
  void endFailure(long jobKey, CallResult result) {
    Violation.require(
        result.outcome() != Outcome.FAILED_PRECONDITION || jobs.get(jobKey).failureCount > 1,
        "a failure is rejected only after another one",
        () -> "job " + jobKey + " got " + result);
  }

  /** Returns the unique receipt of a completion that is about to be sent. */
  int beginCompletion(long jobKey) {
    jobs.get(jobKey).candidateReceipts.add(nextReceipt);
    return nextReceipt++;
  }

  void endCompletion(long jobKey, int receipt, CallResult result) {
    JobRecord job = jobs.get(jobKey);
    if (result.isOk()) {
      Violation.require(
          job.acknowledgedReceipt == 0, "a job completes once", () -> "job " + jobKey);
      job.acknowledgedReceipt = receipt;
    } else if (result.outcome() != Outcome.UNKNOWN) {
      job.candidateReceipts.remove(receipt);
      Violation.require(
          ClusterClient.isRefusal(result)
              || job.isInterruptible
              || !job.candidateReceipts.isEmpty(),
          "a completion is rejected only after another one",
          () -> "job " + jobKey + " got " + result);
    }
  }

  /** {@code receipts} are those that the job's instance has applied. */
  void verifyReceipts(long jobKey, List<Integer> receipts) {
    JobRecord job = jobs.get(jobKey);
    List<Integer> applied = receipts.stream().filter(job.candidateReceipts::contains).toList();
    Violation.require(
        applied.size() == 1
            && (job.acknowledgedReceipt == 0 || applied.getFirst() == job.acknowledgedReceipt),
        "the acknowledged completion is the one that applies",
        () ->
            "job %d: applied %s, candidates %s, acknowledged %d"
                .formatted(jobKey, receipts, job.candidateReceipts, job.acknowledgedReceipt));
  }

  /** Returns the number of deliveries of jobs that had been delivered before. */
  int getRedeliveryCount() {
    return jobs.values().stream().mapToInt(job -> job.startMillisByLease.size() - 1).sum();
  }
}
