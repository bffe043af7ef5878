package io.tierflow.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.KeyValueStore.Snapshot;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BufferedStoreTest {
  private static final StateSettings SETTINGS = new StateSettings(16 << 20, 1, 0);
  private static final byte[] KEY_ALPHABET = {0, 1, 2, (byte) 0x80, (byte) 0xFE};
  private static final KeyRange ALL_KEYS =
      new KeyRange(ByteString.EMPTY, ByteString.copyFrom(new byte[] {-1}));
  private static final ByteString FIRST_KEY = ByteString.copyFromUtf8("a");
  private static final ByteString LAST_KEY = ByteString.copyFromUtf8("z");

  private record SnapshotPair(Snapshot actual, Snapshot expected) {}

  @TempDir Path directory;
  private RocksStateStorage storage;
  private KeyValueStore store;

  @BeforeEach
  void createStorage() {
    storage = RocksStateStorage.create(directory, SETTINGS);
    store = storage.openStore(1);
  }

  @AfterEach
  void closeStorage() {
    storage.close();
  }

  /** Snapshots freeze buffers faster than they are ingested, so reads cross several layers. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesSortedMapUnderRandomOperations(long seed) {
    Random random = new Random(seed);
    SimulatedKeyValueStore model = new SimulatedKeyValueStore();
    List<SnapshotPair> snapshots = new ArrayList<>();
    for (int step = 0; step < 1500; step++) {
      List<MutationBatch> batches = List.of(createRandomBatch(random));
      store.write(batches);
      model.write(batches);
      if (random.nextInt(20) == 0) {
        snapshots.add(new SnapshotPair(store.createSnapshot(), model.createSnapshot()));
      }
      if (snapshots.size() > 3) {
        snapshots.removeFirst().actual().close();
      }
      if (random.nextInt(100) == 0) {
        store.flush();
      }
      compareReads(store, model, random);
      snapshots.forEach(pair -> compareReads(pair.actual(), pair.expected(), random));
    }
    reopenStorage();
    assertThat(store.scan(List.of(ALL_KEYS), Integer.MAX_VALUE, Integer.MAX_VALUE).getFirst())
        .isNotEmpty()
        .isEqualTo(model.getRecords());
  }

  /** So many ranges share a {@link TableProbe}. */
  @Test
  void scanOfManyRangesMatchesSortedMap() {
    Random random = new Random(1);
    SimulatedKeyValueStore model = new SimulatedKeyValueStore();
    for (int step = 0; step < 300; step++) {
      List<MutationBatch> batches = List.of(createRandomBatch(random));
      store.write(batches);
      model.write(batches);
      if (step % 25 == 0) {
        store.flush();
      }
      List<ByteString> keys = new ArrayList<>();
      Stream.generate(() -> createRandomKey(random)).limit(128).forEach(keys::add);
      if (step % 4 > 0) {
        keys.sort(ByteString.unsignedLexicographicalComparator());
      }
      List<KeyRange> ranges = new ArrayList<>();
      for (int index = 0; index < keys.size(); index += 2) {
        ranges.add(new KeyRange(keys.get(index), keys.get(index + 1)));
      }
      assertThat(store.scan(ranges, 3, 1_000)).isEqualTo(model.scan(ranges, 3, 1_000));
    }
  }

  @Test
  void scanOfManyRangesFindsARecordBehindManyTombstones() {
    MutationBatch.Builder puts = MutationBatch.newBuilder();
    MutationBatch.Builder deletions = MutationBatch.newBuilder();
    for (int index = 0; index < 500; index++) {
      puts.addMutations(createPut(ByteString.copyFromUtf8("b" + index), FIRST_KEY));
      deletions.addMutations(createDeletion(ByteString.copyFromUtf8("b" + index)));
    }
    for (MutationBatch.Builder batch :
        List.of(puts.addMutations(createPut(LAST_KEY, FIRST_KEY)), deletions)) {
      store.write(List.of(batch.build()));
      store.flush();
    }

    assertThat(store.scan(Collections.nCopies(64, ALL_KEYS), 3, 1_000))
        .containsOnly(List.of(new KeyValue(LAST_KEY, FIRST_KEY)));
  }

  @Test
  void readsSeeWholeWritesDuringFlushes() {
    writeVersion(0, 1);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> {
          for (int version = 1; version <= 300; version++) {
            writeVersion(version, 200_000);
          }
        });
    do {
      List<ByteString> values = store.getAll(List.of(FIRST_KEY, LAST_KEY));
      assertThat(values.getFirst()).isEqualTo(values.getLast());
      List<KeyValue> records = store.scan(List.of(ALL_KEYS), 1000, Integer.MAX_VALUE).getFirst();
      assertThat(records.getFirst().value()).isEqualTo(records.getLast().value());
    } while (!writer.isDone());
    writer.join();
    assertThat(store.getFlushed(FIRST_KEY)).as("the memory budget forces flushes").isNotNull();
  }

  @Test
  void getFlushedIgnoresBufferedWrites() {
    writeVersion(1, 1);
    assertThat(store.getFlushed(FIRST_KEY)).isNull();
    store.flush();
    writeVersion(2, 1);
    assertThat(store.getFlushed(FIRST_KEY)).isEqualTo(ByteString.copyFromUtf8("1"));
  }

  @Test
  void linkLeftByInterruptedIngestionDoesNotDamageTable() throws IOException {
    writeVersion(1, 1);
    store.flush();
    try (Stream<Path> files = Files.list(directory)) {
      Path table = files.filter(file -> file.toString().endsWith(".sst")).findFirst().orElseThrow();
      Files.createLink(directory.resolve("flush.tmp"), table);
    }
    store.write(
        List.of(MutationBatch.newBuilder().addMutations(createDeletion(FIRST_KEY)).build()));
    reopenStorage();
    assertThat(store.getAll(List.of(FIRST_KEY, LAST_KEY)))
        .containsExactly(null, ByteString.copyFromUtf8("1"));
  }

  @Test
  void failedFlushRejectsWritesAndIsNeverSkipped() throws IOException {
    Path blockingDirectory =
        Files.createDirectories(directory.resolve("flush.tmp/blocking-directory"));
    writeVersion(1, 1);
    assertThatThrownBy(store::flush).hasMessageContaining("has failed");
    Files.delete(blockingDirectory);
    assertThatThrownBy(() -> writeVersion(2, 1)).hasMessageContaining("has failed");
    assertThatThrownBy(store::flush).hasMessageContaining("has failed");
    assertThat(store.get(FIRST_KEY)).isEqualTo(ByteString.copyFromUtf8("1"));
    reopenStorage();
    assertThat(store.get(FIRST_KEY)).isNull();
  }

  private void reopenStorage() {
    storage.close();
    storage = RocksStateStorage.open(directory, SETTINGS);
    store = storage.openStore(1);
  }

  private void writeVersion(int version, int paddingBytes) {
    ByteString value = ByteString.copyFromUtf8(Integer.toString(version));
    ByteString paddingKey = ByteString.copyFromUtf8("m" + version % 20);
    store.write(
        List.of(
            MutationBatch.newBuilder()
                .addMutations(createPut(FIRST_KEY, value))
                .addMutations(createPut(paddingKey, ByteString.copyFrom(new byte[paddingBytes])))
                .addMutations(createPut(LAST_KEY, value))
                .build()));
  }

  private static void compareReads(KeyValueReader actual, KeyValueReader expected, Random random) {
    List<ByteString> keys = List.of(createRandomKey(random), createRandomKey(random));
    assertThat(actual.getAll(keys)).isEqualTo(expected.getAll(keys));
    assertThat(actual.get(keys.getFirst())).isEqualTo(expected.get(keys.getFirst()));
    List<KeyRange> ranges = List.of(new KeyRange(keys.getFirst(), keys.getLast()));
    int maxCount = random.nextBoolean() ? random.nextInt(1, 8) : Integer.MAX_VALUE;
    int maxBytes = random.nextBoolean() ? random.nextInt(1, 300) : Integer.MAX_VALUE;
    assertThat(actual.scan(ranges, maxCount, maxBytes))
        .isEqualTo(expected.scan(ranges, maxCount, maxBytes));
  }

  private static MutationBatch createRandomBatch(Random random) {
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    for (int count = random.nextInt(16); count > 0; count--) {
      ByteString key = createRandomKey(random);
      int choice = random.nextInt(200);
      if (choice < 2) {
        batch.addMutations(createDeletion(key).setRangeEnd(createRandomKey(random)));
      } else if (choice < 60) {
        batch.addMutations(createDeletion(key));
      } else {
        byte[] value = new byte[random.nextInt(choice < 62 ? 3 * PagePool.PAGE_BYTES : 40)];
        random.nextBytes(value);
        batch.addMutations(createPut(key, ByteString.copyFrom(value)));
      }
    }
    return batch.build();
  }

  private static ByteString createRandomKey(Random random) {
    byte[] key = new byte[random.nextInt(6)];
    for (int index = 0; index < key.length; index++) {
      key[index] = KEY_ALPHABET[random.nextInt(KEY_ALPHABET.length)];
    }
    return ByteString.copyFrom(key);
  }

  private static Mutation.Builder createDeletion(ByteString key) {
    return Mutation.newBuilder().setKey(key);
  }

  private static Mutation.Builder createPut(ByteString key, ByteString value) {
    return Mutation.newBuilder().setKey(key).setValue(value);
  }
}
