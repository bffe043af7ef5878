package io.tierflow.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each snapshot flushes the write buffer, and an open one delays the release of disk space. */
class ReferenceScannerTest {
  private static final ByteString PAGE_VALUE = ByteString.copyFrom(new byte[128 << 10]);

  private final PartitionFixture fixture = new PartitionFixture(1);
  private final SimulatedKeyValueStore store = fixture.sessions.get(1).store;
  private long deploymentCount;

  /** 2,100 pages take 42 s, and each slot has 7 of them. */
  @Test
  void longScanReplacesItsSnapshotOnceAndReadsEveryRecord() {
    List<Long> expectedKeys = LongStream.rangeClosed(1, 2_100).boxed().toList();
    expectedKeys.forEach(key -> storeReference((int) (key / 7), key));

    assertThat(runScan()).isEqualTo(expectedKeys);
    assertThat(store.getCreatedSnapshotCount()).isEqualTo(2);
    assertThat(store.getOpenSnapshotCount()).isZero();
  }

  @Test
  void separateSlotRangesShareOneSnapshot() {
    for (int slot : List.of(2, 4)) {
      SlotMove move =
          SlotMove.newBuilder()
              .setEpoch(slot)
              .setSlots(Slots.createRange(slot, slot + 1))
              .setSourcePartitionId(1)
              .setTargetPartitionId(2)
              .build();
      fixture.publishMove(move, SlotMove.Phase.MOVING);
      fixture.awaitReport(2, move, MoveReport.Step.ACQUIRED);
      fixture.publishMove(move, SlotMove.Phase.COMPLETED);
      fixture.awaitReport(1, move, MoveReport.Step.CLEARED);
    }
    List.of(1, 3, 5).forEach(slot -> storeReference(slot, slot));
    int initialSnapshotCount = store.getCreatedSnapshotCount();

    assertThat(runScan()).containsExactly(1L, 3L, 5L);
    assertThat(store.getCreatedSnapshotCount()).isEqualTo(initialSnapshotCount + 1);
  }

  @Test
  void undecodableRecordStopsTheScanAndClosesItsSnapshot() {
    storeRecord(0, CounterEngine.REFERENCE_PREFIX + "invalid");

    fixture.publishReferenceScan(1);
    fixture.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(fixture.getReport(1).hasReferences()).isFalse();
    assertThat(store.getCreatedSnapshotCount()).isEqualTo(1);
    assertThat(store.getOpenSnapshotCount()).isZero();
  }

  private void storeReference(int slot, long definitionKey) {
    storeRecord(slot, CounterEngine.REFERENCE_PREFIX + definitionKey);
    Deployment.Builder entry = Deployment.newBuilder();
    entry.getDeletionBuilder().getDefinitionBuilder().setDefinitionKey(definitionKey);
    fixture.publishDeployment(entry.setSequence(++deploymentCount));
  }

  private void storeRecord(int slot, String key) {
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    batch
        .addMutationsBuilder()
        .setKey(StorageKeys.getPrefix(slot).concat(ByteString.copyFromUtf8(key)))
        .setValue(PAGE_VALUE);
    store.write(List.of(batch.build()));
  }

  /** Returns the referenced definition keys. */
  private List<Long> runScan() {
    fixture.publishReferenceScan(1);
    fixture.scheduler.waitUntil(
        "the scan result", () -> fixture.getReport(1).hasReferences(), Duration.ofMinutes(2));
    return fixture.getReport(1).getReferences().getDefinitionKeysList();
  }
}
