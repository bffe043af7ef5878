package io.tierflow.simulation.fault;

import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import java.util.List;

/**
 * Restarts the machines in random order with a build of the next level, returns some of them to the
 * previous build, and finalizes. It waits for no recovery, and the end of the faults interrupts it.
 */
public final class RollingUpgrade {
  public static final VersionRange NEXT_LEVELS =
      FeatureLevels.SUPPORTED.toBuilder().setMax(FeatureLevels.SUPPORTED.getMax() + 1).build();

  private static final Latency STEP_DELAY = Latency.ofMillis(100, 1_500);

  private final FaultInjector injector;
  private boolean isStarted;

  /** A request without an answer may still apply, so no machine returns after the first one. */
  private boolean isFinalizing;

  RollingUpgrade(FaultInjector injector) {
    this.injector = injector;
  }

  void start() {
    if (!isStarted) {
      isStarted = true;
      runNextStep();
    }
  }

  /** A new member must support the cluster's level, which a restore may have brought. */
  void installBuild(Machine addedMachine) {
    if (isFinalizing
        || injector.cluster.getNewestMetadata().getFeatureLevel() == NEXT_LEVELS.getMax()) {
      addedMachine.setFeatureLevels(NEXT_LEVELS);
    }
  }

  private void runNextStep() {
    List<Machine> machines = injector.cluster.getMachines();
    List<Machine> oldMachines =
        machines.stream()
            .filter(machine -> !machine.getFeatureLevels().equals(NEXT_LEVELS))
            .toList();
    if (!isFinalizing && injector.random.nextInt(5) == 0) {
      restartMachine(injector.pickElement(machines), FeatureLevels.SUPPORTED);
    } else if (!oldMachines.isEmpty()) {
      restartMachine(injector.pickElement(oldMachines), NEXT_LEVELS);
    } else if (injector.cluster.getNewestMetadata().getFeatureLevel() < NEXT_LEVELS.getMax()) {
      isFinalizing = true;
      OperatorActions.submitRequest(
          injector, ControlRequest.newBuilder().setRaiseFeatureLevel(NEXT_LEVELS.getMax()));
    } else {
      return;
    }
    injector.scheduleFault(STEP_DELAY.sampleNanos(injector.random), this::runNextStep);
  }

  private static void restartMachine(Machine machine, VersionRange levels) {
    machine.setFeatureLevels(levels);
    if (machine.findNode() != null) {
      machine.stop(Termination.KILL);
      machine.start();
    }
  }
}
