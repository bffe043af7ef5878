package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.gateway.jobs.JobHost.CommandResult;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.UpdateJob;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * A job stream with a cap on its unfinished jobs.
 *
 * <p>A job that is completed through another gateway would occupy the stream until its deadline. A
 * stream that stays full therefore asks the partitions about a sample of its jobs, and about all of
 * them once one turns out to have ended.
 */
final class StreamWorker extends Worker {
  private static final long MIN_CHECK_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_CHECK_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long CHECK_TIMEOUT_MILLIS = 1_000;

  private final JobHost host;
  private final JobSettings settings;
  private final LeaseLedger ledger;
  private final JobHost.EarliestTimer checkTimer;
  private final SequencedSet<LeaseLedger.Entry> unfinished = new LinkedHashSet<>();
  private long checkDelayNanos = MIN_CHECK_DELAY_NANOS;
  private int runningCheckCount;
  private boolean hasRemoteCompletions;

  StreamWorker(
      JobHost host,
      JobSettings settings,
      LeaseLedger ledger,
      Subscription subscription,
      JobReceiver receiver) {
    super(subscription, receiver);
    this.host = host;
    this.settings = settings;
    this.ledger = ledger;
    checkTimer = host.createTimer(this::checkLeases);
  }

  @Override
  int getFreeCapacity() {
    return settings.maxJobsPerStream() - unfinished.size();
  }

  /** Takes one job, so that the streams of a subscription get jobs round-robin. */
  @Override
  boolean takeJobs() {
    List<LeasedJob> jobs = subscription.takeHeldJobs(1, this);
    if (!jobs.isEmpty()) {
      host.deferCallback(() -> receiver.onJobs(jobs));
    }
    return true;
  }

  @Override
  void shutDown() {
    close();
    host.deferCallback(receiver::onStreamClosed);
  }

  void addLease(LeaseLedger.Entry entry) {
    entry.stream = this;
    unfinished.add(entry);
    subscription.updateCapacity(this);
    scheduleCheck();
  }

  void releaseLease(LeaseLedger.Entry entry) {
    unfinished.remove(entry);
    subscription.updateCapacity(this);
  }

  private void scheduleCheck() {
    if (getFreeCapacity() == 0 && runningCheckCount == 0 && !isClosed()) {
      checkTimer.runWithin(checkDelayNanos);
    }
  }

  private void checkLeases() {
    if (getFreeCapacity() > 0 || runningCheckCount > 0 || isClosed()) {
      return;
    }
    checkDelayNanos = Math.min(2 * checkDelayNanos, MAX_CHECK_DELAY_NANOS);
    List<LeaseLedger.Entry> sample =
        hasRemoteCompletions ? List.copyOf(unfinished) : List.of(unfinished.getFirst());
    hasRemoteCompletions = false;
    for (LeaseLedger.Entry entry : sample) {
      unfinished.addLast(entry);
      runningCheckCount++;
      UpdateJob.Builder query = UpdateJob.newBuilder().setJobKey(entry.jobKey);
      host.submitCommand(
          Request.newBuilder().setUpdateJob(query),
          CHECK_TIMEOUT_MILLIS,
          result -> handleCheckResult(entry, result));
    }
  }

  private void handleCheckResult(LeaseLedger.Entry entry, CommandResult result) {
    runningCheckCount--;
    boolean hasEnded = result == CommandResult.JOB_NOT_FOUND || result == CommandResult.WRONG_STATE;
    if (hasEnded && unfinished.contains(entry)) {
      hasRemoteCompletions = true;
      checkDelayNanos = MIN_CHECK_DELAY_NANOS;
      ledger.removeDelivery(entry);
    }
    scheduleCheck();
  }
}
