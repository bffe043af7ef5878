package io.tierflow.node.replica;

import io.tierflow.control.state.Groups;
import io.tierflow.engine.api.Engine;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.partition.PartitionHost;
import io.tierflow.partition.host.PartitionObserver;
import io.tierflow.partition.host.ReportSink;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.raft.api.ReplicaObserver;
import io.tierflow.raft.host.ReplicaHost;
import io.tierflow.raft.policy.ReplicaMemory;
import io.tierflow.raft.policy.SnapshotPacer;
import io.tierflow.raft.policy.SnapshotRateLimiter;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.LoopContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The replicas and partition leaders of one event loop, which may be the node's main loop. */
public final class ReplicaLoop {
  /** Receives the events of a loop's replicas, on the main loop. */
  public interface Listener extends ReportSink {
    void onLeadershipStarted(LeaderHint leader);

    void onLeaderLearned(LeaderHint leader);

    /** See {@link ReplicaObserver#onTakeoverRequired}. */
    void onTakeoverRequired(int groupId, long term);

    /** See {@link ReplicaObserver#onStorageStallChanged}. */
    void onStorageStallChanged(boolean isStalled);

    /** The control replica always runs on the main loop. */
    LeaderSession.Listener onControlSessionStarted(LeaderSession session);
  }

  /** What all loops of a node share. */
  public record NodeLimits(SnapshotRateLimiter snapshotRate, ReplicaMemory memory) {}

  private final LoopContext context;
  private final EventLoop mainLoop;
  private final Listener listener;
  private final ReplicaHost replicas;
  private final PartitionHost partitions;

  public ReplicaLoop(
      LoopContext context,
      EventLoop mainLoop,
      CoreSettings settings,
      NodeDisk disk,
      NodeLimits limits,
      Function<EngineHost, Engine> engineFactory,
      PartitionObserver observer,
      Listener listener) {
    this.context = context;
    this.mainLoop = mainLoop;
    this.listener = listener;
    EventForwarder forwarder = new EventForwarder();
    partitions =
        new PartitionHost(
            context,
            settings.partition(),
            settings.getFeatureLevels(),
            forwarder,
            observer,
            engineFactory);
    replicas =
        new ReplicaHost(
            context,
            settings.raft(),
            disk.log(),
            disk.state(),
            new SnapshotPacer(limits.snapshotRate(), partitions.getCopyThrottle()),
            limits.memory(),
            forwarder);
  }

  public EventLoop getEventLoop() {
    return context.loop();
  }

  /** The result is confined to this loop. */
  public ReplicaHost getReplicas() {
    return replicas;
  }

  /** The result is confined to this loop. */
  public PartitionHost getPartitions() {
    return partitions;
  }

  /** Call on the main loop. Tasks run on this loop in the order of the calls. */
  void runTask(Consumer<ReplicaLoop> task) {
    if (context.loop().equals(mainLoop)) {
      task.accept(this);
    } else {
      context.loop().execute(() -> task.accept(this));
    }
  }

  /** Call on this loop. Tasks run on the main loop in the order of the calls. */
  void runOnMainLoop(Runnable task) {
    if (context.loop().equals(mainLoop)) {
      task.run();
    } else {
      mainLoop.execute(task);
    }
  }

  private final class EventForwarder implements ReplicaObserver, ReportSink {
    @Override
    public LeaderSession.Listener onSessionStarted(LeaderSession session) {
      LeaderHint leader =
          LeaderHint.newBuilder()
              .setGroupId(session.getGroupId())
              .setTerm(session.getTerm())
              .setNodeId(context.nodeId())
              .build();
      runOnMainLoop(() -> listener.onLeadershipStarted(leader));
      return session.getGroupId() == Groups.CONTROL_GROUP_ID
          ? listener.onControlSessionStarted(session)
          : partitions.onSessionStarted(session);
    }

    @Override
    public Consumer<List<MutationBatch>> onStoreOpened(int groupId, KeyValueReader store) {
      return groupId == Groups.CONTROL_GROUP_ID
          ? _ -> {}
          : partitions.getIndexTracker().trackStore(groupId, store)::recordWrite;
    }

    @Override
    public void onStoreDeleted(int groupId) {
      partitions.getIndexTracker().removeGroup(groupId);
    }

    @Override
    public boolean isReadyToLead(int groupId) {
      return !partitions.getIndexTracker().isLoading(groupId);
    }

    /** This loop learns first, so that it holds the requests for an engine that is starting. */
    @Override
    public void onLeaderLearned(LeaderHint leader) {
      if (leader.getGroupId() != Groups.CONTROL_GROUP_ID) {
        partitions.onLeaderHint(leader);
      }
      runOnMainLoop(() -> listener.onLeaderLearned(leader));
    }

    @Override
    public void onTakeoverRequired(int groupId, long term) {
      runOnMainLoop(() -> listener.onTakeoverRequired(groupId, term));
    }

    @Override
    public void onStorageStallChanged(boolean isStalled) {
      runOnMainLoop(() -> listener.onStorageStallChanged(isStalled));
    }

    @Override
    public void reportGroup(GroupReport report) {
      runOnMainLoop(() -> listener.reportGroup(report));
    }

    @Override
    public void withdrawReport(int groupId) {
      runOnMainLoop(() -> listener.withdrawReport(groupId));
    }
  }
}
