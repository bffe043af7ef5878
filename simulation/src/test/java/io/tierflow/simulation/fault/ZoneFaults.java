package io.tierflow.simulation.fault;

import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import java.util.List;
import java.util.stream.Stream;

/** Faults of all machines of a zone. In a cluster without zones, they hit two machines. */
final class ZoneFaults {
  /** Some outages end before the demotions, and some long after them. */
  private static final Latency OUTAGE_DURATION = Latency.ofMillis(2_000, 25_000);

  private ZoneFaults() {}

  static void cutZonePower(FaultInjector injector) {
    for (Machine machine : pickZone(injector)) {
      machine.stop(Termination.POWER_LOSS);
      injector.scheduleUndo(
          "node " + machine.getNodeId() + " down", OUTAGE_DURATION, machine::start);
    }
  }

  static void isolateZone(FaultInjector injector) {
    List<Integer> nodeIds = pickZone(injector).stream().map(Machine::getNodeId).toList();
    injector.network.isolateNodes(nodeIds);
    injector.scheduleUndo("isolation of " + nodeIds, OUTAGE_DURATION, injector.network::healLinks);
  }

  private static List<Machine> pickZone(FaultInjector injector) {
    Machine machine = injector.pickMachine();
    String zone = injector.cluster.getSettings().getZone(machine.getNodeId());
    return zone.isEmpty()
        ? Stream.of(machine, injector.pickMachine()).distinct().toList()
        : injector.cluster.getZoneMachines(zone);
  }
}
