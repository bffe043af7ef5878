package io.tierflow.raft.host;

import io.tierflow.protocol.schema.ClockSample;
import io.tierflow.runtime.LoopContext;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The wall clocks of other nodes. A sample is extrapolated from its receipt, so it never overstates
 * a clock. Its age counts from the message that it echoes, so a sample that has waited through a
 * pause of this node has expired when it is read.
 */
final class PeerClocks {
  private static final long MAX_SAMPLE_AGE_MILLIS = 2_000;
  private static final long AGREEMENT_MILLIS = 1_000;

  private final LoopContext context;
  private final Map<Integer, Sample> samplesByNodeId = new HashMap<>();
  private final Map<Integer, Long> uptimeMillisByNodeId = new HashMap<>();

  /** The peer read its clock between this node's two uptimes. */
  private record Sample(long wallClockMillis, long requestedMillis, long receivedMillis) {}

  PeerClocks(LoopContext context) {
    this.context = context;
  }

  ClockSample.Builder createSample(int receiverNodeId) {
    ClockSample.Builder sample =
        ClockSample.newBuilder()
            .setWallClockMillis(context.loop().getWallClockMillis())
            .setUptimeMillis(getUptimeMillis());
    Long echoedMillis = uptimeMillisByNodeId.get(receiverNodeId);
    return echoedMillis == null ? sample : sample.setEchoedUptimeMillis(echoedMillis);
  }

  void recordSample(int nodeId, ClockSample sample) {
    uptimeMillisByNodeId.put(nodeId, sample.getUptimeMillis());
    long nowMillis = getUptimeMillis();
    // An echo in the future belongs to an earlier process of this node.
    if (sample.hasEchoedUptimeMillis() && sample.getEchoedUptimeMillis() <= nowMillis) {
      samplesByNodeId.merge(
          nodeId,
          new Sample(sample.getWallClockMillis(), sample.getEchoedUptimeMillis(), nowMillis),
          (stored, added) -> added.requestedMillis() >= stored.requestedMillis() ? added : stored);
    }
  }

  private long getUptimeMillis() {
    return context.loop().getWallClock().getUptimeMillis();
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
    long nowMillis = getUptimeMillis();
    long[] clocks = new long[nodeIds.size()];
    int count = 0;
    for (int nodeId : nodeIds) {
      Sample sample =
          nodeId == context.nodeId()
              ? new Sample(context.loop().getWallClockMillis(), nowMillis, nowMillis)
              : samplesByNodeId.get(nodeId);
      if (sample != null && nowMillis - sample.requestedMillis() <= MAX_SAMPLE_AGE_MILLIS) {
        clocks[count++] = sample.wallClockMillis() + nowMillis - sample.receivedMillis();
      }
    }
    Arrays.sort(clocks, 0, count);
    return count == clocks.length ? clocks : Arrays.copyOf(clocks, count);
  }
}
