package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.runtime.EventLoop;
import java.util.List;

/**
 * Ends a poll's wait for the partitions of its jobs once one of them has had no reachable leader
 * for {@link JobBroker#MAX_UNSERVED_MILLIS}, or after {@link #MAX_WAIT_MILLIS}.
 */
final class OutageTimer {
  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** A leader that this node hears, but that does not hear this node, seems reachable. */
  private static final long MAX_WAIT_MILLIS =
      WorkerReport.MAX_TIMEOUT_MILLIS + JobBroker.MAX_UNSERVED_MILLIS;

  private final JobHost host;
  private final List<LeasedJob> jobs;
  private final Runnable onOutage;
  private EventLoop.Timer timer;
  private long unservedMillis;
  private long elapsedMillis;

  /** Starts the timer. {@code onOutage} runs in a later task, at most once. */
  OutageTimer(JobHost host, List<LeasedJob> jobs, Runnable onOutage) {
    this.host = host;
    this.jobs = jobs;
    this.onOutage = onOutage;
    timer = scheduleCheck();
  }

  void cancel() {
    timer.cancel();
  }

  /** Returns a task that cancels this timer and runs {@code completion}, unless it has expired. */
  Runnable wrapCompletion(Runnable completion) {
    return () -> {
      if (!isExpired()) {
        cancel();
        completion.run();
      }
    };
  }

  private boolean isExpired() {
    return unservedMillis >= JobBroker.MAX_UNSERVED_MILLIS || elapsedMillis >= MAX_WAIT_MILLIS;
  }

  private EventLoop.Timer scheduleCheck() {
    return host.scheduleTask(MILLISECONDS.toNanos(CHECK_INTERVAL_MILLIS), this::checkLeaders);
  }

  private void checkLeaders() {
    boolean isServing =
        jobs.stream().allMatch(job -> host.isServing(Keys.getSlot(job.getLease().getJobKey())));
    unservedMillis = isServing ? 0 : unservedMillis + CHECK_INTERVAL_MILLIS;
    elapsedMillis += CHECK_INTERVAL_MILLIS;
    if (isExpired()) {
      onOutage.run();
    } else {
      timer = scheduleCheck();
    }
  }
}
