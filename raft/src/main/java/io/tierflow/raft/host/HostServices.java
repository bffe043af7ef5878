package io.tierflow.raft.host;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.raft.api.ArbiterScope;
import io.tierflow.raft.api.RaftSettings;
import io.tierflow.raft.api.ReplicaObserver;
import io.tierflow.raft.policy.PreferredLeaderThrottle;
import io.tierflow.raft.policy.ReplicaMemory;
import io.tierflow.raft.policy.SnapshotPacer;
import io.tierflow.raft.snapshot.SnapshotServices;
import io.tierflow.raft.spi.LogStorage;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.StateStorage;

/** What the replicas of one event loop share. */
final class HostServices {
  /** A state writer may stall for this many times longer than the log, since commits continue. */
  private static final int STATE_WRITER_STALL_FACTOR = 4;

  /**
   * A demotion follows after 20. It permits a takeover only if the control group has recorded the
   * node as down by then, which takes 3 s from the report.
   */
  private static final int REPORTED_STALL_ELECTION_TIMEOUTS = 6;

  final LoopContext context;
  final RaftSettings settings;
  final StateStorage stateStorage;
  final ReplicaObserver observer;
  final ReplicaMemory memory;
  final long diskId;
  final long tokenId;
  final LogStorage.Session logSession;
  final Ticker ticker;
  final SyncBatcher syncBatcher;
  final ApplyBatcher applyBatcher;
  private final StallDetector logStalls;
  private final StallDetector stateWriterStalls;
  final HeartbeatOutbox heartbeatOutbox;
  final PeerClocks peerClocks;
  final PreferredLeaderThrottle preferredLeaderThrottle = new PreferredLeaderThrottle();
  final SnapshotServices snapshotServices;
  NodeHealth health = NodeHealth.HEALTHY;
  ArbiterScope arbiterScope = ArbiterScope.NONE;
  private boolean handingOver;
  private long stalledTicks;

  HostServices(
      LoopContext context,
      RaftSettings settings,
      LogStorage logStorage,
      StateStorage stateStorage,
      SnapshotPacer snapshotPacer,
      ReplicaMemory memory,
      ReplicaObserver observer) {
    this.context = context;
    this.settings = settings;
    this.stateStorage = stateStorage;
    this.observer = observer;
    this.memory = memory;
    diskId = logStorage.getDiskId();
    tokenId = logStorage.getToken().getId();
    logSession = logStorage.openSession(context.loop());
    ticker = new Ticker(context.loop(), settings);
    syncBatcher = new SyncBatcher(context.loop(), logSession, ticker);
    applyBatcher = new ApplyBatcher(context, settings, ticker);
    logStalls =
        new StallDetector(ticker, syncBatcher::getPendingTicks, logStorage::getProgressCount);
    stateWriterStalls =
        new StallDetector(ticker, applyBatcher::getPendingTicks, stateStorage::getProgressCount);
    peerClocks = new PeerClocks(context);
    heartbeatOutbox = new HeartbeatOutbox(context, peerClocks);
    snapshotServices = new SnapshotServices(context, settings, stateStorage, snapshotPacer);
  }

  void sendMessage(RaftMessage.Builder message) {
    if (message.hasVoteRequest() || message.hasVoteResponse()) {
      message.setClockSample(peerClocks.createSample(message.getReceiver().getNodeId()));
    }
    context
        .network()
        .send(message.getReceiver().getNodeId(), Envelope.newBuilder().setRaft(message).build());
  }

  void sampleStorageProgress() {
    logStalls.onTick();
    stateWriterStalls.onTick();
    long reportTicks = REPORTED_STALL_ELECTION_TIMEOUTS * settings.getElectionTicks();
    boolean wasReported = stalledTicks >= reportTicks;
    stalledTicks = isStorageStalled() ? stalledTicks + 1 : 0;
    if (wasReported != (stalledTicks >= reportTicks)) {
      observer.onStorageStallChanged(!wasReported);
    }
  }

  /** Whether the leaders of this host should move. */
  boolean isStorageStalled() {
    long timeoutTicks = settings.getElectionTicks();
    return logStalls.getStalledTicks() >= timeoutTicks
        || stateWriterStalls.getStalledTicks() >= STATE_WRITER_STALL_FACTOR * timeoutTicks;
  }

  /**
   * Whether the replicas of this host may become leaders. The storage threshold is below that of
   * {@link #isStorageStalled}, so leaders stay when a shared disk stalls all replicas at once.
   */
  boolean canLead() {
    long limitTicks = settings.getElectionTicks() / 2 + 1;
    return !handingOver
        && syncBatcher.getPendingTicks() < limitTicks
        && applyBatcher.getPendingTicks() < STATE_WRITER_STALL_FACTOR * limitTicks;
  }

  void beginHandover() {
    handingOver = true;
  }
}
