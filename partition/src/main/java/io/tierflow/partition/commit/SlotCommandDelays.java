package io.tierflow.partition.commit;

/**
 * How long commands between slots have recently waited in this partition's queue, and in those of
 * the partitions that send it commands. A partition that is down or far away reports no delay, so
 * this tells a lack of capacity from a stall or a slow link. See journal/held-calls-and-credit.md.
 */
public final class SlotCommandDelays {
  private static final long RETENTION_MILLIS = 1_000;

  private int localDelayMillis;
  private int peakDelayMillis;
  private long peakTimeMillis;

  /** A command has left this partition's queue after {@code delayMillis}. */
  public void recordLocalDelay(int delayMillis, long nowMillis) {
    localDelayMillis = delayMillis;
    recordDelay(delayMillis, nowMillis);
  }

  public void recordDelay(int delayMillis, long nowMillis) {
    if (delayMillis >= getPeakDelayMillis(nowMillis)) {
      peakDelayMillis = delayMillis;
      peakTimeMillis = nowMillis;
    }
  }

  /** Returns the longest delay of about the last second, in any of those queues. */
  public int getPeakDelayMillis(long nowMillis) {
    return nowMillis - peakTimeMillis > RETENTION_MILLIS ? 0 : peakDelayMillis;
  }

  /** Returns the delay to report. It is never a peer's, which would circulate for ever. */
  int getLocalDelayMillis(long nowMillis) {
    return Math.min(localDelayMillis, getPeakDelayMillis(nowMillis));
  }
}
