package io.tierflow.raft.host;

import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftMessage.Append;
import io.tierflow.protocol.schema.RaftMessage.FollowerStatus;
import io.tierflow.protocol.schema.RaftMessage.Heartbeat;
import io.tierflow.protocol.schema.ReplicaId;

/** Accepts the entries and the commit index of the current term's leader, and reports progress. */
final class Follower {
  private static final long MAX_BACKLOG_BYTES = 32 << 20;
  private static final long MAX_BACKLOG_ENTRIES = 16_384;

  private final Replica replica;
  private final ReplicaLog log;

  /**
   * The log equals the leader's up to this index. The follower tracks it itself, because the
   * leader's view may predate a rollback of this disk.
   */
  private long verifiedIndex;

  private long leaderCommitIndex;
  private long round;
  private long reportedDurableIndex;

  Follower(Replica replica, ReplicaLog log) {
    this.replica = replica;
    this.log = log;
  }

  void onTermChanged() {
    verifiedIndex = 0;
    leaderCommitIndex = 0;
    round = 0;
    reportedDurableIndex = 0;
  }

  void onAppend(ReplicaId leader, Append append) {
    round = Math.max(round, append.getRound());
    long previousIndex = append.getPreviousIndex();
    boolean hasGap = previousIndex > log.getLastIndex();
    if (hasGap || !containsEntry(previousIndex, append.getPreviousTerm())) {
      // The uncommitted suffix is short, so resending it costs less than searching it.
      sendStatus(
          leader,
          createStatus()
              .setAttempt(append.getAttempt())
              .setProbeIndex(hasGap ? log.getLastIndex() : log.getCommitIndex()));
      return;
    }
    boolean appended = false;
    for (LogEntry entry : append.getEntriesList()) {
      if (!containsEntry(entry.getIndex(), entry.getTerm())) {
        log.appendEntry(entry);
        appended = true;
        if (entry.hasConfiguration()) {
          replica.admission.recordConfiguration(entry.getConfiguration());
        }
      }
    }
    verifiedIndex = Math.max(verifiedIndex, previousIndex + append.getEntriesCount());
    updateCommitIndex(append.getCommitIndex());
    if (appended) {
      replica.requestOutput();
    } else {
      sendStatus(leader, createStatus().setAttempt(append.getAttempt()));
    }
  }

  /** Committed entries match those of every current leader, also where they are compacted. */
  private boolean containsEntry(long index, long term) {
    return index <= log.getCommitIndex()
        || (index <= log.getLastIndex() && log.getTerm(index) == term);
  }

  void onHeartbeat(ReplicaId leader, Heartbeat heartbeat) {
    round = Math.max(round, heartbeat.getRound());
    updateCommitIndex(heartbeat.getCommitIndex());
    if (heartbeat.getPeriodic()) {
      replica.host.heartbeatOutbox.addMessage(
          replica.createMessage(leader).setFollowerStatus(createStatus()));
    } else {
      sendStatus(leader, createStatus());
    }
  }

  void updateCommitIndex(long commitIndex) {
    leaderCommitIndex = Math.max(leaderCommitIndex, commitIndex);
    if (log.advanceCommitIndex(Math.min(leaderCommitIndex, verifiedIndex))) {
      replica.applier.requestApply();
    }
  }

  /** Acknowledges the verified entries that became durable since the last acknowledgement. */
  void acknowledgeDurableEntries() {
    ReplicaId leader = replica.getLeaderId();
    long durableIndex = Math.min(getVerifiedIndex(), log.getDurableIndex());
    if (leader != null && durableIndex > reportedDurableIndex) {
      reportedDurableIndex = durableIndex;
      sendStatus(leader, createStatus());
    }
  }

  private long getVerifiedIndex() {
    return Math.max(verifiedIndex, log.getCommitIndex());
  }

  private void sendStatus(ReplicaId leader, FollowerStatus.Builder status) {
    replica.host.sendMessage(replica.createMessage(leader).setFollowerStatus(status));
  }

  private FollowerStatus.Builder createStatus() {
    return FollowerStatus.newBuilder()
        .setVerifiedIndex(getVerifiedIndex())
        .setDurableIndex(Math.min(getVerifiedIndex(), log.getDurableIndex()))
        .setAppliedIndex(replica.applier.getAppliedIndex())
        .setRound(round)
        .setAdmitted(replica.admission.isAdmitted())
        .setAcceptsLeadership(replica.canCampaign())
        .setDefersPreferredLeadership(!replica.host.preferredLeaderThrottle.isSelected(replica))
        .setBacklogged(isBacklogged());
  }

  /** Synced but uncommitted entries are no backlog: only further entries can commit them. */
  private boolean isBacklogged() {
    long entryCount =
        log.getCommitIndex()
            - replica.applier.getAppliedIndex()
            + log.getLastIndex()
            - log.getDurableIndex();
    return entryCount > MAX_BACKLOG_ENTRIES
        || (entryCount > 0 && replica.exceedsUnappliedBytes(MAX_BACKLOG_BYTES));
  }
}
