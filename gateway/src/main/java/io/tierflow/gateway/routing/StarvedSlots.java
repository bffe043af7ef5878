package io.tierflow.gateway.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.protocol.Slots;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Finds the slots whose calls have all been refused for seconds. Free capacity goes to whichever
 * call arrives next, so clients that retry at once would keep a slower client's key out for the
 * whole overload. Thread-safe; a race only delays the detection.
 */
final class StarvedSlots {
  private static final long MIN_AGE_NANOS = SECONDS.toNanos(3);

  /** An older refusal belongs to an earlier overload. */
  private static final long MAX_AGE_NANOS = SECONDS.toNanos(30);

  private static final long NONE = 0;

  private final AtomicLongArray firstRefusalNanos = new AtomicLongArray(Slots.COUNT);

  /** The core's clock, which the threads that read from clients cannot call. */
  private volatile long nowNanos;

  void setTime(long newNowNanos) {
    nowNanos = newNowNanos;
  }

  long getTimeNanos() {
    return nowNanos;
  }

  /**
   * Returns for how long all calls to {@code slot} have been refused, or 0 unless it is starved.
   */
  long getStarvationNanos(int slot) {
    long refusalNanos = firstRefusalNanos.get(slot);
    long ageNanos = nowNanos - refusalNanos;
    return refusalNanos != NONE && ageNanos >= MIN_AGE_NANOS && ageNanos < MAX_AGE_NANOS
        ? ageNanos
        : 0;
  }

  void recordRefusal(int slot) {
    long refusalNanos = firstRefusalNanos.get(slot);
    if (refusalNanos == NONE || nowNanos - refusalNanos >= MAX_AGE_NANOS) {
      firstRefusalNanos.set(slot, nowNanos);
    }
  }

  void recordAdmission(int slot) {
    firstRefusalNanos.lazySet(slot, NONE);
  }
}
