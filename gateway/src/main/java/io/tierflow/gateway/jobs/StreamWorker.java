package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.protocol.schema.LeasedJob;
import java.util.List;

/** A job stream, whose unfinished jobs are limited by its window. */
final class StreamWorker extends Worker {
  /** A relocating stream gets no job, and may be the only worker of its type. */
  private static final long RELOCATION_TIMEOUT_NANOS = SECONDS.toNanos(5);

  final StreamWindow window;
  final long openedNanos;

  /** The level that the subscription's {@link StreamActivity} includes. */
  StreamActivity.Level countedLevel = StreamActivity.Level.CLOSED;

  private final JobHost host;
  private int unfinishedCount;
  private boolean isRelocating;
  private long relocationStartNanos;

  StreamWorker(JobHost host, int maxJobs, Subscription subscription, JobReceiver receiver) {
    super(subscription, receiver, true);
    this.host = host;
    window = new StreamWindow(maxJobs, subscription.selection.timeoutMillis());
    openedNanos = host.getNanos();
  }

  /** The jobs of a closed stream count until they end, because its worker still has them. */
  StreamActivity.Level getLevel() {
    int maxJobs = Math.max(unfinishedCount, isClosed() ? 0 : window.getLimit());
    if (maxJobs > 0) {
      return maxJobs == 1 ? StreamActivity.Level.ONE_JOB : StreamActivity.Level.SEVERAL_JOBS;
    }
    return isClosed() ? StreamActivity.Level.CLOSED : StreamActivity.Level.NO_JOB;
  }

  @Override
  boolean countsCancelledJobs() {
    return window.isShared();
  }

  /** A job without a result may have been extended, and one more can deadlock a polling worker. */
  @Override
  boolean permitsUnconfirmedJobEnd(boolean hasResult) {
    return hasResult || !window.isShared();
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
      subscription.streaming.recordJobStart(this);
      subscription.updateCapacity(this);
      WorkerReport.deliverJobs(host, this, jobs, () -> {});
    }
  }

  @Override
  void finishJob(long durationNanos) {
    window.recordJobEnd(durationNanos, unfinishedCount--);
    subscription.streaming.recordJobEnd(this);
    subscription.updateCapacity(this);
    if (isRelocating) {
      relocate();
    }
  }

  /** Ends the stream after its last job, because its successor starts with an empty window. */
  @Override
  void relocate() {
    if (!isRelocating) {
      isRelocating = true;
      relocationStartNanos = host.getNanos();
      subscription.relocatingStreams.add(this);
    }
    subscription.updateCapacity(this);
    if (unfinishedCount == 0 && !isClosed()) {
      shutDown();
    }
  }

  /** Returns true, and takes jobs again, if the last job has outlasted the relocation's timeout. */
  boolean tryEndRelocation() {
    if (host.getNanos() - relocationStartNanos < RELOCATION_TIMEOUT_NANOS) {
      return false;
    }
    isRelocating = false;
    subscription.updateCapacity(this);
    return true;
  }

  @Override
  void shutDown() {
    close();
    host.deferCallback(receiver::onStreamClosed);
  }
}
