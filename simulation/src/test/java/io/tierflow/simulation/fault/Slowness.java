package io.tierflow.simulation.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;

/** The ways in which a node delays requests without causing an election. */
public enum Slowness {
  /** 200 ms more for all that the node sends. */
  DELAY,
  /** A tenth of the messages that it sends stall their connection until a retransmission. */
  LOSS,
  /** The process runs for 50 of every 350 ms. */
  PAUSES,
  /** Each disk operation takes 100 to 200 ms. */
  DISK,
  /** The event loops get a core for 20 of every 200 ms. */
  CPU;

  private static final long STALL_NANOS = Duration.ofMillis(200).toNanos();

  /** Returns the action that ends the slowness. */
  public Runnable slowDown(SimulatedCluster cluster, RunningNode node) {
    Scheduler scheduler = cluster.getScheduler();
    return switch (this) {
      case DELAY -> delayMessages(cluster, node, _ -> STALL_NANOS);
      case LOSS -> delayMessages(cluster, node, createRetransmissionDelays(scheduler));
      case PAUSES -> repeatStalls(scheduler, node.process()::setPaused, 300, 50);
      case CPU -> repeatStalls(scheduler, node.process()::setLoopStalled, 180, 20);
      case DISK -> {
        node.process().setDiskLatency(Latency.ofMillis(100, 200));
        yield () -> node.process().setDiskLatency(cluster.getSettings().diskLatency());
      }
    };
  }

  /** Returns a function from the receiver's id to the delay of the next message. */
  private static LongUnaryOperator createRetransmissionDelays(Scheduler scheduler) {
    RandomGenerator random = scheduler.getRandom().split();
    Map<Long, Long> stallEndNanosByReceiver = new HashMap<>();
    return receiverId -> {
      long nowNanos = scheduler.getNowNanos();
      if (random.nextInt(10) == 0) {
        stallEndNanosByReceiver.put(receiverId, nowNanos + STALL_NANOS);
      }
      return Math.max(0, stallEndNanosByReceiver.getOrDefault(receiverId, 0L) - nowNanos);
    };
  }

  private static Runnable delayMessages(
      SimulatedCluster cluster, RunningNode node, LongUnaryOperator getDelayNanos) {
    SimulatedNetwork.Filter filter =
        (fromNodeId, toNodeId, _) ->
            fromNodeId == node.getNodeId()
                ? getDelayNanos.applyAsLong(toNodeId)
                : SimulatedNetwork.Filter.PASS;
    cluster.getNetwork().addFilter(filter);
    return () -> cluster.getNetwork().removeFilter(filter);
  }

  private static Runnable repeatStalls(
      Scheduler scheduler, Consumer<Boolean> setStalled, long stallMillis, long runMillis) {
    AtomicReference<EventLoop.Timer> timer = new AtomicReference<>();
    new Runnable() {
      private boolean isStalled;

      @Override
      public void run() {
        isStalled = !isStalled;
        setStalled.accept(isStalled);
        timer.set(
            scheduler.schedule(MILLISECONDS.toNanos(isStalled ? stallMillis : runMillis), this));
      }
    }.run();
    return () -> {
      timer.get().cancel();
      setStalled.accept(false);
    };
  }
}
