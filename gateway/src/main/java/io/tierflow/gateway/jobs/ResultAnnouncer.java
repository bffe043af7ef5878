package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.gateway.jobs.JobHost.CommandResult;
import io.tierflow.protocol.schema.UnansweredResults;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * While a partition is unavailable, tells the other gateways which results of their jobs this one
 * could not deliver. Only that shows them that a job has finished, and was not extended.
 */
public final class ResultAnnouncer {
  /** A result is announced this often while it waits, and once after it has failed. */
  static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  private final class PendingResult implements Consumer<CommandResult> {
    final long jobKey;
    final long startNanos = host.getNanos();

    PendingResult(long jobKey) {
      this.jobKey = jobKey;
    }

    @Override
    public void accept(CommandResult result) {
      pendingResults.remove(this);
      if (result == CommandResult.INCONCLUSIVE && !unavailablePartitionIds.isEmpty()) {
        failedJobKeys.add(jobKey);
        timer.runWithin(INTERVAL_NANOS);
      }
    }
  }

  private final JobHost host;
  private final JobHost.EarliestTimer timer;
  private final Set<PendingResult> pendingResults = new LinkedHashSet<>();
  private final Set<Long> failedJobKeys = new LinkedHashSet<>();
  private final Set<Integer> unavailablePartitionIds = new HashSet<>();

  public ResultAnnouncer(JobHost host) {
    this.host = host;
    timer = host.createTimer(this::announceResults);
  }

  public void handleLinkChange(PartitionLink link) {
    if (link.isServing() || link.isRetired()) {
      unavailablePartitionIds.remove(link.getPartitionId());
    } else {
      unavailablePartitionIds.add(link.getPartitionId());
    }
    scheduleAnnouncement();
  }

  /** Returns what to call with the answer to a result for the job with {@code jobKey}. */
  public Consumer<CommandResult> trackResult(long jobKey) {
    PendingResult result = new PendingResult(jobKey);
    pendingResults.add(result);
    scheduleAnnouncement();
    return result;
  }

  private void scheduleAnnouncement() {
    if (!unavailablePartitionIds.isEmpty() && !pendingResults.isEmpty()) {
      timer.runWithin(INTERVAL_NANOS);
    }
  }

  private void announceResults() {
    UnansweredResults.Builder results = UnansweredResults.newBuilder().addAllJobKeys(failedJobKeys);
    failedJobKeys.clear();
    long latestStartNanos = host.getNanos() - INTERVAL_NANOS;
    pendingResults.stream()
        .takeWhile(result -> result.startNanos <= latestStartNanos)
        .forEach(result -> results.addJobKeys(result.jobKey));
    if (results.getJobKeysCount() > 0 && host.getFeatureLevel() >= 5) {
      host.sendToOtherGateways(results.build());
    }
    scheduleAnnouncement();
  }
}
