package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.RaftMessage.SnapshotChunk;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.storage.log.LogSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is down while the others write many times the usual size of their logs. */
@Tag("simulation")
class LongAbsenceTest {
  private static final int PARTITION_ID = 1;
  private static final int RETENTION_BYTES = 256 << 10;

  private final List<SnapshotChunk> chunks = new ArrayList<>();
  private Scenario scenario;
  private long registerKey;
  private int writeCount;
  private long peakLogBytes;

  private void startCluster(long maxLogBytes, long snapshotBytesPerSecond) {
    ClusterSettings defaults = ClusterSettings.createDefault(3, 1);
    scenario =
        new Scenario(
            1,
            defaults.withCatchUpLimits(
                new LogSettings(32 << 10, RETENTION_BYTES, maxLogBytes, 64),
                snapshotBytesPerSecond));
    registerKey = scenario.createRegister();
    scenario.dropMessages(envelope ->
        envelope.getRaft().getGroupId() == PARTITION_ID
            && envelope.getRaft().hasSnapshotChunk()
            && !chunks.add(envelope.getRaft().getSnapshotChunk()));
  }

  /** Writes about 100 KB a second. */
  private void writeForSeconds(int seconds) {
    for (int i = 0; i < 100 * seconds; i++) {
      Machine leader = scenario.getLeader(PARTITION_ID);
      scenario.startCall(leader, Padding.setVariable(registerKey, writeCount++));
      scenario.scheduler.runFor(Duration.ofMillis(10));
      peakLogBytes = Math.max(peakLogBytes, leader.getDisk().getLogFiles().getUsedBytes());
    }
  }

  private static boolean isCaughtUp(Machine machine) {
    ReplicaStatus status = machine.getNode().findReplica(PARTITION_ID);
    return status != null && status.catchUp().caughtUp();
  }

  @Test
  void formerLeaderCatchesUpFromItsSuccessorsLogWhichThenShrinks() {
    startCluster(40 * RETENTION_BYTES, 64 << 20);
    writeForSeconds(5);
    Machine absent = scenario.getLeader(PARTITION_ID);
    absent.stop(Termination.POWER_LOSS);
    writeForSeconds(30);
    Machine successor = scenario.getLeader(PARTITION_ID);
    assertThat(peakLogBytes).isGreaterThan(10 * RETENTION_BYTES);

    absent.start();
    writeForSeconds(3);

    assertThat(isCaughtUp(absent)).isTrue();
    assertThat(chunks).isEmpty();
    assertThat(successor.getDisk().getLogFiles().getUsedBytes()).isLessThan(2 * RETENTION_BYTES);
    scenario.finishAndVerify();
  }

  /** A new replica's leader could keep the log from its creation on, but has no use for it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotThatOutlastsTheLogManyTimesEndsUnderLoad(boolean hasEmptyDisk) {
    startCluster(hasEmptyDisk ? 40 * RETENTION_BYTES : RETENTION_BYTES, 10_000);
    Machine absent = scenario.getFollowers(PARTITION_ID).getFirst();
    absent.stop(Termination.KILL);
    for (int i = 0; i < 300; i++) {
      scenario.startCall(
          scenario.getLeader(PARTITION_ID),
          Padding.setVariable(scenario.createRegister(), writeCount++));
    }
    writeForSeconds(10);
    if (hasEmptyDisk) {
      absent.getDisk().wipe();
    }

    absent.start();
    writeForSeconds(hasEmptyDisk ? 3 : 0);
    peakLogBytes = 0;
    writeForSeconds(20);
    assertThat(isCaughtUp(absent)).isFalse();
    writeForSeconds(50);

    assertThat(isCaughtUp(absent)).isTrue();
    assertThat(chunks.stream().map(SnapshotChunk::getTransferId).distinct()).hasSize(1);
    assertThat(peakLogBytes).isLessThan(2 * RETENTION_BYTES);
    scenario.finishAndVerify();
  }
}
