package io.tierflow.simulation.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.gateway.placement.InstancePlacement;
import io.tierflow.node.core.DiskMonitor;
import io.tierflow.node.core.NodeCore;
import io.tierflow.node.replica.NodeDisk;
import io.tierflow.partition.host.PartitionObserver;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.Network;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.runtime.testing.SimulatedStateStorage;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A disk, a clock and at most one node process. A process that dies by itself is restarted. */
public final class Machine {
  public static final double MAX_CLOCK_DRIFT = 0.005;

  private static final Logger LOG = LoggerFactory.getLogger(Machine.class);
  private static final Latency RESTART_DELAY = Latency.ofMillis(50, 2_000);

  /** Shared by all runs, because compiling a model takes longer than simulating a second. */
  private static final ProcessCache PROCESS_CACHE = new ProcessCache();

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final int nodeId;
  private final SimulatedClock clock;
  private final MachineDisk disk;
  private @Nullable SimulatedProcess process;
  private @Nullable RunningNode node;
  private EventLoop.@Nullable Timer restartTimer;
  private VersionRange featureLevels = FeatureLevels.SUPPORTED;
  private boolean ioErrorExpected;
  private Map<Integer, Long> maxIgnoredIndexByGroupId = Map.of();

  Machine(SimulatedCluster cluster, int nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    scheduler = cluster.getScheduler();
    clock = new SimulatedClock(scheduler);
    disk = new MachineDisk(scheduler.getRandom().split());
    disk.getState().setCapacity(MachineDisk.CAPACITY_BYTES, MachineDisk.MIN_FREE_BYTES);
    disk.getState().setWriteListener(this::onStoreWritten);
    disk.getState()
        .setBatchListener((groupId, store, entries) ->
            cluster.notifyObservers(
                observer -> observer.beforeEntriesApplied(groupId, store, entries)));
  }

  public int getNodeId() {
    return nodeId;
  }

  public SimulatedClock getClock() {
    return clock;
  }

  /** The invariants must not compare the replayed log of another history with the cluster's. */
  public void ignoreStoreWritesUpTo(Map<Integer, Long> indexByGroupId) {
    maxIgnoredIndexByGroupId = indexByGroupId;
  }

  public VersionRange getFeatureLevels() {
    return featureLevels;
  }

  /** Installs a build with {@code levels}, which the next process runs. */
  public void setFeatureLevels(VersionRange levels) {
    featureLevels = levels;
  }

  public MachineDisk getDisk() {
    return disk;
  }

  public @Nullable RunningNode findNode() {
    return node;
  }

  public RunningNode getNode() {
    return Objects.requireNonNull(node, () -> "Node " + nodeId + " is not running");
  }

  /** From now on an I/O error stops the process, as in production, and not the run. */
  public void expectIoErrors() {
    ioErrorExpected = true;
  }

  /** Starts a process unless one is running. */
  public void start() {
    cancelRestart();
    if (process != null) {
      return;
    }
    LOG.info("Node {} starts", nodeId);
    SimulatedProcess started = new SimulatedProcess(scheduler, nodeId, clock);
    process = started;
    started.setLoopPeriodNanos(cluster.getSettings().tuning().loopPeriodNanos());
    started.setDiskLatency(cluster.getSettings().diskLatency());
    started.addTerminationListener(this::onTerminated);
    started.setExceptionHandler(exception -> onUncaughtException(started, exception));
    started.runTask(() -> openNode(started));
  }

  /** Ends the process, and does not restart it. */
  public void stop(Termination termination) {
    if (process != null) {
      process.terminateProcess(termination);
    } else {
      applyTermination(termination);
    }
    cancelRestart();
  }

  private void openNode(SimulatedProcess started) {
    SimulatedNetwork.Endpoint endpoint = cluster.getNetwork().attachProcess(started);
    LoopContext context = started.createLoopContext(endpoint);
    ClusterSettings settings = cluster.getSettings();
    if (!cluster.keepsTokens()) {
      disk.discardToken();
    }
    NodeDisk opened = disk.openDisk(started, settings.tuning().log());
    List<LoopContext> contexts = new ArrayList<>(List.of(context));

    for (int count = settings.getPartitionLoopCount(nodeId); count > 0; count--) {
      contexts.add(
          new LoopContext(
              nodeId,
              started.createEventLoop(),
              scheduler.getRandom().split(),
              endpoint,
              context.readPool(),
              context.stateWriter(),
              context.backgroundPool(),
              context.storePool(),
              context.compilerPool(),
              context.deploymentPool()));
    }
    NodeCore core =
        new NodeCore(
            contexts,
            settings.createCoreSettings(nodeId, featureLevels, cluster.isInitAutomatic()),
            opened,
            PROCESS_CACHE,
            new EngineEvents());
    EventLoop loop = context.loop();
    core.setArchiveAccess(cluster.getArchive().createAccess(started));
    loop.execute(core::start);
    SimulatedStateStorage state = disk.getState();
    loop.execute(
        new DiskMonitor(context, state.getDiskSpace(), state::getCapacityBytes, core)
            ::measureUsage);
    endpoint.setListener(
        new Network.Listener() {
          @Override
          public void onMessage(int fromNodeId, Envelope envelope) {
            loop.execute(() -> core.onMessage(fromNodeId, envelope));
          }

          @Override
          public void onConnectionReset(int peerId) {
            loop.execute(() -> core.onConnectionReset(peerId));
          }
        });
    node =
        new RunningNode(
            started,
            loop,
            core,
            new InstancePlacement(PROCESS_CACHE, core.getControlPlane().getDeploymentReader()),
            opened.log().getDiskId());
  }

  private void onUncaughtException(SimulatedProcess failed, RuntimeException exception) {
    if (!ioErrorExpected || !(exception instanceof UncheckedIOException)) {
      throw exception;
    }
    LOG.info("Node {} exits: {}", nodeId, exception.toString());
    failed.terminateProcess(Termination.KILL);
  }

  private void onTerminated(Termination termination) {
    LOG.info("Node {} ends by {}", nodeId, termination);
    process = null;
    node = null;
    applyTermination(termination);
    restartTimer =
        scheduler.schedule(RESTART_DELAY.sampleNanos(scheduler.getRandom()), this::start);
  }

  private void applyTermination(Termination termination) {
    disk.applyTermination(termination);
    if (termination == Termination.POWER_LOSS) {
      clock.reboot();
    }
  }

  private void cancelRestart() {
    if (restartTimer != null) {
      restartTimer.cancel();
    }
  }

  private void onStoreWritten(SimulatedKeyValueStore store, int groupId) {
    try {
      long appliedIndex =
          RaftAppliedState.parseFrom(store.get(StorageKeys.getPrefix(StorageKeys.RAFT_NAMESPACE)))
              .getIndex();
      scheduler.addToTrace(store.getStateHash());
      if (appliedIndex > maxIgnoredIndexByGroupId.getOrDefault(groupId, -1L)) {
        cluster.notifyObservers(
            observer -> observer.onStoreWritten(nodeId, groupId, appliedIndex, store));
      }
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException(
          "Group " + groupId + " has a malformed applied state", exception);
    }
  }

  private final class EngineEvents implements PartitionObserver {
    @Override
    public void onCommandsRun(long work, long reservedBytes) {
      cluster.notifyObservers(observer -> observer.onCommandsRun(work, reservedBytes));
    }

    @Override
    public void onCommandFailed() {
      cluster.notifyObservers(ClusterObserver::onCommandFailed);
    }

    @Override
    public void onEngineStarted(int partitionId, long term) {
      cluster.notifyObservers(observer -> observer.onEngineStarted(getNode(), partitionId, term));
    }

    @Override
    public void onEngineStopped(int partitionId, long term) {
      cluster.notifyObservers(observer -> observer.onEngineStopped(getNode(), partitionId, term));
    }

    @Override
    public void onEffectsReleased(int partitionId, long term, long commitNanos) {
      cluster.notifyObservers(
          observer -> observer.onEffectsReleased(getNode(), partitionId, term, commitNanos));
    }
  }
}
