package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.jobs.JobHost.CommandResult;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.UpdateJob;
import io.tierflow.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stores a worker's name in the jobs that have events, before the worker gets them. Only this
 * gateway knows the name, and the result can pass another one. See journal/event-log.md.
 */
final class WorkerReport {
  static final long MAX_TIMEOUT_MILLIS = 10_000;

  private final JobHost host;
  private final Worker worker;
  private final Runnable onNoJob;
  private final long expiryNanos;
  private final List<LeasedJob> takenJobs;
  private final Set<LeasedJob> deliverableJobs;
  private final Set<LeasedJob> pendingJobs = new LinkedHashSet<>();
  private EventLoop.@Nullable Timer gatherTimer;

  /** Null for a stream, whose client waits for no answer. */
  private @Nullable OutageTimer outageTimer;

  private WorkerReport(JobHost host, Worker worker, List<LeasedJob> jobs, Runnable onNoJob) {
    this.host = host;
    this.worker = worker;
    this.onNoJob = onNoJob;
    expiryNanos = worker.takenJobsExpiryNanos;
    takenJobs = jobs;
    deliverableJobs = new LinkedHashSet<>(jobs);
    jobs.stream().filter(LeasedJob::getRecordsWorker).forEach(pendingJobs::add);
  }

  /**
   * Passes {@code jobs}, which {@code worker} has just taken, to its receiver in a later task. A
   * job is returned instead if its name is not stored in time, or its lease or its stream has
   * ended. If that leaves none, {@code onNoJob} runs once the partitions have answered the returns.
   * During an outage, a poll gets {@link JobReceiver#onUnreturnedJobs} instead.
   */
  static void deliverJobs(JobHost host, Worker worker, List<LeasedJob> jobs, Runnable onNoJob) {
    for (LeasedJob job : jobs) {
      if (needsName(worker, job)) {
        new WorkerReport(host, worker, jobs, onNoJob).sendNames();
        return;
      }
    }
    host.deferCallback(() -> worker.receiver.onJobs(jobs));
  }

  static boolean needsName(Worker worker, LeasedJob job) {
    return job.getRecordsWorker() && !worker.receiver.getWorkerName().isEmpty();
  }

  private void sendNames() {
    long timeoutMillis =
        Math.clamp(NANOSECONDS.toMillis(expiryNanos - host.getNanos()), 1, MAX_TIMEOUT_MILLIS);
    for (LeasedJob job : pendingJobs) {
      UpdateJob.Builder update =
          UpdateJob.newBuilder()
              .setJobKey(job.getLease().getJobKey())
              .setLeaseId(job.getLease().getLeaseId())
              .setWorker(worker.receiver.getWorkerName());
      host.submitCommand(
          Request.newBuilder().setUpdateJob(update),
          timeoutMillis,
          result -> onResult(job, result));
    }
    if (worker instanceof PollWorker) {
      outageTimer = new OutageTimer(host, takenJobs, this::abortReport);
    }
    limitGathering();
  }

  private void onResult(LeasedJob job, CommandResult result) {
    if (!pendingJobs.remove(job)) {
      return;
    }
    if (result != CommandResult.APPLIED) {
      returnJobs(List.of(job));
    }
    if (pendingJobs.isEmpty()) {
      finishReport();
    } else {
      limitGathering();
    }
  }

  /** A job that is ready waits for other partitions as long as in a poll that gathers jobs. */
  private void limitGathering() {
    if (gatherTimer == null && deliverableJobs.size() > pendingJobs.size()) {
      long delayMillis =
          Math.min(
              worker.subscription.selection.timeoutMillis() / 10, PollRequest.FINAL_CHECK_MILLIS);
      gatherTimer = host.scheduleTask(MILLISECONDS.toNanos(delayMillis), this::finishReport);
    }
  }

  private void abortReport() {
    stopWaiting(deliverableJobs);
    worker.subscription.broker.reportOutage(takenJobs, worker.receiver);
  }

  private void stopWaiting(Set<LeasedJob> jobsToReturn) {
    if (gatherTimer != null) {
      gatherTimer.cancel();
    }
    returnJobs(List.copyOf(jobsToReturn));
    pendingJobs.clear();
  }

  private void finishReport() {
    boolean isLate =
        host.getNanos() >= expiryNanos || (worker instanceof StreamWorker && worker.isClosed());
    stopWaiting(isLate ? deliverableJobs : pendingJobs);
    List<LeasedJob> jobs = List.copyOf(deliverableJobs);
    if (jobs.isEmpty()) {
      worker.subscription.broker.ledger.runWhenSettled(
          takenJobs, outageTimer == null ? onNoJob : outageTimer.wrapCompletion(onNoJob));
      return;
    }
    if (outageTimer != null) {
      outageTimer.cancel();
    }
    if (!worker.receiver.defersSettlement()) {
      worker.subscription.broker.settleJobs(jobs);
    }
    host.deferCallback(() -> worker.receiver.onJobs(jobs));
  }

  private void returnJobs(List<LeasedJob> jobs) {
    jobs.forEach(deliverableJobs::remove);
    worker.subscription.broker.returnJobs(jobs, () -> {});
  }
}
