package io.tierflow.gateway.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Ranks the starved slots of one partition by age. With little capacity all slots are starved, and
 * without a ranking a slot could miss the reserve any number of times. Thread-safe; a race only
 * misjudges the oldest age.
 */
final class OldestRefusal {
  /** A slot that is not refused again within this time may have lost its client. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(1);

  private final StarvedSlots slots;
  private volatile long ageNanos;
  private volatile long refusedNanos;

  OldestRefusal(StarvedSlots slots) {
    this.slots = slots;
  }

  /** Returns whether the reserve has recently been too small for the oldest starved slots. */
  boolean isReserveExhausted() {
    return getAgeNanos() > 0;
  }

  /** Returns whether {@code slot} is starved, and nearly for as long as the oldest one. */
  boolean mayUseReserve(int slot) {
    return slots.getStarvationNanos(slot) > getAgeNanos() * 3 / 4;
  }

  /** Call when the reserve had no room for a call to {@code slot}. */
  void recordFullReserve(int slot) {
    long starvationNanos = slots.getStarvationNanos(slot);
    if (starvationNanos >= getAgeNanos()) {
      ageNanos = starvationNanos;
      refusedNanos = slots.getTimeNanos();
    }
  }

  private long getAgeNanos() {
    return slots.getTimeNanos() - refusedNanos > RETENTION_NANOS ? 0 : ageNanos;
  }
}
