package io.tierflow.simulation;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.simulation.cluster.ClusterObserver;
import java.time.Duration;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/** Counts the messages between nodes, and their serialized bytes, by purpose and by node. */
final class TrafficMeter implements ClusterObserver {
  enum Purpose {
    RAFT,
    CONTROL,
    LEADER_HINT,
    GATEWAY
  }

  private final int nodeCount;

  /** Indexed by purpose and node id. A message counts for its sender and for its receiver. */
  private final long[][] messageCounts;

  private final long[][] byteCounts;

  TrafficMeter(int nodeCount) {
    this.nodeCount = nodeCount;
    messageCounts = new long[Purpose.values().length][nodeCount];
    byteCounts = new long[Purpose.values().length][nodeCount];
  }

  @Override
  public void onMessageSent(int fromNodeId, int toNodeId, Envelope envelope) {
    Purpose purpose =
        switch (envelope.getBodyCase()) {
          case RAFT, HEARTBEAT, HEALTH_PROBE, LINK_REPORT -> Purpose.RAFT;
          case CONTROL -> Purpose.CONTROL;
          case LEADER -> Purpose.LEADER_HINT;
          default -> Purpose.GATEWAY;
        };
    for (int nodeId : new int[] {fromNodeId, toNodeId}) {
      messageCounts[purpose.ordinal()][nodeId]++;
      byteCounts[purpose.ordinal()][nodeId] += envelope.getSerializedSize();
    }
  }

  long getMeanMessageCount(Purpose purpose) {
    return LongStream.of(messageCounts[purpose.ordinal()]).sum() / nodeCount;
  }

  /** Prints the rates per second, of the mean node and of the busiest. */
  void printRates(String phase, Duration duration) {
    for (Purpose purpose : Purpose.values()) {
      LongSummaryStatistics messages =
          LongStream.of(messageCounts[purpose.ordinal()]).summaryStatistics();
      LongSummaryStatistics bytes =
          LongStream.of(byteCounts[purpose.ordinal()]).summaryStatistics();
      double seconds = duration.toMillis() / 1_000.0;
      System.out.printf(
          Locale.ROOT,
          "%d nodes, %-7s %-11s mean %8.1f messages/s %9.0f B/s, max %8.0f messages/s %10.0f B/s%n",
          nodeCount,
          phase,
          purpose,
          messages.getAverage() / seconds,
          bytes.getAverage() / seconds,
          messages.getMax() / seconds,
          bytes.getMax() / seconds);
    }
  }
}
