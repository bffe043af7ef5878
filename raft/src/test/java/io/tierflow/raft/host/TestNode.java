package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.raft.api.ReplicaObserver;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.policy.ReplicaMemory;
import io.tierflow.raft.policy.SnapshotPacer;
import io.tierflow.raft.policy.SnapshotRateLimiter;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.raft.testing.InMemoryLogStorage;
import io.tierflow.runtime.CopyThrottle;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.Network;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.runtime.testing.SimulatedStateStorage;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;

/** One machine of a {@link TestCluster}: its disk, and the process that currently runs on it. */
final class TestNode implements ReplicaObserver, Network.Listener {
  final int nodeId;
  final SimulatedClock clock;
  final SimulatedStateStorage stateStorage;
  final Map<Integer, LeaderSession> sessionsByGroupId = new TreeMap<>();
  final CopyThrottle copyThrottle = new CopyThrottle();
  Supplier<ReplicaMemory> memoryFactory = ReplicaMemory::new;
  boolean isReadyToLead = true;
  InMemoryLogStorage logStorage;
  SimulatedProcess process;
  ReplicaHost host;
  private final TestCluster cluster;
  private final SplittableRandom random;
  private final Map<Integer, Integer> metadataVersionsByGroupId = new HashMap<>();
  private EventLoop loop;
  private boolean receivingMetadata = true;
  private int metadataPollCount;

  record Backup(InMemoryLogStorage logStorage, SimulatedStateStorage stateStorage) {}

  TestNode(TestCluster cluster, int nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    random = cluster.scheduler.getRandom().split();
    clock = new SimulatedClock(cluster.scheduler);
    stateStorage = new SimulatedStateStorage(random);
    stateStorage.setWriteListener((store, groupId) ->
        cluster
            .groups
            .get(groupId)
            .checker
            .recordState(StoreRecords.readAppliedState(store).getIndex(), store.getStateHash()));
    wipeDisk();
    settleThrottle(false);
  }

  /** Moves the throttle to its lowest share or to the full rate, where it then stays. */
  void settleThrottle(boolean isCongested) {
    for (int tick = 0; tick < 500; tick++) {
      copyThrottle.chargeBytes(0, 1);
      copyThrottle.recordTick(isCongested);
    }
  }

  ReplicaId createReplicaId(long epoch) {
    return ReplicaId.newBuilder()
        .setNodeId(nodeId)
        .setDiskId(logStorage.getDiskId())
        .setEpoch(epoch)
        .build();
  }

  void start() {
    process = new SimulatedProcess(cluster.scheduler, nodeId, clock);
    SimulatedNetwork.Endpoint endpoint = cluster.network.attachProcess(process);
    LoopContext context = process.createLoopContext(endpoint);
    loop = context.loop();
    logStorage.attachProcess(process);
    host =
        new ReplicaHost(
            context,
            cluster.settings,
            logStorage,
            stateStorage,
            new SnapshotPacer(
                new SnapshotRateLimiter(cluster.settings.snapshotBytesPerSecond()), copyThrottle),
            memoryFactory.get(),
            this);
    endpoint.setListener(this);
    metadataPollCount = 0;
    // A node's persisted metadata may be arbitrarily old.
    cluster.groups.forEach(group ->
        metadataVersionsByGroupId.put(group.groupId, random.nextInt(group.versions.size())));
    executeTask(() -> {
      host.start(_ -> true);
      pollMetadata();
      runClient();
    });
  }

  void executeTask(Runnable task) {
    loop.execute(task);
  }

  void stop(Termination termination) {
    process.terminateProcess(termination);
    logStorage.simulateCrash();
    if (termination != Termination.KILL || !cluster.keepsTokens) {
      logStorage.discardToken();
    }
    stateStorage.simulateCrash();
    sessionsByGroupId.clear();
  }

  void killProcess() {
    stop(Termination.KILL);
  }

  void restartProcess() {
    killProcess();
    start();
  }

  void wipeDisk() {
    logStorage = new InMemoryLogStorage(random.nextLong() | 1, random);
    logStorage.setRetainedEntryCount(TestCluster.RETAINED_ENTRY_COUNT);
    stateStorage.wipeStores();
  }

  Backup createBackup() {
    return new Backup(logStorage.createCopy(), stateStorage.createCopy());
  }

  void restoreDisk(Backup backup) {
    logStorage = backup.logStorage().createCopy();
    stateStorage.restoreFrom(backup.stateStorage());
  }

  /** Continues with a copy of the disk. The result is the original, which keeps its token. */
  Backup moveToOtherMachine() {
    killProcess();
    Backup original = new Backup(logStorage, stateStorage.createCopy());
    logStorage = logStorage.createCopy();
    start();
    return original;
  }

  /** Undoes {@link #moveToOtherMachine}. Use each {@code original} once. */
  void returnToMachine(Backup original) {
    logStorage = original.logStorage();
    stateStorage.restoreFrom(original.stateStorage());
  }

  void setReceivingMetadata(boolean receivingMetadata) {
    this.receivingMetadata = receivingMetadata;
  }

  /** Returns null if the node is down or has no open replica of the group. */
  ReplicaStatus findStatus(int groupId) {
    return host.getStatuses().stream()
        .filter(status -> process.isAlive() && status.groupId() == groupId)
        .findAny()
        .orElse(null);
  }

  ReplicaStatus getStatus() {
    return findStatus(0);
  }

  private void pollMetadata() {
    for (TestGroup group : cluster.groups) {
      if (receivingMetadata) {
        host.reconcileGroup(group.versions.get(metadataVersionsByGroupId.get(group.groupId)));
        metadataVersionsByGroupId.put(group.groupId, group.versions.size() - 1);
      }
    }
    // The first poll delivers the stored metadata, and the second one the current.
    if (receivingMetadata && ++metadataPollCount == 2) {
      host.confirmRecords();
    }
    sessionsByGroupId.forEach((groupId, session) ->
        cluster.groups.get(groupId).recordCommitted(session.getCommittedAssignment()));
    loop.schedule(Latency.ofMillis(5, 100).sampleNanos(random), this::pollMetadata);
  }

  private void runClient() {
    sessionsByGroupId.forEach((groupId, session) -> {
      if (!cluster.isLoadEnabled() || !session.isAcceptingProposals()) {
        return;
      }
      if (random.nextInt(4) == 0) {
        cluster.groups.get(groupId).startRead(session);
      } else {
        cluster.groups.get(groupId).proposeWrite(session, random.nextInt(50) == 0 ? 30_000 : 10);
      }
    });
    loop.schedule(cluster.requestInterval.sampleNanos(random), this::runClient);
  }

  @Override
  public LeaderSession.Listener onSessionStarted(LeaderSession session) {
    cluster
        .groups
        .get(session.getGroupId())
        .checker
        .checkCompleteness(session.getTerm(), session.getStore());
    assertThat(sessionsByGroupId.put(session.getGroupId(), session)).isNull();
    return new LeaderSession.Listener() {
      @Override
      public void onProgress() {
        assertThat(sessionsByGroupId.get(session.getGroupId()) == session).isTrue();
      }

      @Override
      public void onSessionEnded(String reason) {
        assertThat(sessionsByGroupId.remove(session.getGroupId())).isSameAs(session);
      }
    };
  }

  @Override
  public boolean isReadyToLead(int groupId) {
    return isReadyToLead;
  }

  @Override
  public void onLeaderLearned(LeaderHint leader) {
    cluster
        .groups
        .get(leader.getGroupId())
        .checker
        .recordLeader(leader.getTerm(), leader.getNodeId());
  }

  @Override
  public void onMessage(int fromNodeId, Envelope envelope) {
    executeTask(() -> {
      if (envelope.hasRaft()) {
        host.onRaftMessage(fromNodeId, envelope.getRaft());
      } else {
        host.onHeartbeat(fromNodeId, envelope.getHeartbeat());
      }
    });
  }

  @Override
  public void onConnectionReset(int peerNodeId) {
    executeTask(() -> host.onConnectionReset(peerNodeId));
  }
}
