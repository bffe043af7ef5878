package io.tierflow.engine.job;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.index.DueIndex;
import java.util.List;

/**
 * Tells whether the leases, backoffs and timers that became due during an outage have been handled.
 * Each may make a job available. Later entries do not count, so a partition that is always behind
 * still confirms an empty backlog.
 */
final class OutageCatchUp {
  private final EngineHost host;
  private final List<DueIndex> indexes;

  /** The calendar time at which the last outage ended, or 0 once its entries are handled. */
  private long outageEndMillis;

  private long lastTickMillis;

  OutageCatchUp(EngineHost host, List<DueIndex> indexes) {
    this.host = host;
    this.indexes = indexes;
  }

  void acquireSlots() {
    outageEndMillis = host.getTimeMillis();
  }

  void onTick() {
    detectPause();
    lastTickMillis = host.getTimeMillis();
  }

  boolean isComplete() {
    detectPause();
    // A clock correction can move the calendar time back.
    long boundMillis = Math.min(outageEndMillis, host.getTimeMillis());
    if (outageEndMillis != 0
        && indexes.stream()
            .noneMatch(index ->
                index.hasUnprobedSlots() || index.getHandledBoundMillis() <= boundMillis)) {
      outageEndMillis = 0;
    }
    return outageEndMillis == 0;
  }

  private void detectPause() {
    if (host.getTimeMillis() - lastTickMillis >= SlotCommandTimes.TOLERANCE_MILLIS) {
      outageEndMillis = host.getTimeMillis();
    }
  }
}
