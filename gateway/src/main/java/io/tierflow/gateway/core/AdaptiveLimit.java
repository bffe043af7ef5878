package io.tierflow.gateway.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Limits one partition's pending calls to its measured throughput times the target latency, but
 * only while it has a standing queue. The backlog of a failover shrinks by itself and sets no
 * limit.
 */
final class AdaptiveLimit {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);
  private static final long LEADER_WARM_UP_NANOS = SECONDS.toNanos(3);
  private static final int OBSERVATION_WINDOWS = 10;

  /** Small, because the limits of all gateways add up at the partition. */
  private static final int MIN_LIMIT = 32;

  private static final int UNLIMITED = Integer.MAX_VALUE;

  private final long targetLatencyNanos;
  private int limit = UNLIMITED;
  private long windowStartNanos;
  private long minLatencyNanos = Long.MAX_VALUE;
  private int answerCount;
  private int slowWindowCount;
  private int pendingCountAtFirstSlowWindow;
  private int windowsSinceRefusal;

  AdaptiveLimit(long targetLatencyMillis) {
    targetLatencyNanos = MILLISECONDS.toNanos(targetLatencyMillis);
  }

  boolean admitCall(int pendingCount, Priority priority) {
    // Completions are bounded by the jobs handed out, and refusing one wastes finished work.
    if (priority == Priority.COMPLETION || pendingCount < limit * priority.share) {
      return true;
    }
    windowsSinceRefusal = 0;
    return false;
  }

  /** Lifts the limit: measurements of another leader say nothing about this one. */
  void resetForNewLeader(long nowNanos) {
    limit = UNLIMITED;
    slowWindowCount = 0;
    startWindow(nowNanos + LEADER_WARM_UP_NANOS);
  }

  void recordAnswer(long latencyNanos, int pendingCount, long nowNanos) {
    if (nowNanos < windowStartNanos) {
      return;
    }
    answerCount++;
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    if (minLatencyNanos <= targetLatencyNanos) {
      slowWindowCount = 0;
      limit =
          ++windowsSinceRefusal > OBSERVATION_WINDOWS
              ? UNLIMITED
              : (int) Math.min(UNLIMITED, limit * 9L / 8);
    } else if (limit != UNLIMITED || isQueueStanding(pendingCount)) {
      windowsSinceRefusal = 0;
      limit = (int) Math.max(MIN_LIMIT, answerCount * targetLatencyNanos / elapsedNanos);
    }
    startWindow(nowNanos);
  }

  private boolean isQueueStanding(int pendingCount) {
    if (slowWindowCount++ == 0) {
      pendingCountAtFirstSlowWindow = pendingCount;
    }
    if (slowWindowCount <= OBSERVATION_WINDOWS) {
      return false;
    }
    slowWindowCount = 0;
    return pendingCount >= pendingCountAtFirstSlowWindow;
  }

  private void startWindow(long startNanos) {
    windowStartNanos = startNanos;
    minLatencyNanos = Long.MAX_VALUE;
    answerCount = 0;
  }
}
