package io.tierflow.engine.barrier;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.protocol.schema.TimeOffset;

/**
 * The purge watermark is a calendar time. One from before a backward step of the calendar would be
 * too late by that step, so a slot that has had such a step uses only a watermark that was computed
 * since this engine learned of the slot's offset.
 */
public final class WatermarkFreshness {
  /** One change may be on its way, and the next may end a round that had begun. */
  private static final int REQUIRED_CHANGE_COUNT = 3;

  private final EngineHost host;
  private long lastWatermarkMillis;
  private int changeCount;

  public WatermarkFreshness(EngineHost host) {
    this.host = host;
  }

  /** Must follow each acquisition of slots, and each change of their offsets. */
  public void resetCount() {
    lastWatermarkMillis = host.getPurgeWatermarkMillis();
    changeCount = 0;
  }

  public void onTick() {
    long watermarkMillis = host.getPurgeWatermarkMillis();
    // The host reports 0 while the watermark is in the future, so leaving 0 is no change.
    if (changeCount < REQUIRED_CHANGE_COUNT
        && watermarkMillis != lastWatermarkMillis
        && watermarkMillis != 0
        && lastWatermarkMillis != 0) {
      changeCount++;
    }
    lastWatermarkMillis = watermarkMillis;
  }

  /** Returns the watermark for a slot with {@code offset}, or 0 if it may predate a step. */
  public long getWatermarkMillis(TimeOffset offset) {
    return offset.getCorrectedAtMillis() == 0 || changeCount == REQUIRED_CHANGE_COUNT
        ? host.getPurgeWatermarkMillis()
        : 0;
  }
}
