package io.tierflow.control;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.raft.api.MetadataConfirmation;
import io.tierflow.raft.api.RaftSettings;
import io.tierflow.raft.api.ReplicaObserver;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.host.ReplicaHost;
import io.tierflow.raft.policy.ReplicaMemory;
import io.tierflow.raft.policy.SnapshotPacer;
import io.tierflow.raft.policy.SnapshotRateLimiter;
import io.tierflow.raft.testing.InMemoryLogStorage;
import io.tierflow.runtime.CopyThrottle;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.Network;
import io.tierflow.runtime.testing.SimulatedFileStore;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess;
import io.tierflow.runtime.testing.SimulatedStateStorage;
import java.util.Map;
import java.util.TreeMap;

/** One node: the production control plane and Raft on simulated disks, with fake partitions. */
final class TestNode implements Network.Listener, ReplicaObserver {
  final int id;
  final SimulatedFileStore files;
  final Map<Integer, FakePartition> partitionById = new TreeMap<>();
  ControlSettings settings;
  InMemoryLogStorage log;
  SimulatedProcess process;
  ControlPlane control;
  LoopContext context;
  Metadata metadata = Metadata.getDefaultInstance();

  private final TestCluster cluster;
  private final SimulatedStateStorage stores;
  private ReplicaHost host;

  TestNode(TestCluster cluster, int id, ControlSettings settings) {
    this.cluster = cluster;
    this.id = id;
    this.settings = settings;
    files = new SimulatedFileStore(cluster.scheduler.getRandom());
    stores = new SimulatedStateStorage(cluster.scheduler.getRandom());
    wipeDisk();
  }

  void start() {
    process = new SimulatedProcess(cluster.scheduler, id);
    process.addTerminationListener(_ -> {
      log.simulateCrash();
      stores.simulateCrash();
      files.losePower();
      partitionById.clear();
    });
    SimulatedNetwork.Endpoint endpoint = cluster.network.attachProcess(process);
    context = process.createLoopContext(endpoint);
    log.attachProcess(process);
    RaftSettings raft = RaftSettings.createDefault();
    host =
        new ReplicaHost(
            context,
            raft,
            log,
            stores,
            new SnapshotPacer(
                new SnapshotRateLimiter(raft.snapshotBytesPerSecond()), new CopyThrottle()),
            new ReplicaMemory(),
            this);
    control =
        new ControlPlane(
            context,
            settings,
            new ControlDisk(files, log.getDiskId(), false, log.getToken()),
            this::onMetadata,
            _ -> {},
            this::onRecordConfirmed);
    endpoint.setListener(this);
    process.runTask(() -> {
      host.start(_ -> true);
      control.start(() -> {});
    });
  }

  boolean hasOnlyAdmittedReplicas() {
    return host.getStatuses().stream().allMatch(ReplicaStatus::admitted);
  }

  boolean isAlive() {
    return process != null && process.isAlive();
  }

  void killProcess() {
    process.terminateProcess(SimulatedProcess.Termination.KILL);
  }

  void wipeDisk() {
    files.wipeFiles();
    stores.wipeStores();
    log =
        new InMemoryLogStorage(
            cluster.scheduler.getRandom().nextLong() | 1, cluster.scheduler.getRandom());
    metadata = Metadata.getDefaultInstance();
  }

  @Override
  public void onMessage(int fromNodeId, Envelope envelope) {
    switch (envelope.getBodyCase()) {
      case RAFT -> host.onRaftMessage(fromNodeId, envelope.getRaft());
      case HEARTBEAT -> host.onHeartbeat(fromNodeId, envelope.getHeartbeat());
      default -> control.onMessage(fromNodeId, envelope.getControl());
    }
  }

  @Override
  public void onConnectionReset(int nodeId) {
    host.onConnectionReset(nodeId);
    control.onConnectionReset(nodeId);
  }

  @Override
  public LeaderSession.Listener onSessionStarted(LeaderSession session) {
    cluster.leaderByGroup.put(
        session.getGroupId(),
        LeaderHint.newBuilder()
            .setGroupId(session.getGroupId())
            .setTerm(session.getTerm())
            .setNodeId(id)
            .build());
    return session.getGroupId() == 0
        ? control.onSessionStarted(session)
        : new FakePartition(this, cluster.ledger, session);
  }

  /** No announcement is broadcast, so nodes outside the control group must find its leader. */
  @Override
  public void onLeaderLearned(LeaderHint leader) {
    control.onLeaderHint(leader);
  }

  private void onRecordConfirmed(MetadataConfirmation evidence) {
    if (evidence == MetadataConfirmation.CONTROL_QUORUM) {
      host.confirmRecords();
    } else {
      host.confirmRecordByMembers(0);
    }
  }

  private void onMetadata(Metadata next) {
    cluster.checker.checkVersion(metadata, next);
    metadata = next;
    next.getGroupsList().forEach(host::reconcileGroup);
    partitionById.values().forEach(FakePartition::advanceOrders);
  }
}
