package io.tierflow.storage.state;

import static io.tierflow.storage.state.StoreFixture.createKey;
import static io.tierflow.storage.state.StoreFixture.createRandomBatch;
import static io.tierflow.storage.state.StoreFixture.createRandomKey;
import static io.tierflow.storage.state.StoreFixture.createValue;
import static io.tierflow.storage.state.StoreFixture.getFiles;
import static io.tierflow.storage.state.StoreFixture.getTables;
import static io.tierflow.storage.state.StoreFixture.putRecords;
import static io.tierflow.storage.state.StoreFixture.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.KeyValueStore.Snapshot;
import io.tierflow.runtime.ReadResult;
import io.tierflow.runtime.StoreDamage;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.storage.disk.PageCache;
import io.tierflow.storage.state.compaction.Compaction;
import io.tierflow.storage.state.compaction.SortedRun;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The table files that this module writes and reads itself, against those of RocksDB. */
class DirectTablesTest {
  private static final StateSettings SETTINGS = new StateSettings(16 << 20, 1, 0);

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

  /** Open snapshots make compactions keep several versions of a key, and the deleted ranges. */
  @ParameterizedTest
  @CsvSource({"1, 4", "2, 4", "3, 4", "4, 5", "5, 5"})
  void bothReadersMatchASortedMapThroughFlushesAndCompactions(long seed, int featureLevel) {
    storage.raiseVersion(featureLevel);
    Random random = new Random(seed);
    List<ByteString> keys = Stream.generate(() -> createRandomKey(random)).limit(1500).toList();
    SimulatedKeyValueStore model = new SimulatedKeyValueStore();
    List<Snapshot> snapshots = new ArrayList<>();
    int undecidedCount = 0;
    for (int round = 0; round < 40; round++) {
      List<MutationBatch> batches = List.of(createRandomBatch(random, keys));
      model.write(batches);
      store.write(batches);
      store.flush();
      snapshots.add(store.createSnapshot());
      if (snapshots.size() > 5) {
        snapshots.removeFirst().close();
      }
      waitUntil("the runs are merged", () -> getTables(store).getLayout().runs().size() < 9);
      assertThat(store.getAll(keys)).isEqualTo(model.getAll(keys));
      for (ByteString key : keys) {
        ReadResult result = getTables(store).findDirectly(key.toByteArray(), true);
        undecidedCount += result == null ? 1 : 0;
        assertThat(result).isIn(null, new ReadResult(model.get(key)));
      }
    }
    assertThat(undecidedCount).isLessThan(keys.size() * 40 / 100);
    storage.listVerificationTasks().forEach(task -> task.work().run());
    assertThat(storage.listDamages()).isEmpty();
  }

  /** A wrong hash makes the filter of one implementation hide the key from the other. */
  @ParameterizedTest
  @ValueSource(ints = {240, 300})
  void filtersAgreeOnKeysOfEveryLength(int maxKeyBytes) {
    List<ByteString> keys =
        range(0, maxKeyBytes + 1).mapToObj(size -> createValue(size, 0, size)).toList();
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    keys.forEach(key -> batch.addMutationsBuilder().setKey(key).setValue(key));
    store.write(List.of(batch.build()));
    store.flush();
    assertThat(store.getAll(keys)).isEqualTo(keys);

    // RocksDB itself merges a file that is newer than a snapshot.
    try (var _ = store.createSnapshot()) {
      store.write(List.of(batch.build()));
      store.flush();
      compactAllFiles();
    }

    for (ByteString key : keys) {
      assertThat(getTables(store).findDirectly(key.toByteArray(), true))
          .isEqualTo(new ReadResult(key));
    }
  }

  @Test
  void onlyRecordsInThePageCacheAreReadWithoutBlocking() throws Exception {
    assumeTrue(List.of("ext4", "xfs", "btrfs").contains(Files.getFileStore(directory).type()));
    assumeTrue(hasCachestat());
    putRecords(store, range(0, 1000), 0, 1000);
    store.flush();
    ReadResult expected = new ReadResult(createValue(7, 0, 1000));
    assertThat(store.getIfCached(createKey(7))).as("after a flush").isEqualTo(expected);

    Path table = directory.resolve(getFiles(store).getFirst().name());
    new ProcessBuilder("dd", "if=" + table, "iflag=nocache", "count=0").start().waitFor();

    assertThat(store.getIfCached(createKey(7))).isNull();
    assertThat(store.getIfCached(createKey(2001))).isEqualTo(new ReadResult(null));
    assertThat(store.getIfCached(createKey(7))).as("the miss has started no read").isNull();
    assertThat(store.get(createKey(7))).isEqualTo(expected.value());
    assertThat(store.getIfCached(createKey(7))).isEqualTo(expected);
    assertThat(storage.getLoopReadCounts().hits().sum()).isEqualTo(3);
    assertThat(storage.getLoopReadCounts().misses().sum()).isEqualTo(2);
  }

  @Test
  void probeAgreesWithTheReadsOnEachFileSystem() throws IOException {
    Path memoryDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "tierflow-test");
    try {
      for (Path root :
          List.of(Files.createDirectory(directory.resolve("probe")), memoryDirectory)) {
        try (RocksStateStorage probed = RocksStateStorage.create(root, SETTINGS)) {
          KeyValueStore probedStore = probed.openStore(1);
          putRecords(probedStore, range(0, 10), 0, 10);
          probedStore.flush();

          assertThat(PageCache.supportsNonBlockingReads(root.resolve("CURRENT")))
              .as("%s", root)
              .isEqualTo(probedStore.getIfCached(createKey(7)) != null);
        }
      }
    } finally {
      try (Stream<Path> paths = Files.walk(memoryDirectory)) {
        paths.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
      }
    }
  }

  @Test
  void corruptBlockIsLeftToRocksDbWhichReportsIt() throws IOException {
    putRecords(store, range(0, 1000), 0, 1000);
    store.flush();
    List<StoreDamage> damages = new CopyOnWriteArrayList<>();
    store.setDamageListener(damages::add);
    Path table = directory.resolve(getFiles(store).getFirst().name());
    String value = createValue(7, 0, 1000).toString(ISO_8859_1);
    StoreFixture.flipBit(table, Files.readString(table, ISO_8859_1).indexOf(value));

    assertThat(store.getIfCached(createKey(7))).isNull();
    assertThat(store.get(createKey(7))).isNull();
    assertThat(damages).isNotEmpty().allMatch(StoreDamage::hasFailedRead);
  }

  @Test
  void readsNeverGoBackWhileTablesAreReplaced() {
    AtomicInteger writtenVersion = new AtomicInteger();
    putRecords(store, range(0, 50), 0, 0);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> {
          for (int version = 1; version <= 150; version++) {
            putRecords(store, range(0, 50), 0, version);
            writtenVersion.set(version);
            store.flush();
          }
        });
    for (int id = 0; !writer.isDone(); id = (id + 1) % 50) {
      int minimum = writtenVersion.get();
      ReadResult cached = store.getIfCached(createKey(id));
      ByteString value = cached == null ? store.get(createKey(id)) : cached.value();
      assertThat(value.size()).isGreaterThanOrEqualTo(minimum);
    }
    writer.join();
  }

  @Test
  void storeWhoseMetadataExceedsTheBudgetIsReadByRocksDb() {
    storage.close();
    RocksOptions options = new RocksOptions(SETTINGS, false);
    storage =
        new RocksStateStorage(
            DatabaseOpener.openDatabase(directory, options), Volume.ofDirectory(directory));
    store = storage.openStore(1);
    int recordCount = 0;
    for (; getTables(store).hasDirectTables(); recordCount += 200_000) {
      assertThat(options.metadataBudget.getUsedBytes()).isLessThan(SETTINGS.memoryBytes() / 8);
      putRecords(store, range(recordCount, recordCount + 200_000), 0, 1);
      store.flush();
    }

    assertThat(options.metadataBudget.getUsedBytes()).isZero();
    assertThat(store.get(createKey(7))).isEqualTo(createValue(7, 0, 1));
  }

  @Test
  void reopenedStoreGetsDirectTablesAndADeletedOneClosesThem() {
    putRecords(store, range(0, 2000), 0, 100);
    storage.close();
    storage = RocksStateStorage.open(directory, SETTINGS);
    store = storage.openStore(1);
    waitUntil("the direct tables are open", getTables(store)::hasDirectTables);

    storage.deleteStores(1);

    assertThat(getTables(store).hasDirectTables()).isFalse();
    assertThat(store.get(createKey(7))).isNull();
  }

  private static boolean hasCachestat() {
    String[] version = System.getProperty("os.version").split("\\D+", 3);
    return Integer.parseInt(version[0]) * 100 + Integer.parseInt(version[1]) >= 605;
  }

  private void compactAllFiles() {
    Compaction compaction = new Compaction(getFiles(store), SortedRun.LAST_LEVEL, 16 << 20, 0);
    assertThat(getTables(store).compactFiles(compaction)).isTrue();
    getTables(store).refreshLayout();
  }
}
