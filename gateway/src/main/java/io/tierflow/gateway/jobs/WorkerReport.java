package io.tierflow.gateway.jobs;

import io.tierflow.gateway.jobs.JobHost.CommandResult;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.UpdateJob;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores a worker's name in the jobs that have events, before the worker gets them. Only this
 * gateway knows the name, and the result can pass another one. See journal/event-log.md.
 */
final class WorkerReport {
  private static final long TIMEOUT_MILLIS = 10_000;

  private final JobHost host;
  private final Worker worker;
  private final List<LeasedJob> deliverableJobs;
  private final Runnable onNoJob;
  private int pendingCount;

  private WorkerReport(JobHost host, Worker worker, List<LeasedJob> jobs, Runnable onNoJob) {
    this.host = host;
    this.worker = worker;
    this.deliverableJobs = new ArrayList<>(jobs);
    this.onNoJob = onNoJob;
  }

  /**
   * Passes {@code jobs} to the receiver of {@code worker} in a later task. A job whose partition
   * does not answer, or whose stream has ended, is returned instead, and {@code onNoJob} runs if
   * that leaves none.
   */
  static void deliverJobs(JobHost host, Worker worker, List<LeasedJob> jobs, Runnable onNoJob) {
    WorkerReport report = null;
    for (LeasedJob job : jobs) {
      if (job.getRecordsWorker() && !worker.receiver.getWorkerName().isEmpty()) {
        report = report == null ? new WorkerReport(host, worker, jobs, onNoJob) : report;
        report.sendName(job);
      }
    }
    if (report == null) {
      host.deferCallback(() -> worker.receiver.onJobs(jobs));
    }
  }

  private void sendName(LeasedJob job) {
    UpdateJob.Builder update =
        UpdateJob.newBuilder()
            .setJobKey(job.getLease().getJobKey())
            .setLeaseId(job.getLease().getLeaseId())
            .setWorker(worker.receiver.getWorkerName());
    pendingCount++;
    host.submitCommand(
        Request.newBuilder().setUpdateJob(update), TIMEOUT_MILLIS, result -> onResult(job, result));
  }

  /** A lease that has ended meanwhile is delivered, like one that ends on its way to the worker. */
  private void onResult(LeasedJob job, CommandResult result) {
    if (result == CommandResult.INCONCLUSIVE
        || (worker instanceof StreamWorker && worker.isClosed())) {
      deliverableJobs.remove(job);
      worker.subscription.broker.returnJobs(List.of(job), () -> {});
    }
    if (--pendingCount == 0) {
      host.deferCallback(
          deliverableJobs.isEmpty() ? onNoJob : () -> worker.receiver.onJobs(deliverableJobs));
    }
  }
}
