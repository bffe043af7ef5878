package io.tierflow.node.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tierflow.bpmn.BpmnCompiler;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.control.state.Groups;
import io.tierflow.node.core.NodeCore;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.runtime.DiskSpace;
import io.tierflow.runtime.EventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a synthetic load until the code is compiled. The node replicates and votes from the start.
 * It is not ready for at most {@code duration}, and cold for at most twice that, so clients return
 * before leaderships do. Once it leads a partition of a cluster with deployments, the real load
 * takes over: the node is ready at once, and cold for another {@code duration}. {@link
 * LeadershipRamp} follows. See journal/node-health.md.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final long COLD_POLL_NANOS = MILLISECONDS.toNanos(20);
  private static final int MAX_PRECOMPILED_RESOURCES = 64;
  private static final long SCRATCH_BYTES = 256 << 20;
  private static final long RESET_CALL_COUNT = 2_000;
  private static final long HANDOVER_CALL_COUNT = 12_000;

  /** Several times the 5,000 invocations at which the JVM selects a method for C2. */
  private static final long MIN_CALL_COUNT = 40_000;

  private final EventLoop loop;
  private final NodeCore core;
  private final ProcessCache processes;
  private final Path directory;
  private final DiskSpace diskSpace;
  private final Duration duration;
  private final CountDownLatch cancelled = new CountDownLatch(1);
  private volatile boolean isFinished;

  /** Real calls pass through this node, as their gateway or as a voter that a commit needs. */
  private volatile boolean isNeeded;

  private boolean hasJoined;

  /** The warm-up writes only below {@code directory}, and deletes it. */
  public WarmUp(
      EventLoop loop,
      NodeCore core,
      ProcessCache processes,
      Path directory,
      DiskSpace diskSpace,
      Duration duration) {
    this.loop = loop;
    this.core = core;
    this.processes = processes;
    this.directory = directory;
    this.diskSpace = diskSpace;
    this.duration = duration;
  }

  /** Call on the core's loop, in the task that starts the core. */
  public void start() {
    if (!duration.isZero()) {
      core.setWarmingUp(true);
      core.getHealthMonitor().setCold(true);
      pollColdNode();
    }
  }

  /** Does not wait. The next start deletes whatever the warm-up leaves behind. */
  public void cancel() {
    cancelled.countDown();
  }

  private void pollColdNode() {
    Metadata metadata = core.getMetadata();
    isNeeded = metadata.getDeploymentsCount() > 0 && (!core.isWarmingUp() || core.hasSilentPeer());
    if (isFinished || (core.hasLedPartition() && metadata.getDeploymentsCount() > 0)) {
      cancel();
      core.setWarmingUp(false);
      loop.schedule(isFinished ? 0 : duration.toNanos(), this::acceptLeaderships);
      return;
    }
    if (metadata.getSlotMapCount() > 0 && metadata.getDeploymentsCount() == 0) {
      // No other node could take the first clients of a new cluster.
      core.getGateway().setWarmingUp(false);
    }
    if (metadata.getSlotMapCount() > 0 && !hasJoined) {
      hasJoined = true;
      loop.schedule(duration.toNanos(), () -> core.setWarmingUp(false));
      startOnceGroupsAreLed();
    }
    loop.schedule(COLD_POLL_NANOS, this::pollColdNode);
  }

  private void acceptLeaderships() {
    new LeadershipRamp(
            loop,
            ManagementFactory.getCompilationMXBean()::getTotalCompilationTime,
            duration.multipliedBy(2),
            core.getReplicaLoops()::setCompiling)
        .start();
    core.getHealthMonitor().setCold(false);
  }

  /** A group that waits for this node's vote or log needs the cores that the load would use. */
  private void startOnceGroupsAreLed() {
    core.getReplicaLoops()
        .collectStatus(local -> {
          Metadata metadata = core.getMetadata();
          boolean isAwaited =
              metadata.getDeploymentsCount() > 0
                  && (local.replicas().size() < core.getAssignedGroupIds().size()
                      || local.replicas().stream().anyMatch(WarmUp::isAwaited));
          if (isAwaited && core.isWarmingUp()) {
            loop.schedule(COLD_POLL_NANOS, this::startOnceGroupsAreLed);
          } else {
            Thread.ofPlatform().name("heap-pages").daemon().start(HeapPages::mapPages);
            Thread.ofPlatform().name("warm-up").daemon().start(() -> runWarmUp(metadata));
          }
        });
  }

  private static boolean isAwaited(ReplicaStatus replica) {
    return replica.role() == Role.LEADER
        ? replica.groupId() != Groups.CONTROL_GROUP_ID
        : replica.role() != Role.LEARNER && replica.leaderNodeId() == ReplicaStatus.NO_LEADER;
  }

  private void runWarmUp(Metadata metadata) {
    long startNanos = System.nanoTime();
    try {
      // A node that already leads needs this as much as any other.
      ClassInitializer.initializeClasses();
      if (cancelled.getCount() == 0) {
        return;
      }
      deleteDirectory();
      compileDeployments(metadata.getDeploymentsList());
      long callCount = runSyntheticLoadIfSpace();
      deleteDirectory();
      LOG.info(
          "Warmed up with {} synthetic calls in {} ms",
          callCount,
          Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    } catch (IOException
        | ClassNotFoundException
        | InterruptedException
        | InvalidModelException
        | RuntimeException e) {
      LOG.warn("The warm-up failed, so the first requests will be slow", e);
    } finally {
      isFinished = true;
    }
  }

  private long runSyntheticLoadIfSpace() throws IOException, InterruptedException {
    try (DiskSpace.Reservation reservation =
        diskSpace.tryReserve(DiskSpace.Purpose.WARM_UP, SCRATCH_BYTES)) {
      if (reservation == null) {
        LOG.warn(
            "The warm-up is skipped: it needs {} MiB above min-free-disk", SCRATCH_BYTES >> 20);
        return 0;
      }
      return runSyntheticLoad(directory, duration.multipliedBy(2), cancelled, () -> isNeeded);
    }
  }

  /**
   * Runs until the code is compiled, and returns the number of successful calls. A reset and a
   * handover load the classes of a failover before C2 compiles their callers, which it would
   * otherwise discard at the first real one.
   */
  static long runSyntheticLoad(
      Path directory, Duration duration, CountDownLatch cancelled, BooleanSupplier isThrottled)
      throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + duration.toNanos();
    try (ScratchCluster cluster = new ScratchCluster()) {
      try (SyntheticLoad load =
          new SyntheticLoad(cluster.start(directory), cluster.getSecret(), isThrottled)) {
        load.start();
        waitUntil(() -> load.getCallCount() >= RESET_CALL_COUNT, endNanos, cancelled);
        cluster.resetConnections();
        waitUntil(() -> load.getCallCount() >= HANDOVER_CALL_COUNT, endNanos, cancelled);
        cluster.transferLeaderships();
        CompilerActivity compilers =
            new CompilerActivity(
                ManagementFactory.getCompilationMXBean()::getTotalCompilationTime,
                System.nanoTime());
        waitUntil(
            () -> compilers.isIdle(System.nanoTime()) && load.getCallCount() >= MIN_CALL_COUNT,
            endNanos,
            cancelled);
        return load.getCallCount();
      }
    }
  }

  private static void waitUntil(BooleanSupplier condition, long endNanos, CountDownLatch cancelled)
      throws InterruptedException {
    boolean isCancelled = false;
    while (!isCancelled && !condition.getAsBoolean() && System.nanoTime() - endNanos < 0) {
      isCancelled = cancelled.await(COLD_POLL_NANOS, NANOSECONDS);
    }
  }

  /** The first request for each of the newest models would otherwise wait for its compilation. */
  private void compileDeployments(List<Deployment> summaries) throws InvalidModelException {
    DeploymentReader reader = core.getControlPlane().getDeploymentReader();
    int remainingCount = MAX_PRECOMPILED_RESOURCES;
    long remainingBytes = BpmnCompiler.MAX_COMPILED_BYTES;
    for (Deployment summary : summaries.reversed()) {
      Deployment deployment =
          summary.getResourcesCount() == 0 ? summary : reader.readDeployment(summary.getSequence());
      for (Resource resource :
          deployment == null ? List.<Resource>of() : deployment.getResourcesList()) {
        if (Deployments.isContentRemoved(resource)) {
          continue;
        }
        remainingBytes -=
            processes
                .getOrCompileDeployed(
                    resource.getName(),
                    resource.getContent().toByteArray(),
                    resource.getIndexTables().toByteArray())
                .getSizeBytes();
        if (--remainingCount == 0 || remainingBytes <= 0) {
          return;
        }
      }
    }
  }

  private void deleteDirectory() throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
