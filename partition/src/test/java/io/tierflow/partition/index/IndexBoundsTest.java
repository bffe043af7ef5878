package io.tierflow.partition.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class IndexBoundsTest {
  private static final int[] SLOTS = {0, 1, 2, 700, Slots.COUNT - 1};
  private static final int[] KINDS = {0x01, 0x20, 0x23, 0x24, 0x2F, 0x30};
  private static final int LEASE = 0x23;
  private static final int DUE_TASK = 0x24;

  @Test
  void boundsHoldWhileWritesOverlapScansAndAreExactAfterARefresh() {
    for (long seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      int keyCount = 2 + random.nextInt(40);
      Replica replica = new Replica();
      Runnable writeRandomly = () -> replica.write(drawMutation(random, keyCount));
      for (int count = random.nextInt(400); count > 0; count--) {
        writeRandomly.run();
      }
      IndexBounds bounds = replica.openBounds();
      replica.concurrentWork = writeRandomly;

      for (int step = 0; step < 400; step++) {
        switch (random.nextInt(12)) {
          case 0 -> bounds.loadNextIndexes();
          case 1 -> bounds.refreshStaleBound();
          case 3 -> bounds.refreshOverdueBound((long) random.nextInt(keyCount) << 56);
          case 2 -> checkLowerBounds(replica, SLOTS[random.nextInt(1 + step / 100)], seed);
          default -> writeRandomly.run();
        }
      }

      replica.concurrentWork = () -> {};
      bounds.findLowerBounds(Slots.COUNT - 1);
      while (bounds.hasStaleBound()) {
        bounds.refreshStaleBound();
      }
      for (int slot : SLOTS) {
        assertThat(bounds.findLowerBounds(slot))
            .as("slot %d of seed %d", slot, seed)
            .containsExactlyElementsOf(replica.findFirstKeys(slot).values());
      }
    }
  }

  @Test
  void followerKnowsTheSlotsWithLeasesWithoutAScan() {
    Replica replica = new Replica();
    IndexBounds bounds = replica.openBounds();
    bounds.loadNextIndexes();
    assertThat(bounds.isLoaded()).isTrue();

    for (int slot = 0; slot < 1_024; slot++) {
      for (int number = 0; number < 50; number++) {
        replica.write(createPut(createKey(slot, DUE_TASK, 100 - number), 0));
        replica.write(createPut(createKey(slot, LEASE, number), 0));
        if (slot != 5 || number != 7) {
          replica.write(Mutation.newBuilder().setKey(createKey(slot, LEASE, number)).build());
        }
      }
    }

    assertThat(bounds.findLowerBounds(5))
        .containsExactly(createKey(5, LEASE, 7), createKey(5, DUE_TASK, 51));
    assertThat(bounds.findLowerBounds(1_023)).containsExactly(createKey(1_023, DUE_TASK, 51));
    assertThat(replica.scanCount).isEqualTo(1);
  }

  @Test
  void boundsKeepUpWithExpiryBesideCancelledTimers() {
    Scheduler scheduler = new Scheduler(1);
    SimulatedProcess process = new SimulatedProcess(scheduler, 0);
    LoopContext context =
        process.createLoopContext(new SimulatedNetwork(scheduler).attachProcess(process));
    IndexTracker tracker = new IndexTracker(context);
    long expiredMillis = context.loop().getWallClockMillis() - 1_000;
    long timerMillis = expiredMillis + 86_400_000;
    List<Replica> replicas = List.of(new Replica(), new Replica(), new Replica());
    for (Replica replica : replicas) {
      replica.bounds = tracker.trackStore(replicas.indexOf(replica), replica);
      replica.bounds.loadNextIndexes();
      for (int slot = 0; slot < 700; slot++) {
        for (int number = 0; number < 10; number++) {
          replica.write(createPut(createDueKey(slot, timerMillis + number), 0));
        }
        ByteString firstKey = createDueKey(slot, timerMillis);
        replica.write(Mutation.newBuilder().setKey(firstKey).build());
      }
    }
    Replica expiring = replicas.getFirst();

    // Expiry passes over all slots in 120 s.
    for (int slot = 0; slot < 700; slot++) {
      ByteString key = createDueKey(slot, expiredMillis);
      expiring.write(createPut(key, 0));
      expiring.write(Mutation.newBuilder().setKey(key).build());
      if (slot % 14 == 13) {
        process.runTask(tracker::onTick);
        scheduler.runFor(Duration.ofMillis(100));
      }
    }

    for (int slot = 0; slot < 700; slot++) {
      assertThat(expiring.bounds.findLowerBounds(slot))
          .containsExactly(createDueKey(slot, timerMillis + 1));
    }
    // One seek per expired slot, and two per step for all cancelled timers.
    assertThat(replicas.stream().mapToInt(replica -> replica.scanCount).sum()).isLessThan(810);
  }

  private static ByteString createDueKey(int slot, long dueMillis) {
    return RecordKind.DUE_TASK.startKey(slot).addLong(dueMillis).build();
  }

  private static void checkLowerBounds(Replica replica, int slot, long seed) {
    Map<Byte, byte[]> boundsByKind = new TreeMap<>();
    replica
        .bounds
        .findLowerBounds(slot)
        .forEach(key -> boundsByKind.put(key.byteAt(2), key.toByteArray()));
    replica
        .findFirstKeys(slot)
        .forEach((kind, firstKey) ->
            assertThat(boundsByKind.get(kind))
                .as("kind %d of slot %d of seed %d", kind, slot, seed)
                .isNotNull()
                .matches(bound -> Arrays.compareUnsigned(bound, firstKey.toByteArray()) <= 0));
  }

  private static Mutation drawMutation(Random random, int keyCount) {
    ByteString key = drawKey(random, keyCount);
    int choice = random.nextInt(100);
    if (choice < 55) {
      return createPut(key, random.nextInt(20) == 0 ? 5_000 : 10);
    }
    Mutation.Builder deletion = Mutation.newBuilder().setKey(key);
    int slot = StorageKeys.getSlotOrNamespace(key);
    if (choice == 99) {
      deletion.setKey(StorageKeys.getPrefix(slot)).setRangeEnd(StorageKeys.getPrefix(slot + 1));
    } else if (choice == 98) {
      deletion.setRangeEnd(drawKey(random, keyCount));
    } else if (choice >= 95) {
      deletion.setRangeEnd(createKey(slot, key.byteAt(2), random.nextInt(keyCount)));
    }
    return deletion.build();
  }

  private static ByteString drawKey(Random random, int keyCount) {
    return createKey(
        SLOTS[random.nextInt(SLOTS.length)],
        KINDS[random.nextInt(KINDS.length)],
        random.nextInt(keyCount));
  }

  private static ByteString createKey(int slot, int kind, int number) {
    return StorageKeys.getPrefix(slot)
        .concat(ByteString.copyFrom(new byte[] {(byte) kind, (byte) number}));
  }

  private static Mutation createPut(ByteString key, int valueBytes) {
    return Mutation.newBuilder()
        .setKey(key)
        .setValue(ByteString.copyFrom(new byte[valueBytes]))
        .build();
  }

  /** A store whose scans are preceded and followed by {@link #concurrentWork}. */
  private static final class Replica implements KeyValueReader {
    final SimulatedKeyValueStore store = new SimulatedKeyValueStore();
    IndexBounds bounds = new IndexBounds(this);
    Runnable concurrentWork = () -> {};
    int scanCount;

    IndexBounds openBounds() {
      bounds = new IndexBounds(this);
      return bounds;
    }

    void write(Mutation mutation) {
      List<MutationBatch> batches =
          List.of(MutationBatch.newBuilder().addMutations(mutation).build());
      store.write(batches);
      bounds.recordWrite(batches);
    }

    Map<Byte, ByteString> findFirstKeys(int slot) {
      Map<Byte, ByteString> firstKeysByKind = new TreeMap<>();
      KeyRange indexes = new KeyRange(createKey(slot, 0x20, 0), createKey(slot, 0x30, 0));
      for (KeyValue record : store.scan(List.of(indexes), 1_000, Integer.MAX_VALUE).getFirst()) {
        firstKeysByKind.putIfAbsent(record.key().byteAt(2), record.key());
      }
      return firstKeysByKind;
    }

    @Override
    public List<List<KeyValue>> scan(List<KeyRange> ranges, int maxCount, int maxBytes) {
      scanCount++;
      runConcurrentWork();
      List<List<KeyValue>> pages = store.scan(ranges, maxCount, maxBytes);
      runConcurrentWork();
      return pages;
    }

    private void runConcurrentWork() {
      for (int count = 0; count < 10; count++) {
        concurrentWork.run();
      }
    }

    @Override
    public @Nullable ByteString get(ByteString key) {
      return store.get(key);
    }

    @Override
    public List<@Nullable ByteString> getAll(List<ByteString> keys) {
      return store.getAll(keys);
    }
  }
}
