package io.tierflow.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.SlotMove;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DictionaryRemoverTest {
  private static final ByteString DICTIONARY_KEY = ByteString.fromHex("ff01640001");

  /** The counter "7" as one LZ4 literal, for dictionary 1. */
  private static final ByteString STORED_COUNTER = ByteString.fromHex("fe00000100011037");

  private static final int COUNTER_COUNT = 2_000;
  private static final String KEY = "k".repeat(200);

  /** Each counter changes once, so an outdated rewrite is never corrected by a later write. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void rewriteKeepsConcurrentWrites(long seed) {
    PartitionFixture fixture = createUpgradedPartition(seed);

    for (int index = 0; index < COUNTER_COUNT; index++) {
      fixture.sendMessage(1, index * 769 % COUNTER_COUNT, "add", KEY);
      fixture.scheduler.runFor(Duration.ofNanos(300_000));
    }
    fixture.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(fixture.sessions.get(1).store.get(DICTIONARY_KEY)).isNull();
    fixture.startNewTerm(1);

    assertCounters(fixture, 1, 8);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void moveDuringTheRewriteLeavesNoRecordBehind(long seed) {
    PartitionFixture fixture = createUpgradedPartition(seed);
    SlotMove move =
        SlotMove.newBuilder()
            .setEpoch(1)
            .setSlots(Slots.createRange(0, COUNTER_COUNT))
            .setSourcePartitionId(1)
            .setTargetPartitionId(2)
            .build();

    fixture.publishMove(move, SlotMove.Phase.MOVING);
    fixture.awaitReport(2, move, MoveReport.Step.ACQUIRED);
    fixture.publishMove(move, SlotMove.Phase.COMPLETED);
    fixture.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(fixture.sessions.get(1).store.get(DICTIONARY_KEY)).isNull();
    assertThat(fixture.countSlotRecords(1)).isZero();
    assertCounters(fixture, 2, 7);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void rewriteKeepsConcurrentRangeDeletions(long seed) {
    PartitionFixture fixture = createUpgradedPartition(seed);

    for (int index = 0; index < COUNTER_COUNT; index++) {
      int slot = index * 769 % COUNTER_COUNT;
      fixture
          .engineHosts
          .getLast()
          .submitTask(
              slot,
              transaction ->
                  transaction.deleteRange(
                      StorageKeys.getPrefix(slot),
                      StorageKeys.getPrefix(slot).concat(ByteString.copyFromUtf8("z"))));
      fixture.scheduler.runFor(Duration.ofNanos(300_000));
    }
    fixture.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(fixture.countSlotRecords(1)).isZero();
  }

  @Test
  void rewritePausesWhileACopyOfTheStateWouldNotFit() {
    PartitionFixture fixture = createUpgradedPartition(1);

    fixture.host.setRewriteDiskBytes(1_000);
    fixture.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(fixture.sessions.get(1).store.get(DICTIONARY_KEY)).isNotNull();
    assertCounters(fixture, 1, 7);

    fixture.host.setRewriteDiskBytes(1 << 20);
    fixture.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(fixture.sessions.get(1).store.get(DICTIONARY_KEY)).isNull();
    assertCounters(fixture, 1, 7);
  }

  private static PartitionFixture createUpgradedPartition(long seed) {
    PartitionFixture fixture = new PartitionFixture(seed);
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    batch
        .addMutationsBuilder()
        .setKey(DICTIONARY_KEY)
        .setValue(ByteString.copyFromUtf8("a variable"));
    for (int slot = 0; slot < COUNTER_COUNT; slot++) {
      batch
          .addMutationsBuilder()
          .setKey(StorageKeys.getPrefix(slot).concat(ByteString.copyFromUtf8(KEY)))
          .setValue(STORED_COUNTER);
    }
    fixture.sessions.get(1).store.write(List.of(batch.build()));
    fixture.startNewTerm(1);
    fixture.scheduler.runFor(Duration.ofMillis(15));
    return fixture;
  }

  private static void assertCounters(
      PartitionFixture fixture, int partitionId, long expectedCount) {
    fixture.scheduler.runFor(Duration.ofMillis(100));
    for (int slot = 0; slot < COUNTER_COUNT; slot++) {
      assertThat(
              fixture.awaitResponse(fixture.sendMessage(partitionId, slot, "read", KEY)).getKey())
          .as("slot %d", slot)
          .isEqualTo(expectedCount);
    }
  }
}
