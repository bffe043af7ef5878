package io.tierflow.gateway.shedding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Measures how long requests wait in the buffers of one connection. gRPC sends a timeout, not a
 * deadline, so a request that has waited there for seconds looks new. A client acknowledges a PING
 * behind everything that it has written, so whatever is read before the acknowledgement is at least
 * as old as the PING, less a round trip. A PING that is slow on its way to the client looks the
 * same, so no request counts as older than the last time at which the socket was empty.
 */
final class ConnectionDelay {
  /** A connection with fewer calls than this per PING interval gets fewer PINGs. */
  private static final int MIN_CALLS_PER_PING = 128;

  private static final long PING_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  /** Proxies close a connection with too many unanswered PINGs. */
  private static final int MAX_OPEN_PINGS = 16;

  private static final long TARGET_DELAY_NANOS = 3 * PING_INTERVAL_NANOS;

  /** Twice the capacity reaches this delay within the first second. */
  private static final long MIN_OVERLOAD_DELAY_NANOS = MILLISECONDS.toNanos(400);

  private static final long OVERLOAD_DURATION_NANOS = SECONDS.toNanos(1);

  /** A client with a backlog fills the receive window, which is several times as large. */
  private static final int MIN_BACKLOG_READ_BYTES = 16 << 10;

  private final Queue<Long> openPingNanos = new ArrayDeque<>(0);
  private long lastPingNanos;
  private int callsSincePing;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private long lastPromptCallNanos;
  private long peakDelayNanos;
  private long overloadEndNanos;
  private long lastEmptyNanos;
  private long lastProbeNanos;
  private boolean hasReadSinceProbe;

  ConnectionDelay(long nowNanos) {
    lastPingNanos = nowNanos;
    lastPromptCallNanos = nowNanos;
    overloadEndNanos = nowNanos;
    lastEmptyNanos = nowNanos;
  }

  /** The event loop has read {@code byteCount} bytes from the socket in one iteration. */
  void recordRead(long byteCount, long nowNanos) {
    hasReadSinceProbe = true;
    if (byteCount < MIN_BACKLOG_READ_BYTES) {
      lastEmptyNanos = nowNanos;
    }
  }

  /**
   * Call from timers, between which the event loop polls the socket. The first one follows a read.
   * Returns whether a further one is needed.
   */
  boolean probeSocket(long nowNanos) {
    if (!hasReadSinceProbe) {
      lastEmptyNanos = lastProbeNanos;
    }
    hasReadSinceProbe = false;
    lastProbeNanos = nowNanos;
    return !openPingNanos.isEmpty();
  }

  /** Counts a call. Returns whether to send a PING that carries {@code nowNanos}. */
  boolean countCall(long nowNanos) {
    // The interval grows with the open PINGs, so that they cover a long delay.
    if (++callsSincePing < MIN_CALLS_PER_PING
        || openPingNanos.size() == MAX_OPEN_PINGS
        || nowNanos - lastPingNanos < PING_INTERVAL_NANOS << (openPingNanos.size() / 4)) {
      return false;
    }
    callsSincePing = 0;
    lastPingNanos = nowNanos;
    openPingNanos.add(nowNanos);
    return true;
  }

  /** Returns false if {@code payload} is not that of an open PING. */
  boolean acknowledgePing(long payload, long nowNanos) {
    if (!openPingNanos.contains(payload)) {
      return false;
    }
    openPingNanos.removeIf(sentNanos -> sentNanos - payload <= 0);
    minRoundTripNanos = Math.min(minRoundTripNanos, nowNanos - payload);
    return true;
  }

  /** Returns the least time for which the frame that is being read has waited. */
  long getDelayNanos(long nowNanos) {
    Long oldestNanos = openPingNanos.peek();
    long roundTripNanos = minRoundTripNanos == Long.MAX_VALUE ? 0 : minRoundTripNanos;
    return oldestNanos == null
        ? 0
        : Math.max(0, Math.min(nowNanos - oldestNanos - roundTripNanos, nowNanos - lastEmptyNanos));
  }

  /** Lowers the limit of {@link #isTooLate} for a while. */
  void recordOverload(long nowNanos) {
    overloadEndNanos = nowNanos + OVERLOAD_DURATION_NANOS;
  }

  /**
   * Returns whether to refuse a call that has waited for {@code delayNanos}. After one such call
   * the limit is low, because a queue that stayed just below the limit would delay every call.
   */
  boolean isTooLate(long delayNanos, long timeoutNanos, long nowNanos) {
    long sentNanos = nowNanos - delayNanos;
    if (delayNanos <= TARGET_DELAY_NANOS) {
      lastPromptCallNanos = sentNanos;
      peakDelayNanos = 0;
      return false;
    }
    peakDelayNanos = Math.max(peakDelayNanos, delayNanos);
    // The calls of a burst were sent together, and those behind a burst or a stall wait ever less.
    boolean isGrowing =
        delayNanos == peakDelayNanos
            && delayNanos > MIN_OVERLOAD_DELAY_NANOS
            && sentNanos - lastPromptCallNanos > MIN_OVERLOAD_DELAY_NANOS - TARGET_DELAY_NANOS;
    boolean isTooLate =
        isGrowing
            || nowNanos - overloadEndNanos < 0
            || delayNanos > Math.max(timeoutNanos / 2, MIN_OVERLOAD_DELAY_NANOS);
    if (isTooLate) {
      recordOverload(nowNanos);
    }
    return isTooLate;
  }
}
