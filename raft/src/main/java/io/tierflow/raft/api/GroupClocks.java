package io.tierflow.raft.api;

import io.tierflow.protocol.schema.ClockTrust;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The clocks of a group's replicas at one instant.
 *
 * @param nodeIds the nodes whose clocks count
 * @param readings of those that have a recent sample, including the local node
 */
public record GroupClocks(List<Integer> nodeIds, List<Reading> readings) {
  /** The node's clocks are ahead of both times by at most {@code maxLagMillis}. */
  public record Reading(
      int nodeId,
      long wallClockMillis,
      ClockTrust trust,
      long bootId,
      long uptimeMillis,
      long maxLagMillis) {}

  /** Returns the latest time that a majority's wall clocks with {@code minTrust} have reached. */
  public long getWallClockBoundMillis(ClockTrust minTrust) {
    return getMajorityMillis(
        reading -> reading.trust().compareTo(minTrust) >= 0 ? reading.wallClockMillis() : 0);
  }

  /** Returns the highest value that a majority has reached, or 0 if no majority has a sample. */
  public long getMajorityMillis(ToLongFunction<Reading> getMillis) {
    long[] values = readings.stream().mapToLong(getMillis).sorted().toArray();
    int index = values.length - (nodeIds.size() / 2 + 1);
    return index < 0 ? 0 : values[index];
  }
}
