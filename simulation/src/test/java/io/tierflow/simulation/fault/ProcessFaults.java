package io.tierflow.simulation.fault;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedFileStore;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterObserver;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Faults of processes and clocks. */
final class ProcessFaults {
  private static final List<Long> MAX_SKEWS_MILLIS =
      List.of(900L, 10_000L, 7_200_000L, 400 * 86_400_000L);
  private static final Latency LONG_DOWNTIME = Latency.ofMillis(8_000, 20_000);
  private static final Latency SLOW_PERIOD = Latency.ofMillis(1_000, 10_000);
  private static final Latency TRIGGER_DELAY = Latency.ofMicros(0, 5_000);

  /** Below the TTL of the workload's buffered messages. */
  private static final long MAX_TOTAL_LEAP_MILLIS = 1_500_000;

  private ProcessFaults() {}

  static void killProcess(FaultInjector injector) {
    stopMachine(injector, injector.pickMachine(), Termination.KILL);
  }

  static void cutPower(FaultInjector injector) {
    stopMachine(injector, injector.pickMachine(), Termination.POWER_LOSS);
  }

  /** Outlasts the log, and the time after which a leader presumes a peer to be dead. */
  static void stopForLong(FaultInjector injector) {
    Machine machine = injector.pickMachine();
    machine.stop(injector.pickElement(List.of(Termination.values())));
    injector.scheduleUndo("node " + machine.getNodeId() + " down", LONG_DOWNTIME, machine::start);
  }

  static void cutClusterPower(FaultInjector injector) {
    injector
        .cluster
        .getMachines()
        .forEach(machine -> stopMachine(injector, machine, Termination.POWER_LOSS));
  }

  static void stopMachine(FaultInjector injector, Machine machine, Termination termination) {
    machine.stop(termination);
    injector.scheduleUndo("node " + machine.getNodeId() + " down", machine::start);
  }

  /** If the machine is down, the power fails during its recovery. */
  static void cutPowerInWrite(FaultInjector injector) {
    Machine machine = injector.pickMachine();
    SimulatedFileStore files = injector.pickElement(machine.getDisk().getFileStores());
    if (injector.random.nextInt(3) == 0) {
      machine.stop(injector.pickElement(List.of(Termination.values())));
    }
    files.crashAfterOperations(injector.random.nextInt(injector.random.nextBoolean() ? 6 : 60));
    machine.start();
    injector.scheduleUndo("pending power loss of node " + machine.getNodeId(), files::cancelCrash);
  }

  static void restartGracefully(FaultInjector injector) {
    injector.applyToNode(node -> {
      Machine machine = injector.cluster.getMachine(node.getNodeId());
      Runnable exit =
          () ->
              injector
                  .cluster
                  .getScheduler()
                  .schedule(0, () -> node.process().terminateProcess(Termination.KILL));
      node.loop()
          .execute(() -> {
            node.core().getGateway().stopJobDelivery();
            node.core().getReplicaLoops().handOverLeadership(exit);
          });
      // A node that has handed over never campaigns again, so it must not outlive the faults.
      injector.scheduleUndo(
          "shutdown of node " + node.getNodeId(),
          () -> {
            node.process().terminateProcess(Termination.KILL);
            machine.start();
          });
    });
  }

  static void pauseProcess(FaultInjector injector) {
    injector.applyToNode(node -> pauseNode(injector, node));
  }

  private static void pauseNode(FaultInjector injector, RunningNode node) {
    node.process().setPaused(true);
    injector.scheduleUndo(
        "pause of node " + node.getNodeId(), () -> node.process().setPaused(false));
  }

  static void stallLoop(FaultInjector injector) {
    injector.applyToNode(node -> {
      node.process().setLoopStalled(true);
      injector.scheduleUndo(
          "loop stall of node " + node.getNodeId(), () -> node.process().setLoopStalled(false));
    });
  }

  static void slowNode(FaultInjector injector) {
    injector.applyToNode(node -> {
      Slowness slowness = injector.pickElement(List.of(Slowness.values()));
      injector.scheduleUndo(
          slowness + " slowness of node " + node.getNodeId(),
          SLOW_PERIOD,
          slowness.slowDown(injector.cluster, node));
    });
  }

  /** Restarts a node, which then warms up as a real process does. */
  static void restartCold(FaultInjector injector) {
    Machine machine = injector.pickMachine();
    machine.stop(Termination.KILL);
    machine.start();
    Optional.ofNullable(machine.findNode())
        .ifPresent(node -> {
          node.setCold(true);
          injector.scheduleUndo(
              "warm-up of node " + node.getNodeId(), SLOW_PERIOD, () -> node.setCold(false));
        });
  }

  /** Fails the next node that sends a vote request or announces its leadership. */
  static void failNextLeader(FaultInjector injector) {
    boolean onVote = injector.random.nextBoolean();
    failOnMessage(
        injector, envelope -> onVote ? envelope.getRaft().hasVoteRequest() : envelope.hasLeader());
  }

  /** Fails the source, the target or the control leader at a random step of a slot move. */
  static void failNodeInHandoff(FaultInjector injector) {
    List<Predicate<Envelope>> steps =
        List.of(
            envelope -> envelope.getHandoff().hasChunk(),
            envelope -> envelope.getHandoff().hasAck(),
            envelope -> envelope.getHandoff().getChunk().hasSourceHeader(),
            envelope -> envelope.getHandoff().getAck().getFinished());
    failOnMessage(injector, injector.pickElement(steps));
  }

  private static void failOnMessage(FaultInjector injector, Predicate<Envelope> trigger) {
    injector.cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onMessageSent(int fromNodeId, int toNodeId, Envelope envelope) {
            if (trigger.test(envelope)) {
              injector.cluster.removeObserver(this);
              RunningNode controlLeader = injector.cluster.findLeader(0);
              int victimId =
                  injector.pickElement(
                      List.of(
                          fromNodeId,
                          fromNodeId,
                          toNodeId,
                          controlLeader == null ? toNodeId : controlLeader.getNodeId()));
              injector.scheduleFault(
                  TRIGGER_DELAY.sampleNanos(injector.random),
                  () -> failMachine(injector, injector.cluster.getMachine(victimId)));
            }
          }
        });
  }

  private static void failMachine(FaultInjector injector, Machine machine) {
    switch (injector.random.nextInt(4)) {
      case 0 -> stopMachine(injector, machine, Termination.KILL);
      case 1 -> stopMachine(injector, machine, Termination.POWER_LOSS);
      case 2 -> NetworkFaults.isolateNodes(injector, List.of(machine.getNodeId()));
      default ->
          Optional.ofNullable(machine.findNode()).ifPresent(node -> pauseNode(injector, node));
    }
  }

  static void skewClock(FaultInjector injector) {
    Machine machine = injector.wrongClockMachine;
    long maxSkewMillis = injector.pickElement(MAX_SKEWS_MILLIS);
    long skewMillis = injector.random.nextLong(-maxSkewMillis, maxSkewMillis);
    boolean permanent = injector.random.nextBoolean();
    machine.getClock().setSkewMillis(skewMillis);
    injector.scheduleUndo(
        "node %d is skewed by %d ms%s"
            .formatted(machine.getNodeId(), skewMillis, permanent ? ", and stays so after" : ""),
        () -> {
          if (!permanent) {
            machine.getClock().setSkewMillis(0);
          }
        });
  }

  /** Steps the clocks of all running nodes, or of all but one, as a faulty time server would. */
  static void stepClocks(FaultInjector injector) {
    long magnitudeMillis =
        injector.random.nextLong(2_000, 2_001 + injector.pickElement(MAX_SKEWS_MILLIS));
    long stepMillis = injector.random.nextBoolean() ? magnitudeMillis : -magnitudeMillis;
    Machine exempt = injector.random.nextBoolean() ? injector.pickMachine() : null;
    List<Machine> machines = injector.cluster.getMachines();
    machines.forEach(
        machine -> machine.getClock().stepSystemClock(machine == exempt ? 0 : stepMillis));
    injector.scheduleUndo(
        "clock steps of " + stepMillis + " ms",
        () -> machines.forEach(machine -> machine.getClock().stepSystemClock(0)));
  }

  /** Restarts all nodes with clocks that are ahead until a time service corrects them. */
  static void restartAhead(FaultInjector injector) {
    if (injector.cluster.isInitAutomatic()) {
      // The first time of a cluster has nothing to be verified against.
      return;
    }
    injector.cluster.expectUnverifiedClocks();
    long skewMillis =
        injector.random.nextLong(3_000, 3_001 + injector.pickElement(MAX_SKEWS_MILLIS));
    List<Machine> machines = injector.cluster.getMachines();
    for (Machine machine : machines) {
      stopMachine(injector, machine, injector.pickElement(List.of(Termination.values())));
      machine.getClock().setSkewMillis(skewMillis);
      machine.getClock().setSynchronized(false);
    }
    injector.scheduleUndo(
        "clocks ahead by " + skewMillis + " ms",
        LONG_DOWNTIME,
        () ->
            machines.forEach(machine -> {
              machine.getClock().setSynchronized(true);
              machine.getClock().setSkewMillis(0);
            }));
  }

  /** Lets request records and messages expire while calls and commands are still in flight. */
  static void leapTime(FaultInjector injector) {
    Scheduler scheduler = injector.cluster.getScheduler();
    long leapMillis = injector.random.nextLong(100_000, 800_000);
    if (scheduler.getWallClockLeapMillis() + leapMillis <= MAX_TOTAL_LEAP_MILLIS) {
      // A step that lasted through the leap would rightly be followed.
      injector.cluster.getMachines().forEach(machine -> machine.getClock().stepSystemClock(0));
      scheduler.shiftWallClocks(Duration.ofMillis(leapMillis));
    }
  }

  static void driftClock(FaultInjector injector) {
    Machine machine = injector.pickMachine();
    machine
        .getClock()
        .setRate(1 + injector.random.nextDouble(-Machine.MAX_CLOCK_DRIFT, Machine.MAX_CLOCK_DRIFT));
    injector.scheduleUndo(
        "drift of node " + machine.getNodeId(), () -> machine.getClock().setRate(1));
  }
}
