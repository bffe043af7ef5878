package io.tierflow.loadtest.history;

import io.grpc.Status.Code;
import io.tierflow.loadtest.history.HistoryEvent.CompletionAnswered;
import io.tierflow.loadtest.history.HistoryEvent.JobReceived;
import io.tierflow.loadtest.workload.JobId;
import io.tierflow.loadtest.workload.JobType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks the deliveries, leases and completions of jobs. A job is expected from the moment its
 * trigger is sent, because it can arrive before the trigger's acknowledgement.
 */
final class JobChecker {
  /** Allowed difference between the client's and the cluster's clock. */
  private static final long CLOCK_TOLERANCE_MS = 1_000;

  /** How long a delivery may still be on its way after the job's completion. */
  private static final long RETENTION_MS = 600_000;

  /** Receives findings. */
  interface Listener {
    void onViolation(Violation violation, int instance, String details);

    /** The job has been available since {@code sinceMs}, and arrived a whole timeout later. */
    void onTimeout(JobId job, long sinceMs);

    /**
     * The job was delivered again, although no worker had failed its delivery at {@code sinceMs}.
     */
    void onRepetition(long sinceMs);

    void onOpenCountChange(int instance, int delta);
  }

  private static final class Job {
    final JobId id;
    final long triggeredMs;
    final LongArrayList deadlinesMs = new LongArrayList(1);
    long lastEventMs;
    long key;
    int failureCount;

    /** Leases that began inside another lease. Each one needs a failure. */
    int overlapCount;

    int completionCount;
    boolean isAcknowledged;
    boolean isCompleted;
    long completedMs;

    Job(JobId id, long triggeredMs) {
      this.id = id;
      this.triggeredMs = triggeredMs;
      lastEventMs = triggeredMs;
    }
  }

  private final long timeoutMs;
  private final Listener listener;
  private final Map<JobId, Job> jobs = new HashMap<>();

  /** Completed jobs of which a legitimate lease may be unseen, in order of completion. */
  private final ArrayDeque<Job> retainedJobs = new ArrayDeque<>();

  JobChecker(long timeoutMs, Listener listener) {
    this.timeoutMs = timeoutMs;
    this.listener = listener;
  }

  int getOpenJobCount() {
    return jobs.size() - retainedJobs.size();
  }

  void expectJob(JobId id, long timeMs) {
    if (jobs.putIfAbsent(id, new Job(id, timeMs)) == null) {
      listener.onOpenCountChange(id.instance(), 1);
    }
  }

  /** The command that triggers the job was not applied. */
  void withdrawJob(JobId id) {
    Job job = jobs.get(id);
    if (job != null && job.deadlinesMs.isEmpty()) {
      jobs.remove(id);
      listener.onOpenCountChange(id.instance(), -1);
    } else {
      reportViolation(
          Violation.REFUSED_BUT_APPLIED, id, "arrived, but its trigger was not acknowledged");
    }
  }

  /** Returns whether this is the first delivery of an expected job. */
  boolean checkDelivery(JobReceived event) {
    Job job = jobs.get(event.job());
    boolean isExpected = job != null;
    if (job == null) {
      reportViolation(
          Violation.UNEXPECTED_JOB,
          event.job(),
          "with key " + event.jobKey() + " was never triggered or is already completed");
      job = new Job(event.job(), event.timeMs());
      jobs.put(job.id, job);
      listener.onOpenCountChange(job.id.instance(), 1);
    }
    if (job.deadlinesMs.isEmpty()) {
      job.key = event.jobKey();
    }
    if (job.key == event.jobKey()) {
      checkLease(job, event.deadlineMs());
    } else {
      reportViolation(
          Violation.UNEXPECTED_JOB, job.id, "has keys " + job.key + " and " + event.jobKey());
    }
    if (!job.isCompleted && event.timeMs() - job.lastEventMs >= timeoutMs * 0.95) {
      listener.onTimeout(job.id, job.lastEventMs);
    }
    if (job.deadlinesMs.size() > job.failureCount) {
      listener.onRepetition(job.lastEventMs);
    }
    job.lastEventMs = event.timeMs();
    job.deadlinesMs.add(event.deadlineMs());
    return isExpected && job.deadlinesMs.size() == 1;
  }

  /**
   * A lease covers the timeout before its deadline. Comparing deadlines uses only the cluster's
   * clock, and is right in whichever order the deliveries arrive.
   */
  private void checkLease(Job job, long deadlineMs) {
    if (job.isCompleted && deadlineMs - timeoutMs > job.completedMs + CLOCK_TOLERANCE_MS) {
      reportViolation(Violation.UNEXPECTED_JOB, job.id, "was leased again after its completion");
    } else if (job.deadlinesMs.longStream().anyMatch(ms -> Math.abs(ms - deadlineMs) < timeoutMs)
        && ++job.overlapCount > job.failureCount) {
      reportViolation(
          Violation.EARLY_LEASE,
          job.id,
          "with key %d got deadline %d while leased until %s"
              .formatted(job.key, deadlineMs, job.deadlinesMs));
    }
  }

  void recordFailure(JobId id, long timeMs) {
    Job job = jobs.get(id);
    if (job != null) {
      job.failureCount++;
      job.lastEventMs = timeMs;
    }
  }

  void checkFailure(JobId id, Answer answer) {
    Job job = jobs.get(id);
    boolean hasCompetitor =
        answer.followsUnknownOutcome()
            || job == null
            || job.deadlinesMs.size() > 1
            || job.lastEventMs - job.triggeredMs >= timeoutMs * 0.95;
    boolean isRejected = answer.hasCode(Code.NOT_FOUND) || answer.hasCode(Code.FAILED_PRECONDITION);
    if (!answer.status().isOk() && !(isRejected && hasCompetitor)) {
      reportViolation(Violation.UNEXPECTED_STATUS, id, "FailJob returned " + answer);
    }
  }

  /** Returns whether this is the job's first completion call. */
  boolean recordCompletion(JobId id) {
    Job job = jobs.get(id);
    return job != null && ++job.completionCount == 1;
  }

  /** Returns whether this answer is the first to show that the job is completed. */
  boolean checkCompletion(CompletionAnswered event) {
    Job job = jobs.get(event.job());
    Answer answer = event.answer();
    if (answer.status().isOk()) {
      if (job == null || job.isAcknowledged) {
        reportViolation(Violation.DOUBLED_COMPLETION, event.job(), "was acknowledged to two calls");
        return false;
      }
      job.isAcknowledged = true;
    } else if (!answer.hasCode(Code.NOT_FOUND)
        || !(job == null || job.completionCount > 1 || answer.followsUnknownOutcome())) {
      reportViolation(Violation.UNEXPECTED_STATUS, event.job(), "CompleteJob returned " + answer);
    }
    if (job == null || job.isCompleted) {
      return false;
    }
    retireJob(job, event.timeMs());
    return true;
  }

  /** Forgets the job at once if no lease can have expired, so that any later delivery is wrong. */
  private void retireJob(Job job, long timeMs) {
    job.isCompleted = true;
    job.completedMs = timeMs;
    listener.onOpenCountChange(job.id.instance(), -1);
    if (job.deadlinesMs.size() == job.failureCount + 1
        && timeMs - job.triggeredMs < timeoutMs - CLOCK_TOLERANCE_MS) {
      jobs.remove(job.id);
    } else {
      retainedJobs.add(job);
    }
    while (!retainedJobs.isEmpty() && retainedJobs.element().completedMs < timeMs - RETENTION_MS) {
      jobs.remove(retainedJobs.remove().id);
    }
  }

  void reportOpenJobs() {
    for (Job job : jobs.values()) {
      if (!job.isCompleted) {
        boolean isFirstJob = job.id.getType() == JobType.PRINT_LABEL && job.deadlinesMs.isEmpty();
        reportViolation(
            isFirstJob ? Violation.LOST_INSTANCE : Violation.MISSING_JOB,
            job.id,
            "is not completed after " + job.deadlinesMs.size() + " deliveries");
      }
    }
  }

  private void reportViolation(Violation violation, JobId id, String details) {
    String ticket = id.ticket() < 0 ? " " : " (ticket " + id.ticket() + ") ";
    listener.onViolation(violation, id.instance(), id.getType().getTypeName() + ticket + details);
  }
}
