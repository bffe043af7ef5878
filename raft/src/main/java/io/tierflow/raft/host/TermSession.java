package io.tierflow.raft.host;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.api.GroupClocks;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.raft.core.Configurations;
import io.tierflow.raft.core.Leadership;
import io.tierflow.raft.core.RaftCore;
import io.tierflow.raft.core.ReplicaLog;
import io.tierflow.runtime.KeyValueStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state machine's view of a {@link Leadership}. */
final class TermSession implements LeaderSession {
  private final int groupId;
  private final Leadership leader;
  private final RaftCore core;
  private final ReplicaLog log;
  private final HostServices host;
  private final Runnable requestFlush;
  private final KeyValueStore store;

  /** Ordered by round and by index. */
  private final Deque<Confirmation> confirmations = new ArrayDeque<>();

  private LeaderSession.@Nullable Listener listener;

  /** The configuration that {@link #voterNodeIds} was computed from. */
  private @Nullable Configuration cachedConfiguration;

  private List<Integer> voterNodeIds = List.of();

  private record Confirmation(long round, long index, Runnable callback) {}

  TermSession(
      int groupId,
      Leadership leader,
      RaftCore core,
      ReplicaLog log,
      KeyValueStore store,
      HostServices host,
      Runnable requestFlush) {
    this.groupId = groupId;
    this.leader = leader;
    this.core = core;
    this.log = log;
    this.store = store;
    this.host = host;
    this.requestFlush = requestFlush;
  }

  void beginSession() {
    retainEntries(Long.MAX_VALUE);
    listener = host.observer.onSessionStarted(this);
  }

  void endSession(String reason) {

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
    return groupId;
  }

  @Override
  public long getTerm() {
    return leader.getTerm();
  }

  @Override
  public KeyValueStore getStore() {
    return store;
  }

  @Override
  public boolean isAcceptingProposals() {
    return leader.isAcceptingProposals();
  }

  @Override
  public long proposeSerializedEntry(ByteString batch) {
    long index = leader.proposeMutations(batch);
    requestFlush.run();
    return index;
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    if (!leader.hasEnded()) {
      confirmations.addLast(new Confirmation(leader.startRound(), leader.getLastIndex(), callback));
      requestFlush.run();
    }
  }

  @Override
  public long getCommitIndex() {
    return leader.getCommitIndex();
  }

  @Override
  public long getAppliedIndex() {
    return leader.getAppliedIndex();
  }

  @Override
  public long getFirstIndex() {
    return log.getBaseIndex() + 1;
  }

  @Override
  public void readCommittedEntries(
      long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    if (!leader.hasEnded()) {
      log.readCommittedEntries(
          fromIndex,
          maxBytes,
          entries -> {
            if (!leader.hasEnded()) {
              callback.accept(entries);
            }
          });
    }
  }

  @Override
  public void retainEntries(long fromIndex) {
    leader.setRetainedIndex(fromIndex - 1);
  }

  @Override
  public Assignment getCommittedAssignment() {
    return Configurations.toSettledAssignment(log.getCommittedConfiguration());
  }

  @Override
  public OptionalLong getAgreedWallClockMillis() {
    return host.peerClocks.getAgreedMillis(getClockNodeIds());
  }

  @Override
  public GroupClocks readClocks() {
    return host.peerClocks.readClocks(getClockNodeIds());
  }

  /** Demoted replicas count, unless the group can serve without a majority of all replicas. */
  @Override
  public List<Integer> getClockNodeIds() {
    Configuration configuration = core.getConfiguration();
    if (!configuration.equals(cachedConfiguration)) {
      cachedConfiguration = configuration;
      voterNodeIds =
          Configurations.getNodeIds(
              Configurations.hasMinorityQuorum(configuration)
                  ? Configurations.getAllVoters(configuration)
                  : Configurations.getAllMembers(configuration));
    }
    return voterNodeIds;
  }
}
