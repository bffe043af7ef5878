package io.tierflow.raft.host;

import io.tierflow.raft.api.RaftSettings;
import io.tierflow.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Counts heartbeat intervals, the unit of all failure timeouts. A stall of the local event loop
 * counts as one tick whatever its duration, so the loop drains its input before it suspects a peer.
 */
final class Ticker {
  private final EventLoop loop;
  private final RaftSettings settings;
  private long tickCount;

  Ticker(EventLoop loop, RaftSettings settings) {
    this.loop = loop;
    this.settings = settings;
  }

  void start(Runnable onTick) {
    loop.schedule(
        TimeUnit.MILLISECONDS.toNanos(settings.heartbeatIntervalMillis()),
        () -> {
          tickCount++;
          onTick.run();
          start(onTick);
        });
  }

  long getTickCount() {
    return tickCount;
  }

  /** Returns true in one tick per {@code periodMillis}. */
  boolean isPeriodDue(long periodMillis) {
    return tickCount % settings.toTicks(periodMillis) == 0;
  }
}
