package io.tierflow.raft.host;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.KeyValueStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The state machine's view of a {@link Leader}. It keeps its last positions after it has ended. */
final class TermSession implements LeaderSession {
  private final Leader leader;
  private final Replica replica;
  private final long term;
  private final KeyValueStore store;

  /** Ordered by round and by index. */
  private final Deque<Confirmation> confirmations = new ArrayDeque<>();

  private LeaderSession.@Nullable Listener listener;

  /** Set at the end: later commits belong to another leader and may have replaced the proposals. */
  private @Nullable ReplicaStatus finalStatus;

  /** The configuration that {@link #voterNodeIds} was computed from. */
  private @Nullable Configuration cachedConfiguration;

  private List<Integer> voterNodeIds = List.of();

  private record Confirmation(long round, long index, Runnable callback) {}

  TermSession(Leader leader) {
    this.leader = leader;
    replica = leader.replica;
    term = replica.getTerm();
    store = replica.applier.getStore();
  }

  void beginSession() {
    listener = replica.host.observer.onSessionStarted(this);
  }

  void endSession(String reason) {
    finalStatus = replica.getStatus();
    confirmations.clear();
    requireNonNull(listener).onSessionEnded(reason);
  }

  void notifyProgress() {
    requireNonNull(listener).onProgress();
  }

  /** Runs the callbacks that were confirmed before this call. */
  void runConfirmations() {
    long commitIndex = getCommitIndex();
    if (confirmations.isEmpty() || confirmations.getFirst().index() > commitIndex) {
      return;
    }
    long confirmedRound = leader.getConfirmedRound();
    while (!confirmations.isEmpty()
        && confirmations.getFirst().round() <= confirmedRound
        && confirmations.getFirst().index() <= commitIndex) {
      confirmations.removeFirst().callback().run();
    }
  }

  @Override
  public int getGroupId() {
    return replica.groupId;
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public KeyValueStore getStore() {
    return store;
  }

  @Override
  public boolean isAcceptingProposals() {
    return finalStatus == null && leader.isAcceptingProposals();
  }

  @Override
  public long proposeEntry(MutationBatch batch) {
    if (finalStatus != null) {
      return finalStatus.lastIndex() + 1;
    }
    return leader.appendEntry(LogEntry.newBuilder().setMutations(batch.toByteString()));
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    if (finalStatus == null) {
      confirmations.addLast(
          new Confirmation(leader.startRound(), replica.log.getLastIndex(), callback));
    }
  }

  @Override
  public long getCommitIndex() {
    return finalStatus == null ? replica.log.getCommitIndex() : finalStatus.commitIndex();
  }

  @Override
  public long getAppliedIndex() {
    return finalStatus == null ? replica.applier.getAppliedIndex() : finalStatus.appliedIndex();
  }

  @Override
  public Assignment getCommittedAssignment() {
    return Configurations.toSettledAssignment(replica.log.getConfigurations().getCommitted());
  }

  @Override
  public OptionalLong getAgreedWallClockMillis() {
    Configuration configuration = replica.getConfiguration();
    if (!configuration.equals(cachedConfiguration)) {
      cachedConfiguration = configuration;
      voterNodeIds = Configurations.getNodeIds(Configurations.getAllVoters(configuration));
    }
    return replica.host.peerClocks.getAgreedMillis(voterNodeIds);
  }
}
