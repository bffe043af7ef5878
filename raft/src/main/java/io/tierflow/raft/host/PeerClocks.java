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
   * Returns the lower median of the sampled clocks, if a majority of all {@code nodeIds} agree.
   * Wrong clocks on fewer than half can therefore shift it by at most {@link #AGREEMENT_MILLIS}.
   *
   * <p>A sample lacks its transit time, so this node's own clock replaces a slightly lower median.
   * Otherwise the time would lag during a link delay, and timers would fire early when it ends.
   */
  OptionalLong getAgreedMillis(List<Integer> nodeIds) {
    long[] clocks = readSortedClocks(nodeIds);
    int majority = getMajority(nodeIds);
    for (int first = 0; first + majority <= clocks.length; first++) {
      if (clocks[first + majority - 1] - clocks[first] <= AGREEMENT_MILLIS) {
        long medianMillis = clocks[(clocks.length - 1) / 2];
        long leadMillis = context.loop().getWallClockMillis() - medianMillis;
        return OptionalLong.of(
            medianMillis + (leadMillis > 0 && leadMillis <= AGREEMENT_MILLIS ? leadMillis : 0));
      }
    }
    return OptionalLong.empty();
  }

  /**
   * Returns the latest time that the clocks of a majority of {@code nodeIds} have reached, or 0.
   */
  long getLowerBoundMillis(List<Integer> nodeIds) {
    long[] clocks = readSortedClocks(nodeIds);
    int index = clocks.length - getMajority(nodeIds);
    return index < 0 ? 0 : clocks[index];
  }

  /** Returns the earliest clock of {@code nodeIds} that has reached {@code minMillis}. */
  OptionalLong findEarliestMillis(List<Integer> nodeIds, long minMillis) {
    return Arrays.stream(readSortedClocks(nodeIds)).filter(clock -> clock >= minMillis).findFirst();
  }

  private static int getMajority(List<Integer> nodeIds) {
    return nodeIds.size() / 2 + 1;
  }

  /** Omits the nodes without a recent sample. */
  private long[] readSortedClocks(List<Integer> nodeIds) {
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
    return count == clocks.length ? clocks : Arrays.copyOf(clocks, count);
  }
}
