package io.tierflow.node.core;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.protocol.schema.WorkerCounts;
import io.tierflow.runtime.LoopContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Spreads the workers again after this node has returned. They have moved to the other nodes, and
 * would keep those connections for ever. This node counts all nodes' workers, and asks each node to
 * make its surplus reconnect. It repeats that only while it gains workers, so clients that know a
 * single address reconnect once.
 */
final class WorkerBalancer {
  private static final long CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Covers a load balancer's health checks, and the stock client's longest reconnect delay. */
  private static final int CHECKS_PER_ROUND = 8;

  /** A node keeps a surplus below this, or below a tenth of its share. */
  private static final int MIN_SURPLUS = 3;

  private final LoopContext context;
  private final BooleanSupplier isReady;
  private final Consumer<Consumer<ClusterView>> viewSource;
  private long lastCheckNanos;
  private int readyCheckCount;
  private boolean isBalancing;

  /** This node's workers when it last asked others to relocate theirs, or -1. */
  private int previousWorkerCount;

  WorkerBalancer(
      LoopContext context, BooleanSupplier isReady, Consumer<Consumer<ClusterView>> viewSource) {
    this.context = context;
    this.isReady = isReady;
    this.viewSource = viewSource;
  }

  /** Call once, on the context's loop. */
  void checkReadiness() {
    long nowNanos = context.loop().getMonotonicNanos();
    // A process that was paused has failed its health checks without seeing that.
    boolean wasPaused = nowNanos - lastCheckNanos > 3 * CHECK_INTERVAL_NANOS;
    lastCheckNanos = nowNanos;
    readyCheckCount = isReady.getAsBoolean() && !wasPaused ? readyCheckCount + 1 : 0;
    if (readyCheckCount == 1) {
      // In a new cluster there is no surplus yet. Whatever develops later, the clients have chosen.
      previousWorkerCount = -1;
      viewSource.accept(
          view -> isBalancing = !isComplete(view) || !computeSurpluses(view).isEmpty());
    } else if (isBalancing && readyCheckCount > 0 && readyCheckCount % CHECKS_PER_ROUND == 0) {
      viewSource.accept(this::runRound);
    }
    context.loop().schedule(CHECK_INTERVAL_NANOS, this::checkReadiness);
  }

  /** Returns whether every member that is not down has answered in time. */
  private static boolean isComplete(ClusterView view) {
    return view.getNodesCount()
        >= view.getMetadata().getMembersList().stream()
            .filter(member -> member.getState() != Member.State.DOWN)
            .count();
  }

  private void runRound(ClusterView view) {
    if (!isComplete(view)) {
      return;
    }
    Map<Integer, WorkerCounts> surpluses = computeSurpluses(view);
    int workerCount =
        view.getNodesList().stream()
            .filter(node -> node.getNodeId() == context.nodeId())
            .mapToInt(node -> node.getWorkers().getStreamCount() + node.getWorkers().getPollCount())
            .sum();
    isBalancing = !surpluses.isEmpty() && workerCount > previousWorkerCount;
    previousWorkerCount = workerCount;
    if (isBalancing) {
      surpluses.forEach((nodeId, surplus) ->
          context
              .network()
              .send(nodeId, Envelope.newBuilder().setRelocateWorkers(surplus).build()));
    }
  }

  /** Returns the workers beyond an even share, by node id, for the nodes that have too many. */
  private static Map<Integer, WorkerCounts> computeSurpluses(ClusterView view) {
    List<NodeStatus> nodes = view.getNodesList().stream().filter(NodeStatus::hasWorkers).toList();
    int streamCount = nodes.stream().mapToInt(node -> node.getWorkers().getStreamCount()).sum();
    int pollCount = nodes.stream().mapToInt(node -> node.getWorkers().getPollCount()).sum();
    Map<Integer, WorkerCounts> surpluses = new LinkedHashMap<>();
    for (NodeStatus node : nodes) {
      WorkerCounts own = node.getWorkers();
      WorkerCounts surplus =
          WorkerCounts.newBuilder()
              .setStreamCount(computeSurplus(own.getStreamCount(), streamCount, nodes.size()))
              .setPollCount(computeSurplus(own.getPollCount(), pollCount, nodes.size()))
              .build();
      if (!surplus.equals(WorkerCounts.getDefaultInstance())) {
        surpluses.put(node.getNodeId(), surplus);
      }
    }
    return surpluses;
  }

  private static int computeSurplus(int ownCount, int totalCount, int nodeCount) {
    int share = Math.ceilDiv(totalCount, nodeCount);
    return ownCount - share >= Math.max(MIN_SURPLUS, share / 10) ? ownCount - share : 0;
  }
}
