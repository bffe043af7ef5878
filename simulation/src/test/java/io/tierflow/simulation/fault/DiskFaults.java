package io.tierflow.simulation.fault;

import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedFileStore;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.runtime.testing.SimulatedStateStorage;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults of disks. Those that lose synced data hit one machine at a time. */
final class DiskFaults {
  private static final Logger LOG = LoggerFactory.getLogger(DiskFaults.class);
  private static final Latency BACKUP_AGE = Latency.ofMillis(10, 6_000);

  private DiskFaults() {}

  static void slowDisk(FaultInjector injector) {
    injector.applyToNode(node -> {
      Latency latency = Latency.ofMillis(1, injector.random.nextLong(2, 300));
      node.process().setDiskLatency(latency);
      injector.scheduleUndo(
          "node " + node.getNodeId() + " has disk " + latency,
          () -> node.process().setDiskLatency(injector.cluster.getSettings().diskLatency()));
    });
  }

  static void stallDisk(FaultInjector injector) {
    injector.applyToNode(node -> {
      node.process().setDiskStalled(true);
      injector.scheduleUndo(
          "disk stall of node " + node.getNodeId(), () -> node.process().setDiskStalled(false));
    });
  }

  /** The node's disk monitor notices, and in half of the cases the space then runs out. */
  static void fillDisk(FaultInjector injector) {
    Machine machine = injector.pickMachine();
    machine.expectIoErrors();
    SimulatedFileStore files = injector.pickElement(machine.getDisk().getFileStores());
    if (injector.random.nextBoolean()) {
      files.setCapacityBytes(files.getUsedBytes() + injector.random.nextInt(4_096));
    }
    SimulatedStateStorage state = machine.getDisk().getState();
    state.setCapacityBytes(
        state.getUsedBytes() + injector.random.nextLong(MachineDisk.MIN_FREE_BYTES));
    injector.scheduleUndo(
        "full disk of node " + machine.getNodeId(),
        () -> {
          files.setCapacityBytes(SimulatedFileStore.DEFAULT_CAPACITY_BYTES);
          state.setCapacityBytes(MachineDisk.CAPACITY_BYTES);
        });
  }

  static void failSyncs(FaultInjector injector) {
    Machine machine = injector.pickMachine();
    machine.expectIoErrors();
    SimulatedFileStore files = injector.pickElement(machine.getDisk().getFileStores());
    files.setSyncFailing(true);
    injector.scheduleUndo(
        "fsync errors of node " + machine.getNodeId(), () -> files.setSyncFailing(false));
  }

  /** Erases the whole data directory, or one of its three parts. */
  static void wipeDisk(FaultInjector injector) {
    Machine machine = injector.pickMachine();
    MachineDisk disk = machine.getDisk();
    switch (injector.random.nextInt(6)) {
      case 0 ->
          damageDisk(
              injector,
              machine,
              "log is erased",
              () -> {
                disk.expectDamage();
                disk.getLogFiles().wipeFiles();
              });
      case 1 ->
          damageDisk(injector, machine, "metadata is erased", disk.getMetadataFiles()::wipeFiles);
      case 2 -> damageDisk(injector, machine, "stores are erased", disk.getState()::wipeStores);
      default -> damageDisk(injector, machine, "disk is erased", disk::wipe);
    }
  }

  static void rollBackDisk(FaultInjector injector) {
    if (injector.cluster.getNewestMetadata().getIndex() <= 1) {
      // The cluster may still be created again, and a backup would then belong to another cluster.
      return;
    }
    Machine machine = injector.pickMachine();
    MachineDisk backup = machine.getDisk().createCopy();
    LOG.info("  node {} is backed up", machine.getNodeId());
    injector.scheduleFault(
        BACKUP_AGE.sampleNanos(injector.random),
        () ->
            damageDisk(
                injector,
                machine,
                "disk is rolled back",
                () -> machine.getDisk().restoreFrom(backup)));
  }

  /** The node runs on another machine, and then on the first, with the disk and token it left. */
  static void moveAndReturn(FaultInjector injector) {
    if (injector.cluster.getNewestMetadata().getIndex() <= 1) {
      return;
    }
    Machine machine = injector.pickMachine();
    machine.stop(Termination.KILL);
    MachineDisk snapshot = machine.getDisk().moveToOtherMachine();
    LOG.info("  node {} moves to another machine", machine.getNodeId());
    machine.start();
    injector.scheduleFault(
        BACKUP_AGE.sampleNanos(injector.random),
        () ->
            damageDisk(
                injector,
                machine,
                "disk and token are those of its earlier machine",
                () -> {
                  machine.getDisk().restoreFrom(snapshot);
                  machine.getDisk().returnToMachine(snapshot);
                }));
  }

  /** Flips a bit in a file, or truncates it. */
  static void corruptFile(FaultInjector injector) {
    Machine machine = injector.pickMachine();
    SimulatedFileStore files =
        injector.random.nextInt(4) == 0
            ? machine.getDisk().getMetadataFiles()
            : machine.getDisk().getLogFiles();
    boolean flip = injector.random.nextInt(3) > 0;
    damageDisk(
        injector,
        machine,
        flip ? "disk has a flipped bit" : "disk has a truncated file",
        () -> {
          machine.getDisk().expectDamage();
          LOG.info("  in {}", flip ? files.flipRandomBit() : files.truncateRandomFile());
        });
  }

  /** A check or a read finds one store to be damaged, and the node keeps running. */
  static void damageStore(FaultInjector injector) {
    Machine machine = injector.pickMachine();
    List<Integer> groupIds = List.copyOf(machine.getDisk().getState().getStores().keySet());
    if (!groupIds.isEmpty() && injector.damage.tryBeginDamage(machine)) {
      int groupId = injector.pickElement(groupIds);
      LOG.info("  node {}'s store of group {} is damaged", machine.getNodeId(), groupId);
      machine.getDisk().getState().openStore(groupId).simulateDamage(injector.random.nextBoolean());
    }
  }

  static void damageDisk(
      FaultInjector injector, Machine machine, String description, Runnable damage) {
    if (injector.damage.tryBeginDamage(machine)) {
      ProcessFaults.stopMachine(
          injector, machine, injector.pickElement(List.of(Termination.values())));
      LOG.info("  node {}'s {}", machine.getNodeId(), description);
      damage.run();
    }
  }
}
