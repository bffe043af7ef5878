package io.tierflow.node.core;

import io.tierflow.runtime.DiskSpace;
import io.tierflow.runtime.LoopContext;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the disk usage to the node's core. The process and the simulator both run it. */
public final class DiskMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
  private static final long INTERVAL_NANOS = 200_000_000;

  /**
   * What a node with default settings still writes after its last call: 128 MiB of write buffers,
   * two log segments, and the compaction of one flushed file.
   */
  private static final long MAX_WORKING_BYTES = 256 << 20;

  private final LoopContext context;
  private final DiskSpace space;
  private final LongSupplier totalBytes;
  private final NodeCore core;
  private boolean nearlyFull;
  private boolean exhausted;

  public DiskMonitor(LoopContext context, DiskSpace space, LongSupplier totalBytes, NodeCore core) {
    this.context = context;
    this.space = space;
    this.totalBytes = totalBytes;
    this.core = core;
  }

  boolean isNearlyFull() {
    return nearlyFull;
  }

  /**
   * Repeats itself until the loop stops. It reads two counters of the file system on the loop: in a
   * pool, a stalled disk would leave a live node reporting its last state for ever.
   */
  public void measureUsage() {
    long usableBytes = space.getUsableBytes();
    // The margin keeps compactions, which use temporary space, from toggling the state.
    long resumeBytes = space.getMinFreeBytes() + space.getMinFreeBytes() / 8;
    if (nearlyFull != (usableBytes < (nearlyFull ? resumeBytes : space.getMinFreeBytes()))) {
      nearlyFull = !nearlyFull;
      LOG.warn(
          "The disk has {} MiB free; new instances and messages are {}",
          usableBytes >> 20,
          nearlyFull ? "refused" : "accepted again");
    }
    if (exhausted != (usableBytes < Math.min(space.getMinFreeBytes() / 2, MAX_WORKING_BYTES))) {
      exhausted = !exhausted;
      LOG.warn(
          "The disk has {} MiB free; large job results and variable updates are {}",
          usableBytes >> 20,
          exhausted ? "refused" : "accepted again");
      core.setDiskExhausted(exhausted);
    }
    // The control group plans with what remains for new replicas and moved slots.
    long plannableBytes =
        usableBytes - resumeBytes - space.getReservedBytes(DiskSpace.Purpose.SNAPSHOT);
    core.setDiskUsage(Math.max(0, plannableBytes), totalBytes.getAsLong(), nearlyFull);
    core.setRewriteDiskBytes(plannableBytes - space.getMinFreeBytes());
    context.loop().schedule(INTERVAL_NANOS, this::measureUsage);
  }
}
