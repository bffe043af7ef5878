package io.tierflow.raft.host;

import java.util.function.LongSupplier;

/**
 * Tells a writer that has stopped from one that has a queue. Only the first is a reason to move
 * leaderships: a queue comes from the load, which would move with them. See
 * journal/bugs/busy-disk-moves-leaders.md.
 */
final class StallDetector {
  private final Ticker ticker;
  private final LongSupplier pendingTicks;
  private final LongSupplier progressCounter;
  private long sampledProgressCount;

  /** The tick that preceded the last sampled progress. */
  private long progressTick;

  /** {@code pendingTicks} is the age of the oldest incomplete request to the writer, or 0. */
  StallDetector(Ticker ticker, LongSupplier pendingTicks, LongSupplier progressCounter) {
    this.ticker = ticker;
    this.pendingTicks = pendingTicks;
    this.progressCounter = progressCounter;
  }

  void onTick() {
    long progressCount = progressCounter.getAsLong();
    if (progressCount != sampledProgressCount) {
      sampledProgressCount = progressCount;
      progressTick = ticker.getTickCount() - 1;
    }
  }

  /** Returns for how long the writer has had a request and made no progress. */
  long getStalledTicks() {
    return Math.min(pendingTicks.getAsLong(), ticker.getTickCount() - progressTick);
  }
}
