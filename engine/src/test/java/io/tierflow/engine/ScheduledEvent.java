package io.tierflow.engine;

import java.util.Comparator;

/** An entry of {@link MemoryCluster}'s queue. {@code number} orders those of equal time. */
record ScheduledEvent(long timeMillis, long number, Runnable action) {
  static final Comparator<ScheduledEvent> ORDER =
      Comparator.comparingLong(ScheduledEvent::timeMillis)
          .thenComparingLong(ScheduledEvent::number);
}
