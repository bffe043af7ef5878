package io.tierflow.loadtest.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How clients repeat their commands.
 *
 * @param attemptTimeout the deadline of each attempt
 * @param interval the least time between the starts of two attempts on a working connection. If
 *     null, scheduled work that gets RESOURCE_EXHAUSTED is dropped instead of repeated
 */
public record RetryPolicy(Duration attemptTimeout, @Nullable Duration interval) {
  /** Has the timeout of the Zeebe Java client. */
  public static final RetryPolicy DEFAULT = new RetryPolicy(Duration.ofSeconds(10), null);

  public RetryPolicy {
    if (!attemptTimeout.isPositive()) {
      throw new IllegalArgumentException("request-timeout must be at least 1ms");
    }
  }

  public boolean repeatsRefusedCalls() {
    return interval != null;
  }

  /** Returns how long the next attempt must wait, given the duration of the last one. */
  double getMinDelayMs(long attemptNanos) {
    return interval == null ? 0 : Math.max(0, interval.toNanos() - attemptNanos) / 1e6;
  }
}
