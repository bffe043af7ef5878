package io.tierflow.partition.commit;

import io.tierflow.protocol.Keys;
import java.util.OptionalLong;

/**
 * Bounds the key counter of a restored partition by the time. A later restore cannot know the keys
 * that were generated after its point, so {@link Keys#getCounterAfterSource} relies on this bound.
 */
final class RestoredKeyLimit {
  private long maxCounter;
  private OptionalLong lastUpdateMillis = OptionalLong.empty();

  /** Permits a {@code counter} that is stored, restored or brought by a slot. */
  void raiseLimit(long counter) {
    maxCounter = Math.max(maxCounter, counter);
  }

  /**
   * Returns the highest counter at which commands may run. If {@code nextCounter} is ahead of
   * {@code calendarMillis}, as after a wrong clock, it advances at the time's rate, so that its
   * lead neither grows nor stops the partition.
   */
  long advanceLimit(long nextCounter, long calendarMillis, long monotonicMillis) {
    long elapsedMillis = monotonicMillis - lastUpdateMillis.orElse(monotonicMillis);
    lastUpdateMillis = OptionalLong.of(monotonicMillis);
    long rateLimit =
        Math.min(
            maxCounter + Keys.getCounterIncrement(elapsedMillis),
            nextCounter + Keys.MAX_COUNTER_BURST);
    maxCounter = Math.max(rateLimit, Keys.getRestoredCounter(calendarMillis));
    return maxCounter;
  }
}
