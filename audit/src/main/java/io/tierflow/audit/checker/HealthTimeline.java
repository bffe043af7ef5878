package io.tierflow.audit.checker;

import io.tierflow.audit.history.StatusSample;
import java.util.Comparator;
import java.util.List;

/** What the status samples show about the nodes during a period. */
record HealthTimeline(List<StatusSample> samples) {
  /** A node counts as down after 3 s of silence, so a longer gap between samples can hide that. */
  private static final long MAX_GAP_MICROS = 3_000_000;

  HealthTimeline {
    samples = samples.stream().sorted(Comparator.comparingLong(StatusSample::startMicros)).toList();
  }

  /**
   * Returns the longest part of the period for which some node saw a healthy majority for the
   * partitions of {@code slot}. A node that is cut off sees none, which must not excuse the others.
   */
  long findLongestMajorityMicros(int slot, long fromMicros, long toMicros) {
    return findLongestRunMicros(
        getSamples(fromMicros, toMicros).stream()
            .filter(sample -> sample.status().hasHealthyMajorities(slot))
            .toList());
  }

  /** Returns whether the samples cover the period, and none shows a node that is not up. */
  boolean wereAllNodesUp(long fromMicros, long toMicros) {
    List<StatusSample> period = getSamples(fromMicros, toMicros);
    return findLongestRunMicros(period) >= toMicros - fromMicros - MAX_GAP_MICROS
        && period.stream().allMatch(sample -> sample.status().areAllNodesUp());
  }

  private List<StatusSample> getSamples(long fromMicros, long toMicros) {
    return samples.stream()
        .filter(sample -> sample.startMicros() >= fromMicros && sample.endMicros() <= toMicros)
        .toList();
  }

  private static long findLongestRunMicros(List<StatusSample> period) {
    long longestMicros = 0;
    int firstIndex = 0;
    for (int index = 1; index < period.size(); index++) {
      long micros = period.get(index).startMicros();
      if (micros - period.get(index - 1).startMicros() > MAX_GAP_MICROS) {
        firstIndex = index;
      }
      longestMicros = Math.max(longestMicros, micros - period.get(firstIndex).startMicros());
    }
    return longestMicros;
  }
}
