package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How many unfinished jobs a stream may have. A stream does not state its worker's capacity. Jobs
 * beyond that capacity expire in the client and run twice, and they deadlock the stock Java client.
 *
 * <p>That client also polls, for its whole capacity. The stream gets a quarter of that, and {@link
 * PollWorker} leaves room for it. Within that limit, the window follows how soon jobs end.
 */
final class StreamWindow {
  /** A capacity below this cannot be split between a stream and a poll. */
  static final int MIN_SHARED_CAPACITY = 3;

  /** How long a new stream waits for its worker's first poll, which may go to another node. */
  static final long FIRST_POLL_NANOS = SECONDS.toNanos(3);

  /** The stock client's longest pause after an empty poll, plus that poll. */
  private static final long POLL_PAUSE_NANOS = SECONDS.toNanos(80);

  private static final int INITIAL_SIZE = 4;

  private final int maxSize;
  private final long jobTimeoutNanos;
  private int size = INITIAL_SIZE;
  private boolean isAwaitingPoll = true;
  private boolean hasSeenEmptyBacklog;
  private boolean isPolling;

  /** The largest recent poll, or 0. */
  private int statedCapacity;

  private long statedNanos;

  StreamWindow(int maxSize, long jobTimeoutMillis) {
    this.maxSize = maxSize;
    jobTimeoutNanos = MILLISECONDS.toNanos(jobTimeoutMillis);
  }

  int getSize() {
    int limit;
    if (statedCapacity >= MIN_SHARED_CAPACITY) {
      limit = Math.max(1, statedCapacity / 4);
    } else if (statedCapacity > 0) {
      limit = isPolling ? 0 : 1;
    } else if (isAwaitingPoll) {
      limit = hasSeenEmptyBacklog ? 1 : 0;
    } else {
      limit = maxSize;
    }
    return Math.min(Math.min(size, maxSize), limit);
  }

  void recordEmptyBacklog() {
    hasSeenEmptyBacklog = true;
  }

  void stopAwaitingPoll() {
    isAwaitingPoll = false;
  }

  /** {@code pollSize} is the largest poll of the workers that are polling now, or 0. */
  void recordPollSize(int pollSize, long nowNanos) {
    isPolling = pollSize > 0;
    // A busy worker polls again within one job timeout.
    boolean isOutdated = nowNanos - statedNanos - POLL_PAUSE_NANOS > jobTimeoutNanos;
    if (pollSize >= statedCapacity || isOutdated) {
      statedCapacity = pollSize;
      statedNanos = nowNanos;
    }
  }

  /** {@code unfinishedCount} includes the job that has ended after {@code durationNanos}. */
  void recordJobEnd(long durationNanos, int unfinishedCount) {
    if (durationNanos > jobTimeoutNanos / 2) {
      size = Math.max(1, size - 1);
    } else if (durationNanos < jobTimeoutNanos / 4 && unfinishedCount > size / 2) {
      // The window doubles at most before the larger one's durations are seen.
      size = Math.min(size + 1, maxSize);
    }
  }
}
