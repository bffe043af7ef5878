package io.tierflow.raft.host;

import io.tierflow.protocol.schema.RaftMessage.VoteResponse;
import io.tierflow.runtime.WallClock;
import java.util.HashMap;
import java.util.Map;

/**
 * The voters of one group whose clocks measure its downtime before an election: their processes ran
 * before that downtime began, and they have answered in that election. A restarted node's clock was
 * set during the downtime, and a silent node's last sample may have been delayed by all of it.
 */
final class ClockContinuityTracker {
  /** A longer interval is a pause or a jump of the clock source, which look the same. */
  private static final long MAX_TICK_INTERVAL_MILLIS = 2_000;

  private final int ownNodeId;
  private final Map<Integer, VoteResponse> responseByNodeId = new HashMap<>();
  private final WallClock wallClock;
  private long firstLeaderTerm;
  private long dataChangeCount;
  private long dataAgeMillis;
  private long measuredUptimeMillis;

  ClockContinuityTracker(int ownNodeId, WallClock wallClock) {
    this.ownNodeId = ownNodeId;
    this.wallClock = wallClock;
  }

  void recordDataChanges(long changeCount) {
    if (changeCount != dataChangeCount) {
      dataChangeCount = changeCount;
      dataAgeMillis = 0;
      measuredUptimeMillis = wallClock.getUptimeMillis();
    }
  }

  void onTick() {
    long nowMillis = wallClock.getUptimeMillis();
    long intervalMillis = nowMillis - measuredUptimeMillis;
    measuredUptimeMillis = nowMillis;
    if (intervalMillis <= MAX_TICK_INTERVAL_MILLIS) {
      dataAgeMillis += intervalMillis;
    }
  }

  long getDataAgeMillis() {
    return dataAgeMillis;
  }

  long getFirstLeaderTerm() {
    return firstLeaderTerm;
  }

  void recordLeader(long term) {
    if (firstLeaderTerm == 0) {
      firstLeaderTerm = term;
    }
  }

  void recordResponse(int nodeId, VoteResponse response) {
    if (response.getFirstLeaderTerm() != 0) {
      responseByNodeId.put(nodeId, response);
    }
  }

  /**
   * Requires that this node leads {@code term}.
   *
   * @param storedTerm the last term that stored a time. The terms after it are part of the
   *     downtime.
   */
  boolean isWitness(int nodeId, long term, long storedTerm) {
    if (nodeId == ownNodeId) {
      return firstLeaderTerm <= storedTerm;
    }
    VoteResponse response = responseByNodeId.get(nodeId);
    return response != null
        && response.getRequestTerm() == term
        && response.getFirstLeaderTerm() <= storedTerm;
  }
}
