package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.protocol.WorkerMixes;

/**
 * How many unfinished jobs a stream may have. A stream does not state its worker's capacity. Jobs
 * beyond that capacity expire in the client and run twice, and they deadlock the stock Java client.
 *
 * <p>That client also polls, and bounds the jobs of its polls itself. So the stream of a worker
 * that polls gets one job, whatever the worker's capacity, and {@link PollWorker} leaves room for
 * it. The stream cannot go without jobs, because the client pauses for up to a minute after an
 * empty poll. The window of any other stream follows how soon its jobs end.
 */
final class StreamWindow {
  /** How long a new stream waits for its worker's first poll, which may go to another node. */
  static final long FIRST_POLL_NANOS = SECONDS.toNanos(3);

  private static final int INITIAL_SIZE = 4;

  private final int maxSize;
  private final long jobTimeoutNanos;
  private int size = INITIAL_SIZE;
  private boolean isAwaitingPoll = true;
  private boolean hasSeenEmptyBacklog;
  private boolean hasPolls;
  private boolean hasExclusivePoll;
  private long polledNanos;

  StreamWindow(int maxSize, long jobTimeoutMillis) {
    this.maxSize = maxSize;
    jobTimeoutNanos = MILLISECONDS.toNanos(jobTimeoutMillis);
  }

  int getSize() {
    int initialLimit = hasSeenEmptyBacklog ? 1 : 0;
    return Math.min(
        Math.min(size, getLimit()), isAwaitingPoll && !hasPolls ? initialLimit : maxSize);
  }

  /** Returns the size that the window can reach while its worker's polls stay as they are. */
  int getLimit() {
    if (hasPolls) {
      return hasExclusivePoll ? 0 : 1;
    }
    return maxSize;
  }

  /** Returns whether the stream's worker polls too, or may be about to. */
  boolean isShared() {
    return hasPolls || isAwaitingPoll;
  }

  void recordEmptyBacklog() {
    hasSeenEmptyBacklog = true;
  }

  void stopAwaitingPoll() {
    isAwaitingPoll = false;
  }

  /** Notes whether a worker with the stream's name is polling now. */
  void recordPolls(boolean isPolling, boolean isExclusive, long nowNanos) {
    hasExclusivePoll = isExclusive;
    polledNanos = isPolling ? nowNanos : polledNanos;
    hasPolls =
        (hasPolls || isPolling)
            && WorkerMixes.mayPollAgain(
                NANOSECONDS.toMillis(nowNanos - polledNanos),
                NANOSECONDS.toMillis(jobTimeoutNanos));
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
