package io.tierflow.raft.host;

import io.tierflow.runtime.LoopContext;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** The wall clocks of other nodes, extrapolated from their last samples by the monotonic clock. */
final class PeerClocks {
  private static final long MAX_SAMPLE_AGE_MILLIS = 2_000;
  private static final long AGREEMENT_MILLIS = 1_000;

  private final LoopContext context;
  private final Map<Integer, Sample> samplesByNodeId = new HashMap<>();

  private record Sample(long wallClockMillis, long receivedNanos) {}

  PeerClocks(LoopContext context) {
    this.context = context;
  }

  void recordSample(int nodeId, long wallClockMillis) {
    samplesByNodeId.put(nodeId, new Sample(wallClockMillis, context.loop().getMonotonicNanos()));
  }

  /**
   * Returns the lower median of the clocks of {@code nodeIds}, if a second clock agrees with it.
   * One wrong clock can therefore shift the result by at most {@link #AGREEMENT_MILLIS}.
   *
   * <p>A sample lacks its transit time, so this node's own clock replaces a slightly lower median.
   * Otherwise the time would lag during a link delay, and timers would fire early when it ends.
   */
  OptionalLong getAgreedMillis(List<Integer> nodeIds) {
    long nowNanos = context.loop().getMonotonicNanos();
    long[] clocks = new long[nodeIds.size()];
    int count = 0;
    for (int nodeId : nodeIds) {
      Sample sample =
          nodeId == context.nodeId()
              ? new Sample(context.loop().getWallClockMillis(), nowNanos)
              : samplesByNodeId.get(nodeId);
      if (sample != null) {
        long ageMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - sample.receivedNanos());
        if (ageMillis <= MAX_SAMPLE_AGE_MILLIS) {
          clocks[count++] = sample.wallClockMillis() + ageMillis;
        }
      }
    }
    Arrays.sort(clocks, 0, count);
    int median = (count - 1) / 2;
    boolean agreed =
        nodeIds.size() == 1
            || (median > 0 && clocks[median] - clocks[median - 1] <= AGREEMENT_MILLIS)
            || (median + 1 < count && clocks[median + 1] - clocks[median] <= AGREEMENT_MILLIS);
    if (!agreed) {
      return OptionalLong.empty();
    }
    long leadMillis = context.loop().getWallClockMillis() - clocks[median];
    return OptionalLong.of(
        clocks[median] + (leadMillis > 0 && leadMillis <= AGREEMENT_MILLIS ? leadMillis : 0));
  }
}
