package io.tierflow.raft.host;

import io.tierflow.protocol.schema.ClockSample;
import io.tierflow.raft.api.GroupClocks;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.WallClock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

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
  private record Sample(ClockSample clocks, long requestedMillis, long receivedMillis) {}

  PeerClocks(LoopContext context) {
    this.context = context;
  }

  ClockSample.Builder createSample(int receiverNodeId) {
    ClockSample.Builder sample = sampleOwnClocks();
    Long echoedMillis = uptimeMillisByNodeId.get(receiverNodeId);
    return echoedMillis == null ? sample : sample.setEchoedUptimeMillis(echoedMillis);
  }

  private ClockSample.Builder sampleOwnClocks() {
    WallClock wallClock = context.loop().getWallClock();
    return ClockSample.newBuilder()
        .setTrust(wallClock.updateTrust())
        .setWallClockMillis(wallClock.getMillis())
        .setUptimeMillis(wallClock.getUptimeMillis())
        .setBootId(wallClock.getBootId());
  }

  void recordSample(int nodeId, ClockSample sample) {
    uptimeMillisByNodeId.put(nodeId, sample.getUptimeMillis());
    long nowMillis = getUptimeMillis();
    // An echo in the future belongs to an earlier process of this node.
    if (sample.hasEchoedUptimeMillis() && sample.getEchoedUptimeMillis() <= nowMillis) {
      samplesByNodeId.merge(
          nodeId,
          new Sample(sample, sample.getEchoedUptimeMillis(), nowMillis),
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

  GroupClocks readClocks(List<Integer> nodeIds) {
    ClockSample own = sampleOwnClocks().build();
    long nowMillis = own.getUptimeMillis();
    List<GroupClocks.Reading> readings = new ArrayList<>();
    for (int nodeId : nodeIds) {
      Sample sample =
          nodeId == context.nodeId()
              ? new Sample(own, nowMillis, nowMillis)
              : findRecentSample(nodeId, nowMillis);
      if (sample != null) {
        long ageMillis = nowMillis - sample.receivedMillis();
        readings.add(
            new GroupClocks.Reading(
                nodeId,
                sample.clocks().getWallClockMillis() + ageMillis,
                sample.clocks().getTrust(),
                sample.clocks().getBootId(),
                sample.clocks().getUptimeMillis() + ageMillis,
                sample.receivedMillis() - sample.requestedMillis()));
      }
    }
    return new GroupClocks(nodeIds, readings);
  }

  private @Nullable Sample findRecentSample(int nodeId, long nowMillis) {
    Sample sample = samplesByNodeId.get(nodeId);
    return sample != null && nowMillis - sample.requestedMillis() <= MAX_SAMPLE_AGE_MILLIS
        ? sample
        : null;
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
      Sample sample = findRecentSample(nodeId, nowMillis);
      if (nodeId == context.nodeId()) {
        clocks[count++] = context.loop().getWallClockMillis();
      } else if (sample != null) {
        clocks[count++] =
            sample.clocks().getWallClockMillis() + nowMillis - sample.receivedMillis();
      }
    }
    Arrays.sort(clocks, 0, count);
    return count == clocks.length ? clocks : Arrays.copyOf(clocks, count);
  }
}
