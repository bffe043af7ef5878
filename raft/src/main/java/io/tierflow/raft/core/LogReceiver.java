package io.tierflow.raft.core;

import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftMessage.Append;
import io.tierflow.protocol.schema.RaftMessage.FollowerStatus;
import io.tierflow.protocol.schema.RaftMessage.Heartbeat;
import io.tierflow.protocol.schema.ReplicaId;

/** Accepts the entries and the commit index of one term's leader, and reports progress. */
final class LogReceiver {
  private static final long MAX_BACKLOG_BYTES = 32 << 20;
  private static final long MAX_BACKLOG_ENTRIES = 16_384;

  final long term;
  private final ReplicaState replica;
  private final VoterRecovery recovery;
  private final Election election;
  private final ReplicaLog log;

  /**
   * The log equals the leader's up to this index. The follower tracks it itself, because the
   * leader's view may predate a rollback of this disk.
   */
  private long matchIndex;

  private long leaderCommitIndex;
  private long round;
  private long reportedDurableIndex;

  LogReceiver(ReplicaState replica, VoterRecovery recovery, Election election) {
    this.replica = replica;
    this.recovery = recovery;
    this.election = election;
    term = replica.getTerm();
    log = replica.log;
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
          recovery.admitIfPromoted(entry.getConfiguration());
        }
      }
    }
    matchIndex = Math.max(matchIndex, previousIndex + append.getEntriesCount());
    updateCommitIndex(append.getCommitIndex());
    if (appended) {
      replica.output.requestFlush();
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
    replica.retainedIndex = heartbeat.getRetainedIndex();
    updateCommitIndex(heartbeat.getCommitIndex());
    if (heartbeat.getPeriodic()) {
      replica.output.addEffect(
          new Effect.QueueHeartbeat(
              replica.createMessage(leader).setFollowerStatus(createStatus())));
    } else {
      sendStatus(leader, createStatus());
    }
  }

  void updateCommitIndex(long commitIndex) {
    leaderCommitIndex = Math.max(leaderCommitIndex, commitIndex);
    replica.advanceCommitIndex(Math.min(leaderCommitIndex, matchIndex));
  }

  /** Acknowledges the matching entries that became durable since the last acknowledgement. */
  void acknowledgeDurableEntries(ReplicaId leader) {
    long durableIndex = Math.min(getMatchIndex(), log.getDurableIndex());
    if (durableIndex > reportedDurableIndex) {
      reportedDurableIndex = durableIndex;
      sendStatus(leader, createStatus());
    }
  }

  private long getMatchIndex() {
    return Math.max(matchIndex, log.getCommitIndex());
  }

  private void sendStatus(ReplicaId leader, FollowerStatus.Builder status) {
    replica.output.sendMessage(replica.createMessage(leader).setFollowerStatus(status));
  }

  private FollowerStatus.Builder createStatus() {
    return FollowerStatus.newBuilder()
        .setMatchIndex(getMatchIndex())
        .setDurableIndex(Math.min(getMatchIndex(), log.getDurableIndex()))
        .setAppliedIndex(log.getAppliedIndex())
        .setRound(round)
        .setAdmitted(recovery.isAdmitted())
        .setAcceptsLeadership(election.canCampaign() && replica.storeHealth == StoreHealth.INTACT)
        .setNeedsSnapshot(replica.storeHealth != StoreHealth.INTACT)
        .setDefersPreferredLeadership(!replica.conditions.acceptsPreferredLeadership())
        .setHealth(replica.conditions.getHealth())
        .setStorageStalled(replica.conditions.isStorageStalled())
        .setAcceptsRepairBacklog(replica.acceptsRepairBacklog)
        .setBacklogged(isBacklogged());
  }

  /**
   * Synced but uncommitted entries are no backlog: only further entries can commit them. Nor are
   * those that an intact store replays after a restart: they take no memory, and a group that needs
   * this replica would stall until the replay ends.
   */
  private boolean isBacklogged() {
    long replayCount = replica.storeHealth == StoreHealth.INTACT ? log.countEntriesToReplay() : 0;
    long unappliedCount = log.getCommitIndex() - log.getAppliedIndex() - replayCount;
    long entryCount = unappliedCount + log.getLastIndex() - log.getDurableIndex();
    return entryCount > MAX_BACKLOG_ENTRIES
        || replica.conditions.isMemoryExhausted()
        || (entryCount > 0 && replica.exceedsUnappliedBytes(MAX_BACKLOG_BYTES));
  }
}
