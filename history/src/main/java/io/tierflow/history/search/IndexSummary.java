package io.tierflow.history.search;

import java.util.List;

/**
 * The figures of an index that metrics show.
 *
 * @param completeMillis the index has every change before this time
 */
public record IndexSummary(long completeMillis, long usedBytes, List<ProcessCounts> processes) {
  public static final IndexSummary EMPTY = new IndexSummary(0, 0, List.of());

  /** The running instances of all versions, and those among them that have an incident. */
  public record ProcessCounts(String processId, long activeCount, long incidentCount) {}
}
