package io.tierflow.gateway.jobs;

import io.tierflow.protocol.schema.LeasedJob;
import java.util.List;

/** A job stream, whose unfinished jobs are limited by its window. */
final class StreamWorker extends Worker {
  final StreamWindow window;
  final long openedNanos;

  private final JobHost host;
  private int unfinishedCount;
  private boolean isRelocating;

  StreamWorker(JobHost host, int maxJobs, Subscription subscription, JobReceiver receiver) {
    super(subscription, receiver, true);
    this.host = host;
    window = new StreamWindow(maxJobs, subscription.selection.timeoutMillis());
    openedNanos = host.getNanos();
  }

  @Override
  int getFreeCapacity() {
    return isRelocating ? 0 : Math.max(0, window.getSize() - unfinishedCount);
  }

  @Override
  boolean isIdle() {
    return unfinishedCount == 0;
  }

  /** Takes one job, so that the workers of a subscription get jobs in turn. */
  @Override
  void takeJobs() {
    List<LeasedJob> jobs = subscription.takeHeldJobs(1, this);
    if (!jobs.isEmpty()) {
      unfinishedCount++;
      subscription.updateCapacity(this);
      host.deferCallback(() -> receiver.onJobs(jobs));
    }
  }

  @Override
  void finishJob(long durationNanos) {
    window.recordJobEnd(durationNanos, unfinishedCount--);
    subscription.updateCapacity(this);
    if (isRelocating) {
      relocate();
    }
  }

  /** Ends the stream after its last job, because its successor starts with an empty window. */
  @Override
  void relocate() {
    isRelocating = true;
    subscription.updateCapacity(this);
    if (unfinishedCount == 0 && !isClosed()) {
      shutDown();
    }
  }

  @Override
  void shutDown() {
    close();
    host.deferCallback(receiver::onStreamClosed);
  }
}
