package io.tierflow.storage.state;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;

import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.StoreImport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksStateStorageTest {
  private static final StateSettings SETTINGS = new StateSettings(16 << 20, 1, 0);
  private static final KeyRange ALL_KEYS = createRange("a", "z");

  @TempDir Path directory;
  private RocksStateStorage storage;

  @BeforeEach
  void createStorage() {
    storage = RocksStateStorage.create(directory, SETTINGS);
  }

  @AfterEach
  void closeStorage() {
    storage.close();
  }

  @Test
  void appliesMutationsInOrderAndSeparatesGroups() {
    KeyValueStore store = storage.openStore(1);
    putKeys(store, "a", "b", "c", "d", "e");
    writeMutations(
        store,
        createMutation("a"),
        createMutation("c").setRangeEnd(copyFromUtf8("e")),
        createMutation("z").setRangeEnd(copyFromUtf8("a")),
        createMutation("d").setValue(copyFromUtf8("")));
    assertThat(listKeys(store)).containsExactly("b", "d", "e");
    assertThat(store.getAll(List.of(copyFromUtf8("a"), copyFromUtf8("b"), copyFromUtf8("d"))))
        .containsExactly(null, copyFromUtf8("b"), copyFromUtf8(""));
    assertThat(store.estimateSizeBytes()).isPositive();
    assertThat(listKeys(storage.openStore(2))).isEmpty();
  }

  @Test
  void writesAndEachPartOfAFlushCountAsProgress() {
    KeyValueStore store = storage.openStore(1);
    putKeys(store, IntStream.range(0, 1_000).mapToObj(index -> "a" + index).toArray(String[]::new));
    long writtenCount = storage.getProgressCount();
    assertThat(writtenCount).isPositive();

    store.flush();
    assertThat(storage.getProgressCount()).isGreaterThan(writtenCount + 10);
  }

  @Test
  void deletedStoresLeaveNoHandle() {
    KeyValueStore kept = storage.openStore(1);
    IntStream.range(2, 6).forEach(storage::openStore);
    IntStream.of(3, 2, 5, 4).forEach(storage::deleteStores);

    putKeys(kept, "a");
    assertThat(listKeys(kept)).containsExactly("a");
    // Those of the remaining store and of the default column family.
    assertThat(storage).extracting("database.db.ownedColumnFamilyHandles", LIST).hasSize(2);
  }

  @Test
  void limitsEachScannedRange() {
    KeyValueStore store = storage.openStore(1);
    putKeys(store, "a", "b", "c", "d", "e");
    List<KeyRange> ranges = List.of(ALL_KEYS, createRange("d", "e"), createRange("e", "b"));
    assertThat(store.scan(ranges, 3, 100)).extracting(List::size).containsExactly(3, 1, 0);
    assertThat(store.scan(ranges, 10, 3)).extracting(List::size).containsExactly(2, 1, 0);
  }

  @Test
  void snapshotIgnoresLaterWrites() {
    KeyValueStore store = storage.openStore(1);
    putKeys(store, "a");
    try (KeyValueStore.Snapshot snapshot = store.createSnapshot()) {
      putKeys(store, "b");
      store.flush();
      assertThat(listKeys(snapshot)).containsExactly("a");
      assertThat(snapshot.get(copyFromUtf8("b"))).isNull();
    }
  }

  @Test
  void crashKeepsFlushedAndPromotedDataAndDiscardsStaging(@TempDir Path crashImage)
      throws IOException {
    for (int groupId : List.of(1, 2, 3)) {
      putKeys(storage.openStore(groupId), "current");
      storage.openStore(groupId).flush();
      stageKeys(storage, groupId, "staged");
    }
    stageKeys(storage, 2, "promoted").promoteStore();
    storage.deleteStores(3);
    putKeys(storage.openStore(1), "unflushed");

    copyOpenDatabase(crashImage);
    try (RocksStateStorage recovered = RocksStateStorage.open(crashImage, SETTINGS)) {
      assertThat(listKeys(recovered.openStore(1))).containsExactly("current");
      assertThat(listKeys(recovered.openStore(2))).containsExactly("promoted");
      assertThat(listKeys(recovered.openStore(3))).isEmpty();
      assertThatThrownBy(() -> recovered.createImport(1).promoteStore())
          .hasMessageContaining("no staging store");
      assertThat(listKeys(recovered.createImport(1).completeImport())).isEmpty();
    }
  }

  private static StoreImport stageKeys(RocksStateStorage target, int groupId, String... keys)
      throws IOException {
    int sourceGroupId = 99;
    putKeys(target.openStore(sourceGroupId), keys);
    StoreImport staged = StoreFixture.stageCopy(target.openStore(sourceGroupId), target, groupId);
    target.deleteStores(sourceGroupId);
    return staged;
  }

  @Test
  void replacedStoreAppearsEmptyAndClosedStoreThrows() throws IOException {
    KeyValueStore replaced = storage.openStore(1);
    putKeys(replaced, "a");
    KeyValueStore.Snapshot replacedSnapshot = replaced.createSnapshot();
    KeyValueStore current = stageKeys(storage, 1, "b").promoteStore();
    putKeys(replaced, "c");
    assertThat(listKeys(replaced)).isEmpty();
    assertThat(listKeys(replacedSnapshot)).isEmpty();

    KeyValueStore.Snapshot snapshot = current.createSnapshot();
    putKeys(current, "d");
    storage.close();
    assertThatThrownBy(() -> listKeys(snapshot)).hasMessageContaining("closed");
    assertThatThrownBy(current::flush).hasMessageContaining("closed");
    snapshot.close();
    replacedSnapshot.close();

    storage = RocksStateStorage.open(directory, SETTINGS);
    assertThat(listKeys(storage.openStore(1))).containsExactly("b", "d");
  }

  @Test
  void survivesConcurrentUseAndDeletion() throws IOException {
    AtomicBoolean running = new AtomicBoolean(true);
    try (ExecutorService pool = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Void>> users =
          Stream.generate(() ->
                  CompletableFuture.runAsync(
                      () -> {
                        while (running.get()) {
                          KeyValueStore store = storage.openStore(1);
                          putKeys(store, "a", "b");
                          KeyValueStore.Snapshot snapshot = store.createSnapshot();
                          CompletableFuture<Void> closing =
                              CompletableFuture.runAsync(snapshot::close, pool);
                          assertThat(listKeys(snapshot)).isIn(List.of(), List.of("a", "b"));
                          closing.join();
                        }
                      },
                      pool))
              .limit(3)
              .toList();
      for (int i = 0; i < 50; i++) {
        try (StoreImport storeImport = storage.createImport(1)) {
          storeImport.completeImport();
          storeImport.promoteStore();
        }
        storage.deleteStores(1);
      }
      running.set(false);
      users.forEach(CompletableFuture::join);
    }
  }

  @Test
  void concurrentCreationsAndDeletionsShareTheirRewritesOfTheOptions() throws IOException {
    try (ExecutorService pool = Executors.newFixedThreadPool(64)) {
      IntStream.range(0, 256)
          .forEach(
              groupId -> pool.execute(() -> putKeys(storage.openStore(groupId), "k" + groupId)));
    }
    // Each rewrite takes two file numbers, and nothing else has taken any.
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .filteredOn(name -> name.startsWith("OPTIONS-"))
          .isNotEmpty()
          .allMatch(name -> Integer.parseInt(name.substring("OPTIONS-".length())) < 256);
    }
    try (ExecutorService pool = Executors.newFixedThreadPool(64)) {
      IntStream.range(2, 256).forEach(groupId -> pool.execute(() -> storage.deleteStores(groupId)));
    }
    storage.close();
    storage = RocksStateStorage.open(directory, SETTINGS);
    assertThat(listKeys(storage.openStore(1))).containsExactly("k1");
    assertThat(listKeys(storage.openStore(2))).isEmpty();
  }

  /** Copies what a killed process would leave. RocksDB deletes obsolete files concurrently. */
  private void copyOpenDatabase(Path target) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        try {
          Files.write(target.resolve(file.getFileName()), Files.readAllBytes(file));
        } catch (NoSuchFileException e) {
          assertThat(file).doesNotExist();
        }
      }
    }
  }

  private static KeyRange createRange(String start, String end) {
    return new KeyRange(copyFromUtf8(start), copyFromUtf8(end));
  }

  private static Mutation.Builder createMutation(String key) {
    return Mutation.newBuilder().setKey(copyFromUtf8(key));
  }

  private static void putKeys(KeyValueStore store, String... keys) {
    writeMutations(
        store,
        Stream.of(keys)
            .map(key -> createMutation(key).setValue(copyFromUtf8(key)))
            .toArray(Mutation.Builder[]::new));
  }

  private static void writeMutations(KeyValueStore store, Mutation.Builder... mutations) {
    store.write(
        Stream.of(mutations)
            .map(mutation -> MutationBatch.newBuilder().addMutations(mutation).build())
            .toList());
  }

  private static List<String> listKeys(KeyValueReader reader) {
    return reader.scan(List.of(ALL_KEYS), 100, 1 << 20).getFirst().stream()
        .map(record -> record.key().toStringUtf8())
        .toList();
  }
}
