package io.tierflow.simulation.fault;

import io.tierflow.protocol.schema.Group;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.workload.ClusterClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects faults at random times, and undoes each after a random duration. Faults overlap. */
public final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
  private static final List<Latency> DURATIONS =
      List.of(
          Latency.ofMillis(1, 100),
          Latency.ofMillis(100, 1_000),
          Latency.ofMillis(500, 3_000),
          Latency.ofMillis(1_000, 8_000));

  final SimulatedCluster cluster;
  final SimulatedNetwork network;
  final ClusterClient client;
  final RandomGenerator random;
  final DamageTracker damage;
  final RollingUpgrade upgrade = new RollingUpgrade(this);

  /** The only machine whose clock is ever wrong. */
  final Machine wrongClockMachine;

  private final OutageOperator operator;
  private final List<Runnable> pendingUndos = new ArrayList<>();

  /** In some runs all faults are short, so that the cluster keeps recovering into the next one. */
  private final int durationClassCount;

  private boolean stopped;

  public FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    network = cluster.getNetwork();
    client = new ClusterClient(cluster);
    random = cluster.getScheduler().getRandom().split();
    durationClassCount = random.nextInt(2, DURATIONS.size() + 1);
    operator = new OutageOperator(cluster);
    damage = new DamageTracker(cluster);
    wrongClockMachine = pickElement(cluster.getMachines());
  }

  /** Injects faults of random {@code types} as a Poisson process, until {@link #healFaults}. */
  public void startFaults(List<FaultType> types, Duration meanInterval) {
    scheduleFault(
        (long) (random.nextExponential() * meanInterval.toNanos()),
        () -> {
          FaultType type = pickElement(types);
          LOG.info("Fault {}", type);
          type.inject(this);
          startFaults(types, meanInterval);
        });
  }

  /** Undoes all faults, and starts all machines. Damaged disks stay as they are. */
  public void healFaults() {
    if (stopped) {
      return;
    }
    LOG.info("All faults end");
    stopped = true;
    List.copyOf(pendingUndos).forEach(this::runUndo);
    if (cluster.getScheduler().getWallClockLeapMillis() > 0) {
      // With a wrong clock and a broken voter, partition time could stay behind by the leap.
      wrongClockMachine.getClock().setSkewMillis(0);
    }
    cluster.getMachines().forEach(Machine::start);
    OperatorActions.resumeResize(this);
    cluster
        .getScheduler()
        .schedule(
            Duration.ofSeconds(20),
            () ->
                Optional.ofNullable(damage.getDamagedMachine())
                    .ifPresent(operator::confirmPartners));
  }

  /**
   * Breaks one machine for good and returns its id. If a disk is damaged, its machine is the one,
   * so that a majority of every group stays intact.
   */
  public int breakMinority() {
    Machine machine = Objects.requireNonNullElseGet(damage.getDamagedMachine(), this::pickMachine);
    RunningNode node = machine.findNode();
    int mode = node == null ? 0 : random.nextInt(6);
    LOG.info("Node {} breaks for good, in mode {}", machine.getNodeId(), mode);
    switch (mode) {
      case 0 -> machine.stop(Termination.KILL);
      case 1 -> machine.stop(Termination.POWER_LOSS);
      case 2 -> node.process().setPaused(true);
      case 3 -> node.process().setDiskStalled(true);
      default -> NetworkFaults.setOneWayCut(this, machine.getNodeId(), mode == 4, true);
    }
    cluster.markBroken(machine.getNodeId());
    operator.watchBrokenMachine(machine);
    return machine.getNodeId();
  }

  /** Runs {@code fault} after the delay, unless the faults have been healed by then. */
  void scheduleFault(long delayNanos, Runnable fault) {
    cluster
        .getScheduler()
        .schedule(
            delayNanos,
            () -> {
              if (!stopped) {
                fault.run();
              }
            });
  }

  void scheduleUndo(String description, Runnable undo) {
    scheduleUndo(description, DURATIONS.get(random.nextInt(durationClassCount)), undo);
  }

  void scheduleUndo(String description, Latency duration, Runnable undo) {
    long durationNanos = duration.sampleNanos(random);
    LOG.info("  {} for {} ms", description, durationNanos / 1_000_000);
    Runnable pending = undo::run;
    pendingUndos.add(pending);
    cluster.getScheduler().schedule(durationNanos, () -> runUndo(pending));
  }

  private void runUndo(Runnable undo) {
    if (pendingUndos.remove(undo)) {
      undo.run();
    }
  }

  /** Half of the time returns the machine that leads a random group. */
  Machine pickMachine() {
    List<Group> groups = cluster.getActiveGroups();
    RunningNode leader =
        groups.isEmpty() || random.nextBoolean()
            ? null
            : cluster.findLeader(pickElement(groups).getGroupId());
    return leader == null
        ? pickElement(cluster.getMachines())
        : cluster.getMachine(leader.getNodeId());
  }

  /** Applies {@code fault} to a random machine's process, if that is running. */
  void applyToNode(Consumer<RunningNode> fault) {
    Optional.ofNullable(pickMachine().findNode()).ifPresent(fault);
  }

  <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
