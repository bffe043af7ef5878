package io.tierflow.simulation.invariant;

import com.google.protobuf.TextFormat;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Group;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Once all instances have ended and all retentions have passed, no slot holds a record. */
public final class LeakCheck {
  /** Exceeds the workload's longest TTL and the retention of idempotency keys. */
  private static final Duration CLOCK_STEP = Duration.ofHours(2);

  private static final Duration STEP_INTERVAL = Duration.ofSeconds(4);
  private static final int STEP_COUNT = 20;

  private LeakCheck() {}

  /** Steps all wall clocks forward, so it must be the last part of a run. */
  public static void verifyCleanup(SimulatedCluster cluster, Duration timeout) {
    // Partition time follows the leap only where two clocks agree. With a broken voter, that
    // requires correcting the wrong clock.
    if (cluster.hasBrokenNode()) {
      cluster.getMachines().forEach(machine -> machine.getClock().setSkewMillis(0));
    }
    Scheduler scheduler = cluster.getScheduler();
    // A purge that finds the watermark behind is repeated minutes later, so one step is not enough.
    for (int step = 0; step < STEP_COUNT; step++) {
      scheduler.schedule(
          STEP_INTERVAL.multipliedBy(step), () -> scheduler.shiftWallClocks(CLOCK_STEP));
    }
    cluster.waitUntilEmpty("the cleanup", () -> findRecords(cluster), timeout);
  }

  private static List<String> findRecords(SimulatedCluster cluster) {
    List<String> records = new ArrayList<>();
    for (Group group : cluster.getActiveGroups().stream().skip(1).toList()) {
      SimulatedKeyValueStore store =
          cluster
              .getMachine(group.getLeaderNodeId())
              .getDisk()
              .getState()
              .getStores()
              .get(group.getGroupId());
      if (store == null) {
        records.add("partition " + group.getGroupId() + " has no leader");
        continue;
      }
      store.getRecords().stream()
          .map(KeyValue::key)
          .filter(key -> StorageKeys.getSlotOrNamespace(key) < Slots.COUNT)
          // This record belongs to a deployed process, not to an instance.
          .filter(key -> RecordKind.getKind(key) != RecordKind.START_TIMERS)
          // The control group decides how long these stay. See EventSimulationTest.
          .filter(key -> RecordKind.getKind(key) != RecordKind.EVENT_PAGE)
          .limit(3)
          .forEach(key -> records.add(RecordKind.getKind(key) + " " + TextFormat.escapeBytes(key)));
    }
    return records;
  }
}
