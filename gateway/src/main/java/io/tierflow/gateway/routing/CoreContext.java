package io.tierflow.gateway.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.gateway.call.CallObserver;
import io.tierflow.gateway.call.GatewaySettings;
import io.tierflow.protocol.CausalContext;
import io.tierflow.runtime.BatchTrigger;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.LoopContext;
import java.util.ArrayList;
import java.util.List;

/** What the parts of one gateway core share. Confined to its loop. */
public final class CoreContext {
  private static final long FAILOVER_NANOS = SECONDS.toNanos(3);

  final LoopContext node;
  public final GatewaySettings settings;
  public final long incarnation;
  public final AdmissionGates gates = new AdmissionGates();

  /** A gateway passes causes between partitions: its responses decide its later requests. */
  public final CausalContext causalContext = new CausalContext();

  /** The channels that a flush visits. With many partitions, most are idle at any time. */
  final List<PartitionChannel> activeChannels = new ArrayList<>();

  public long submittedCallCount;
  public long refusedCallCount;
  public long unavailableCallCount;
  public long resentCallCount;
  public long unknownOutcomeCount;
  public CallObserver callObserver = (_, _, _) -> {};

  private final BatchTrigger flushTrigger;
  private long failoverEndNanos;
  private List<Runnable> callbacks = new ArrayList<>();

  public CoreContext(LoopContext node, GatewaySettings settings, Runnable flush) {
    this.node = node;
    this.settings = settings;
    incarnation = node.random().nextLong() | 1;
    flushTrigger = new BatchTrigger(node.loop(), 0, flush);
  }

  /** A leader has changed or a node has failed, which may also move clients to this gateway. */
  void recordFailover() {
    failoverEndNanos = getNanos() + FAILOVER_NANOS;
  }

  boolean hasRecentFailover(long nowNanos) {
    return nowNanos < failoverEndNanos;
  }

  public long getNanos() {
    return node.loop().getMonotonicNanos();
  }

  public EventLoop.Timer scheduleTask(long delayNanos, Runnable task) {
    return node.loop().schedule(delayNanos, task);
  }

  public void requestFlush() {
    flushTrigger.requestRun();
  }

  /** Runs {@code callback} in a later task, so that it may call the core again. Keeps the order. */
  public void deferCallback(Runnable callback) {
    if (callbacks.isEmpty()) {
      node.loop().execute(this::runCallbacks);
    }
    callbacks.add(callback);
  }

  private void runCallbacks() {
    List<Runnable> due = callbacks;
    callbacks = new ArrayList<>();
    due.forEach(Runnable::run);
  }
}
