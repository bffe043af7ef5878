package io.tierflow.raft.host;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.core.Effect;
import io.tierflow.raft.core.Leadership;
import io.tierflow.raft.core.LocalConditions;
import io.tierflow.raft.core.RaftCore;
import io.tierflow.raft.core.ReplicaLog;
import io.tierflow.raft.core.StoreHealth;
import io.tierflow.raft.policy.ReplicaMemory;
import io.tierflow.raft.snapshot.SnapshotEndpoint;
import io.tierflow.raft.snapshot.SnapshotReceiver;
import io.tierflow.raft.snapshot.SnapshotSender;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.raft.store.StoreQueue;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.StoreDamage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives one {@link RaftCore}: it delivers the inputs and executes the effects. */
final class Replica implements SnapshotEndpoint, SyncBatcher.Participant {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final long COMMIT_SAVE_INTERVAL_MILLIS = 1_000;

  private final HostServices host;
  private final int groupId;
  private final GroupLog groupLog;
  private final ReplicaLog log;
  private final ReplicaMemory.Account memory;
  private final RaftCore core;
  private final StateApplier applier;
  private final ReplayReader replayReader;
  private final SnapshotReceiver snapshotReceiver;
  private final Map<Long, SnapshotSender> snapshotSendersByTransferId = new TreeMap<>();
  private @Nullable TermSession session;
  private EventLoop.@Nullable Timer timer;
  private boolean flushScheduled;
  private String damageDescription = "";

  /** {@code applied} is the position of {@code store}. */
  Replica(
      HostServices host,
      int groupId,
      GroupLog groupLog,
      StoreQueue storeQueue,
      KeyValueStore store,
      RaftAppliedState applied,
      boolean admitted) {
    this.host = host;
    this.groupId = groupId;
    this.groupLog = groupLog;
    log = new ReplicaLog(groupLog, applied);
    memory = host.memory.openAccount();
    core =
        new RaftCore(
            groupId, log, host.settings, new Conditions(), host.context.random(), admitted);
    applier =
        new StateApplier(
            core, groupLog, host.applyBatcher, this::onApplied, log, storeQueue, store, applied);
    replayReader =
        new ReplayReader(
            host,
            groupLog,
            log,
            (request, entries) -> deliverInput(_ -> core.onEntriesRead(request, entries)));
    snapshotReceiver = new SnapshotReceiver(host.snapshotServices, this, groupId, storeQueue);
    watchStore(store);
    groupLog.setCorruptionListener(this::onEntryCorrupt);
  }

  @Override
  public RaftCore getCore() {
    return core;
  }

  @Override
  public ReplicaLog getLog() {
    return log;
  }

  boolean isReadyToLead() {
    return host.observer.isReadyToLead(groupId);
  }

  ReplicaStatus getStatus() {
    return core.getStatus(snapshotReceiver.getProgress());
  }

  /** Gives {@code input} to the core, and executes the effects. */
  void deliverInput(Consumer<RaftCore> input) {
    input.accept(core);
    executeEffects();
  }

  void onTick() {
    snapshotReceiver.onTick();
    snapshotSendersByTransferId.forEach((transferId, sender) -> {
      if (!sender.onTick()) {
        core.onSnapshotFailed(transferId, sender.getRetainedIndex());
      }
    });
    replayReader.onTick();
    core.onTick();
    if (host.ticker.isPeriodDue(COMMIT_SAVE_INTERVAL_MILLIS)) {
      core.saveCommitIndex();
    }
    executeEffects();
    stopIfIrreparable();
    applier.onTick();
    groupLog.setRetainedIndex(
        snapshotSendersByTransferId.values().stream()
            .mapToLong(SnapshotSender::getRetainedIndex)
            .reduce(core.getRetainedIndex(), Math::min));
  }

  /** {@code message} is addressed to this replica, and is not an admission query. */
  void onMessage(RaftMessage message) {
    // The leader repeats a dropped message, as it does one that the network has lost.
    if (!memory.admitInput(computePayloadBytes(message))) {
      return;
    }
    if (message.hasClockSample()) {
      host.peerClocks.recordSample(message.getSender().getNodeId(), message.getClockSample());
    }
    core.onMessage(message);
    executeEffects();
    if (message.hasSnapshotChunk() && message.getTerm() == core.getTerm()) {
      snapshotReceiver.onChunk(message.getSender(), message.getSnapshotChunk());
      recordBacklog();
    } else if (message.hasFollowerStatus()) {
      replayReader.onPeerMatched(message.getSender(), message.getFollowerStatus().getMatchIndex());
    } else if (message.hasSnapshotAck() && message.getTerm() == core.getTerm()) {
      SnapshotSender sender =
          snapshotSendersByTransferId.get(message.getSnapshotAck().getTransferId());
      if (sender != null) {
        sender.onAck(message.getSnapshotAck());
      }
    }
  }

  private static long computePayloadBytes(RaftMessage message) {
    long sizeBytes = message.getSnapshotChunk().getPart().getData().size();
    for (int index = 0; index < message.getAppend().getEntriesCount(); index++) {
      sizeBytes += message.getAppend().getEntries(index).getMutations().size();
    }
    return sizeBytes;
  }

  private void recordBacklog() {
    if (core.isClosed()) {
      memory.close();
    } else {
      memory.setBacklogBytes(core.getBacklogBytes() + snapshotReceiver.getUnwrittenBytes());
    }
  }

  /** The log asks for a flush of the store, so that it can delete entries. */
  void requestStoreFlush() {
    core.onLogLimitReached();
    applier.requestFlush();
  }

  private void watchStore(KeyValueStore store) {
    applier.setWriteListener(host.observer.onStoreOpened(groupId, store));
    store.setDamageListener(damage ->
        host.context
            .loop()
            .execute(() -> {
              if (store.equals(applier.getStore())) {
                onStoreDamaged(damage);
              }
            }));
  }

  private void onEntryCorrupt(long index) {
    if (index <= log.getAppliedIndex()) {
      core.onAppliedEntryCorrupt(index);
    } else {
      onStoreDamaged(new StoreDamage("log entry %d is corrupt".formatted(index), true));
    }
  }

  void onStoreDamaged(StoreDamage damage) {
    if (core.getStoreHealth() == StoreHealth.INTACT) {
      LOG.error("{} needs a snapshot from another replica: {}", core, damage.description());
    }
    damageDescription = damage.description();
    deliverInput(_ ->
        core.onStoreDamaged(damage.hasFailedRead() ? StoreHealth.UNREADABLE : StoreHealth.DAMAGED));
    stopIfIrreparable();
  }

  private void stopIfIrreparable() {
    if (core.isIrreparable()) {
      throw new IllegalStateException(
          "%s is damaged and has no other replica: %s. Restore the data directory from a copy"
              .formatted(core, damageDescription));
    }
  }

  private void onApplied(long index) {
    core.onApplied(index);
    executeEffects();
  }

  private void executeEffects() {
    for (Effect effect = core.pollEffect(); effect != null; effect = core.pollEffect()) {
      executeEffect(effect);
    }
    recordBacklog();
    scheduleFlush();
  }

  private void executeEffect(Effect effect) {
    switch (effect) {
      case Effect.SendMessage(RaftMessage.Builder message) -> host.sendMessage(message);
      case Effect.Signal signal -> executeSignal(signal);
      case Effect.QueueHeartbeat(RaftMessage.Builder message) ->
          host.heartbeatOutbox.addMessage(message);
      case Effect.StartTimer(long delayNanos) -> {
        cancelTimer();
        timer = host.context.loop().schedule(delayNanos, () -> deliverInput(RaftCore::onTimer));
      }
      case Effect.ReadEntries request -> replayReader.readEntries(request);
      case Effect.SendSnapshot(ReplicaId peer, long transferId) -> {
        SnapshotSender sender =
            new SnapshotSender(host.snapshotServices, this, applier.getStore(), peer, transferId);
        snapshotSendersByTransferId.put(transferId, sender);
        sender.start();
      }
      case Effect.CancelSnapshot(long transferId) ->
          requireNonNull(snapshotSendersByTransferId.remove(transferId)).close();
      case Effect.ReportLeader(long term, int nodeId) ->
          host.observer.onLeaderLearned(
              LeaderHint.newBuilder().setGroupId(groupId).setTerm(term).setNodeId(nodeId).build());
      case Effect.RequestTakeover(long term) -> host.observer.onTakeoverRequired(groupId, term);
      case Effect.StartSession(Leadership leadership) -> {
        session =
            new TermSession(
                groupId, leadership, core, log, applier.getStore(), host, this::scheduleFlush);
        session.beginSession();
      }
      case Effect.EndSession(String reason) -> {
        TermSession endedSession = requireNonNull(session);
        session = null;
        replayReader.cancelRequests();
        endedSession.endSession(reason);
      }
    }
  }

  private void executeSignal(Effect.Signal signal) {
    switch (signal) {
      case CANCEL_TIMER -> cancelTimer();
      case APPLY_ENTRIES -> applier.requestApply();
      case RUN_CONFIRMATIONS -> requireNonNull(session).runConfirmations();
      case REPORT_PROGRESS -> requireNonNull(session).notifyProgress();
      case DISCARD_SNAPSHOT -> snapshotReceiver.discardTransfers();
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** Ensures a call of {@link #flushOutput} at the end of this loop iteration, if one is needed. */
  private void scheduleFlush() {
    if (!flushScheduled && core.isFlushRequested()) {
      flushScheduled = true;
      host.syncBatcher.addReplica(this);
    }
  }

  @Override
  public void flushOutput(List<Runnable> continuations) {
    flushScheduled = false;
    RaftCore.PendingSync sync = core.flushOutput();
    executeEffects();
    if (sync != null) {
      continuations.add(() -> {
        core.onSynced(sync);
        executeEffects();
      });
    }
  }

  @Override
  public void sendMessage(RaftMessage.Builder message) {
    host.sendMessage(message);
  }

  @Override
  public void suspendWrites(Runnable onIdle) {
    host.logSession.syncLogs(() -> applier.suspendWrites(onIdle));
  }

  @Override
  public void replaceStore(KeyValueStore store, RaftAppliedState state) {
    applier.replaceStore(store, state);
    watchStore(store);
    deliverInput(_ -> core.onSnapshotInstalled(state));
  }

  @Override
  public void abandonStore(String reason) {
    onStoreDamaged(new StoreDamage(reason, true));
  }

  @Override
  public void resumeWrites() {
    applier.resumeWrites();
  }

  @Override
  public String toString() {
    return core.toString();
  }

  private final class Conditions implements LocalConditions {
    @Override
    public long getMonotonicNanos() {
      return host.context.loop().getMonotonicNanos();
    }

    @Override
    public long getDiskId() {
      return host.diskId;
    }

    @Override
    public long getTokenId() {
      return host.tokenId;
    }

    @Override
    public boolean canLead() {
      return host.canLead() && !snapshotReceiver.isInstalling();
    }

    @Override
    public boolean isStorageStalled() {
      return host.isStorageStalled();
    }

    @Override
    public NodeHealth getHealth() {
      return host.health;
    }

    @Override
    public boolean isCoveredByArbiter(int nodeId) {
      return host.arbiterScope.coversVoter(groupId, nodeId);
    }

    @Override
    public boolean acceptsPreferredLeadership() {
      return host.preferredLeaderThrottle.isSelected(core);
    }

    @Override
    public long getMemoryShareBytes() {
      return memory.getShareBytes();
    }

    @Override
    public boolean isMemoryExhausted() {
      return memory.isExhausted();
    }
  }
}
