package io.tierflow.simulation.fault;

import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/** The sequence that leads to a takeover, which independent faults rarely produce. */
final class TakeoverFaults {
  private static final Latency DEMOTION_DELAY = Latency.ofMillis(1_500, 4_500);
  private static final Latency ROLLBACK_DELAY = Latency.ofMillis(100, 3_000);

  private TakeoverFaults() {}

  /** A replica of a partition is down until its demotion, and returns as a second one fails. */
  static void replaceVoter(FaultInjector injector) {
    List<Group> partitions =
        injector.cluster.getActiveGroups().stream()
            .filter(group ->
                Groups.isLivePartition(group) && group.getCommitted().getReplicasCount() >= 3)
            .toList();
    // Overlapping sequences would stop the control group.
    if (partitions.isEmpty()
        || injector.cluster.getRunningNodes().size() < injector.cluster.getMachines().size()) {
      return;
    }
    List<Machine> machines =
        Groups.getNodeIds(injector.pickElement(partitions).getCommitted()).stream()
            .map(injector.cluster::getMachine)
            .collect(Collectors.toList());
    Collections.shuffle(machines, injector.random);
    Machine demoted = machines.get(0);
    Machine lost = machines.get(1);
    stopMachine(injector, demoted);
    injector.scheduleFault(
        DEMOTION_DELAY.sampleNanos(injector.random),
        () -> {
          stopMachine(injector, lost);
          demoted.start();
          List<Machine> survivors = List.of(demoted, machines.get(2));
          forgetTakeover(
              injector, lost, injector.random.nextBoolean() ? survivors : survivors.reversed());
        });
  }

  /** The lost voter returns while one survivor is rolled back, and the other is down. */
  private static void forgetTakeover(
      FaultInjector injector, Machine lost, List<Machine> survivors) {
    Machine restored = survivors.getFirst();
    MachineDisk backup = restored.getDisk().createCopy();
    injector.scheduleFault(
        ROLLBACK_DELAY.sampleNanos(injector.random),
        () -> {
          ProcessFaults.stopMachine(injector, survivors.getLast(), Termination.KILL);
          DiskFaults.damageDisk(
              injector,
              restored,
              "disk is from before a takeover",
              () -> restored.getDisk().restoreFrom(backup));
          lost.start();
        });
  }

  private static void stopMachine(FaultInjector injector, Machine machine) {
    machine.stop(injector.pickElement(List.of(Termination.values())));
  }
}
