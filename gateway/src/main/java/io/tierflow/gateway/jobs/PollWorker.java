package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.runtime.EventLoop;
import java.util.List;

/** A poll, which ends with its first delivery or at its timeout. */
final class PollWorker extends Worker {
  /** Bounds a poll that returns immediately if a leader is slow to confirm its backlog. */
  private static final long IMMEDIATE_TIMEOUT_MILLIS = 500;

  /** The first demand whose confirmation shows the backlog that this poll should see. */
  final long requiredSequence;

  private final JobHost host;
  private final int maxJobs;
  private final EventLoop.Timer timeout;

  /** A negative {@code timeoutMillis} asks only for the existing backlog. */
  PollWorker(
      JobHost host,
      Subscription subscription,
      JobReceiver receiver,
      int maxJobs,
      long timeoutMillis,
      long requiredSequence) {
    super(subscription, receiver);
    this.host = host;
    this.maxJobs = maxJobs;
    this.requiredSequence = requiredSequence;
    long waitMillis = timeoutMillis < 0 ? IMMEDIATE_TIMEOUT_MILLIS : timeoutMillis;
    timeout = host.scheduleTask(MILLISECONDS.toNanos(waitMillis), this::answerPoll);
  }

  @Override
  int getFreeCapacity() {
    return maxJobs;
  }

  @Override
  boolean takeJobs() {
    if (subscription.shouldGatherJobs(maxJobs, requiredSequence)) {
      return false;
    }
    List<LeasedJob> jobs = subscription.takeHeldJobs(maxJobs, null);
    if (!jobs.isEmpty()) {
      finishPoll(jobs);
    }
    return true;
  }

  /** Ends the poll with the held jobs, if any. */
  void answerPoll() {
    finishPoll(subscription.takeHeldJobs(getCapacity(), null));
  }

  @Override
  void shutDown() {
    answerPoll();
  }

  private void finishPoll(List<LeasedJob> jobs) {
    close();
    host.deferCallback(() -> receiver.onJobs(jobs));
  }

  @Override
  public void close() {
    timeout.cancel();
    super.close();
  }
}
