package io.tierflow.history.index;

import java.time.Duration;

/**
 * What the index keeps. It never deletes a running instance or an open entity.
 *
 * @param duration how long an instance stays after its end
 * @param maxBytes beyond this estimated size, whatever ended first is deleted
 */
public record RetentionLimits(Duration duration, long maxBytes) {
  /** See journal/history-store.md for the number of instances that fit. */
  public static final RetentionLimits EMBEDDED_DEFAULT =
      new RetentionLimits(Duration.ofDays(7), 10L << 30);
}
