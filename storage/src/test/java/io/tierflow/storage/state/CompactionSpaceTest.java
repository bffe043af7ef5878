package io.tierflow.storage.state;

import static io.tierflow.storage.state.StoreFixture.createKey;
import static io.tierflow.storage.state.StoreFixture.createValue;
import static io.tierflow.storage.state.StoreFixture.deleteRecords;
import static io.tierflow.storage.state.StoreFixture.deleteSlots;
import static io.tierflow.storage.state.StoreFixture.getFiles;
import static io.tierflow.storage.state.StoreFixture.getTables;
import static io.tierflow.storage.state.StoreFixture.measureTableBytes;
import static io.tierflow.storage.state.StoreFixture.putRecords;
import static io.tierflow.storage.state.StoreFixture.waitUntil;
import static io.tierflow.storage.state.StoreFixture.writeMutations;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.runtime.DiskSpace;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.storage.state.compaction.Compaction;
import io.tierflow.storage.state.compaction.SortedRun;
import io.tierflow.storage.state.compaction.TableFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compactions on a volume whose free space is a capacity less the size of the tables. */
@Tag("slow")
class CompactionSpaceTest {
  private static final long MIB = 1 << 20;

  /** The write buffers get 3/8 of the memory, and determine the sizes of the runs. */
  private static final StateSettings SETTINGS = new StateSettings((16 * MIB) / 3 * 4, 2, 8 * MIB);

  private static final int RECORD_COUNT = 20_000;
  private static final int VALUE_BYTES = 1000;

  @TempDir Path directory;
  private final AtomicLong capacityBytes = new AtomicLong(1024 * MIB);
  private RocksStateStorage storage;
  private KeyValueStore store;

  @BeforeEach
  void createStorage() {
    RocksStateStorage.create(directory, SETTINGS).close();
    openStorage();
  }

  @AfterEach
  void closeStorage() {
    storage.close();
  }

  @Test
  void deletionsFreeSpaceWithoutAFlushOrFurtherWrites() {
    fillStore();
    deleteRecords(store, range(10, RECORD_COUNT));
    waitUntil("the space is free", () -> measureTableBytes(directory) < MIB);
    assertThat(store.get(createKey(9))).isEqualTo(createValue(9, 0, VALUE_BYTES));
    assertThat(store.get(createKey(10))).isNull();
  }

  @Test
  void nearlyFullDiskReclaimsSparseDeletionsWithoutASecondCopy() {
    fillStore();
    putRecords(store, range(-4, 0), 0, 1 << 20);
    store.flush();
    deleteRecords(store, range(-4, 0));
    assertReclaimsWithin(4 * MIB, 20 * MIB);
    for (int id = -4; id < RECORD_COUNT; id++) {
      assertThat(store.get(createKey(id)))
          .isEqualTo(id < 0 ? null : createValue(id, 0, VALUE_BYTES));
    }
  }

  @Test
  void nearlyFullDiskReclaimsOverwrittenRecordsAndDeletedSlotsAfterARestart() {
    fillStore();
    putRecords(store, range(0, RECORD_COUNT / 4), 1, VALUE_BYTES);
    deleteSlots(store, 4096, 12_288);
    storage.close();
    openStorage();
    assertReclaimsWithin(5 * MIB, 11 * MIB);
    for (int id = 0; id < RECORD_COUNT; id++) {
      int slot = StorageKeys.getSlotOrNamespace(createKey(id));
      assertThat(store.get(createKey(id)))
          .isEqualTo(
              slot >= 4096 && slot < 12_288
                  ? null
                  : createValue(id, id < RECORD_COUNT / 4 ? 1 : 0, VALUE_BYTES));
    }
  }

  @Test
  void nearlyFullDiskAppliesNewDeletionsBeforeItRewritesTheOldestRun() {
    fillStore();
    List<TableFile> oldestFiles = getTables(store).getLayout().runs().getLast().files();
    capacityBytes.set(0);
    putRecords(store, range(RECORD_COUNT, RECORD_COUNT + 7000), 0, VALUE_BYTES);
    store.flush();
    deleteRecords(store, range(RECORD_COUNT, RECORD_COUNT + 7000));
    store.flush();
    long initialBytes = measureTableBytes(directory);
    capacityBytes.set(initialBytes + 6 * MIB);
    waitUntil("space is free", () -> measureTableBytes(directory) < initialBytes - MIB);
    assertThat(getFiles(store)).contains(oldestFiles.get(oldestFiles.size() / 2));
  }

  @Test
  void nearlyFullDiskMovesAllOfLevelZeroBeforeItRewritesTheOldestRun() {
    fillStore();
    List<TableFile> oldestFiles = getTables(store).getLayout().runs().getLast().files();
    capacityBytes.set(0);
    putRecords(store, range(RECORD_COUNT, 2 * RECORD_COUNT), 0, VALUE_BYTES);
    store.flush();
    deleteRecords(store, range(RECORD_COUNT, 2 * RECORD_COUNT));
    store.flush();
    long initialBytes = measureTableBytes(directory);
    capacityBytes.set(initialBytes + 8 * MIB);
    waitUntil("space is free", () -> measureTableBytes(directory) < initialBytes - 8 * MIB);
    assertThat(getFiles(store)).contains(oldestFiles.get(oldestFiles.size() / 2));
  }

  /** A slot move clears its range in the target before it writes there. */
  @Test
  void nearlyFullDiskReclaimsDeletionsInImportedSlots() {
    writeUncompactedRuns(() -> deleteRecords(store, range(0, 1)), RECORD_COUNT / 2);
    assertReclaimsWithin(6 * MIB, 12 * MIB);
    assertRecordsBelow(RECORD_COUNT / 2);
  }

  /** The range deletion joins all files of its run, so no step can take a part of that run. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void nearlyFullDiskRewritesAnIndivisibleStoreWhoseLiveRecordsFit(int keptCount) {
    writeUncompactedRuns(() -> putRecords(store, range(-1, 0), 0, VALUE_BYTES), keptCount);
    assertReclaimsWithin(6 * MIB, 2 * MIB);
    assertRecordsBelow(keptCount);
  }

  /** The blocks of each run repeat one value, and those of their merge do not. */
  @Test
  void mergeThatOutgrowsItsInputsKeepsToTheFreeSpaceAndIsRepeatedInParts() {
    int runCount = 8;
    storage.raiseVersion(5);
    capacityBytes.set(0);
    for (int run = 0; run < runCount; run++) {
      ByteString value = createValue(run, 0, 500);
      writeMutations(
          store,
          IntStream.iterate(run, id -> id < RECORD_COUNT, id -> id + runCount),
          id -> Mutation.newBuilder().setKey(createKey(id)).setValue(value));
      store.flush();
    }
    long initialBytes = measureTableBytes(directory);
    assertThat(initialBytes).isLessThan(2 * MIB);
    // The single merge of all runs writes 10 MiB.
    capacityBytes.set(initialBytes + 8 * MIB);

    waitUntil(
        "some runs are merged",
        () -> {
          assertThat(measureTableBytes(directory)).isLessThan(capacityBytes.get());
          return countRuns() < runCount;
        });
  }

  @Test
  void overwritesWaitForTheCompactionsOfANearlyFullDisk() {
    storage.close();
    // The live records have 20 MiB.
    capacityBytes.set(68 * MIB);
    openStorage(new StateSettings(256 * MIB, 2, 64 * MIB));
    putRecords(store, range(0, RECORD_COUNT), 0, VALUE_BYTES);
    store.flush();

    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> {
          range(1, 6)
              .forEach(version -> putRecords(store, range(0, RECORD_COUNT), version, VALUE_BYTES));
          store.flush();
        });

    waitUntil(
        "the records are overwritten",
        () -> {
          assertThat(measureTableBytes(directory)).isLessThan(capacityBytes.get());
          return writer.isDone();
        });
    writer.join();
    assertThat(store.get(createKey(0))).isEqualTo(createValue(0, 5, VALUE_BYTES));
  }

  @Test
  void flushedFilesOfASmallDiskAreSmall() {
    storage.close();
    openStorage(new StateSettings(256 * MIB, 2, 8 * MIB));
    putRecords(store, range(0, RECORD_COUNT), 0, VALUE_BYTES);
    store.flush();
    assertThat(getFiles(store)).isNotEmpty().allMatch(file -> file.sizeBytes() <= 4 * MIB);
  }

  /** Flushes the oldest run, clears all slots, fills them, and keeps {@code keptCount} records. */
  private void writeUncompactedRuns(Runnable writeOldestRun, int keptCount) {
    capacityBytes.set(0);
    writeOldestRun.run();
    store.flush();
    deleteSlots(store, 0, 16_384);
    putRecords(store, range(0, RECORD_COUNT), 0, VALUE_BYTES);
    store.flush();
    deleteRecords(store, range(keptCount, RECORD_COUNT));
    store.flush();
  }

  private void assertRecordsBelow(int endId) {
    for (int id = -1; id < RECORD_COUNT; id++) {
      assertThat(store.get(createKey(id)))
          .isEqualTo(id >= 0 && id < endId ? createValue(id, 0, VALUE_BYTES) : null);
    }
  }

  /** The free space is 40% of the store, and the newer runs are 20% of it. */
  @Test
  void diskWithModerateFreeSpaceCompactsNoSoonerThanAnEmptyOne() {
    fillStore();
    putRecords(store, range(0, RECORD_COUNT / 4), 1, VALUE_BYTES);
    store.flush();
    List<TableFile> files = getFiles(store);
    storage.close();
    capacityBytes.set(measureTableBytes(directory) + 19 * MIB);
    // The first check of the garbage follows the opening at once.
    openStorage();
    assertThat(getFiles(store)).as("the entry counts survive a restart").isEqualTo(files);
    assertThat(CompletableFuture.runAsync(() -> waitForNewFile(files)))
        .failsWithin(Duration.ofSeconds(1))
        .withThrowableOfType(TimeoutException.class);
    capacityBytes.addAndGet(-9 * MIB);
    waitForNewFile(files);
  }

  private void waitForNewFile(List<TableFile> files) {
    waitUntil("a compaction ends", () -> !files.containsAll(getFiles(store)));
  }

  @Test
  void flushesStillWaitForCompactionAfterOneHasFailed() throws IOException {
    capacityBytes.set(0);
    flushRecords(12);
    // A directory with the name of an output file makes its creation fail.
    List<Path> obstacles = new ArrayList<>();
    for (int number = 1; number < 300; number++) {
      Path path = directory.resolve("%06d.sst".formatted(number));
      if (!Files.exists(path)) {
        obstacles.add(Files.createDirectory(path));
      }
    }
    capacityBytes.set(1024 * MIB);
    waitUntil("a compaction fails", () -> readInfoLog().contains("Compaction error"));
    for (Path obstacle : obstacles) {
      Files.deleteIfExists(obstacle);
    }
    waitUntil("the retry succeeds", () -> countRuns() < 8);

    capacityBytes.set(0);
    CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> flushRecords(60));
    waitUntil("48 runs exist", () -> countRuns() >= 48);
    assertThat(writer.copy()).failsWithin(Duration.ofMillis(500));
    assertThat(countRuns()).isEqualTo(48);
    capacityBytes.set(1024 * MIB);
    writer.join();
    assertThat(store.get(createKey(0))).isEqualTo(createValue(0, 59, VALUE_BYTES));
  }

  @Test
  void replayAfterARestartDoesNotWaitForACompactionBacklog() {
    capacityBytes.set(0);
    flushRecords(48);
    storage.close();
    openStorage();

    assertThat(CompletableFuture.runAsync(() -> flushRecords(8)))
        .succeedsWithin(Duration.ofSeconds(60));
    assertThat(countRuns()).isEqualTo(56);
  }

  /** A garbage collection waits for every thread that runs Java code. */
  @ParameterizedTest
  @ValueSource(ints = {10, 30})
  void storeIsCompactedAtNormalPriority(int runCount) throws IOException {
    capacityBytes.set(0);
    flushRecords(runCount);

    capacityBytes.set(1024 * MIB);
    waitUntil("the runs are merged", () -> countRuns() < 8);

    List<String> niceValues = new ArrayList<>();
    try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
      for (Path task : tasks.toList()) {
        try {
          if (Files.readString(task.resolve("comm")).startsWith("state-compact")) {
            niceValues.add(readNiceValue(task));
          }
        } catch (IOException e) {
          // Another thread has ended.
        }
      }
    }
    assertThat(niceValues).isNotEmpty().containsOnly(readNiceValue(Path.of("/proc/thread-self")));
  }

  private static String readNiceValue(Path task) throws IOException {
    String status = Files.readString(task.resolve("stat"));
    return status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16];
  }

  @Test
  void compactionIsAbortedWhenAnotherProgramFillsTheDisk() {
    fillStore();
    long initialBytes = measureTableBytes(directory);
    deleteRecords(store, range(0, RECORD_COUNT / 2));
    waitUntil("a compaction writes", () -> measureTableBytes(directory) > initialBytes + MIB);
    capacityBytes.set(0);
    waitUntil("its output is deleted", () -> measureTableBytes(directory) < initialBytes + MIB);
    assertThat(measureTableBytes(directory)).isGreaterThan(initialBytes);
    capacityBytes.set(1024 * MIB);
    waitUntil("the space is free", () -> measureTableBytes(directory) < initialBytes * 2 / 3);
  }

  /** The log takes half of the spare space, and so lost it to each large compaction. */
  @Test
  void compactionLeavesTheSpareSpaceOfTheLogUnchanged() {
    fillStore();
    deleteRecords(store, range(0, RECORD_COUNT / 2));
    store.flush();
    storage.close();
    long initialBytes = measureTableBytes(directory);
    capacityBytes.set(initialBytes + SETTINGS.minFreeDiskBytes() + 50 * MIB);
    openStorage();

    waitUntil(
        "the space is free",
        () -> {
          // One measurement can span the end of the compaction.
          DiskSpace space = storage.getDiskSpace();
          assertThat(Math.max(space.getSpareBytes(), space.getSpareBytes()))
              .isGreaterThan(47 * MIB);
          return measureTableBytes(directory) < initialBytes * 2 / 3;
        });
  }

  /** No store reaches the eight runs at which it would be merged by itself. */
  @Test
  void overwrittenRecordsOfAllStoresStayBelowTwoFifthsOfTheLiveOnes() {
    List<KeyValueStore> stores = range(1, 5).mapToObj(storage::openStore).toList();
    long liveBytes = 0;
    for (int version = 0; version < 7; version++) {
      for (KeyValueStore target : stores) {
        putRecords(target, range(0, version == 0 ? 3500 : 400), version, VALUE_BYTES);
        target.flush();
      }
      liveBytes = version == 0 ? measureTableBytes(directory) : liveBytes;
      long maxBytes = liveBytes * 7 / 5;
      waitUntil("the garbage is bounded", () -> measureTableBytes(directory) < maxBytes);
    }
  }

  private void flushRecords(int count) {
    for (int version = 0; version < count; version++) {
      putRecords(store, range(0, 1), version, VALUE_BYTES);
      store.flush();
    }
  }

  private int countRuns() {
    return getTables(store).getLayout().runs().size();
  }

  private String readInfoLog() {
    try {
      return Files.readString(directory.resolve("LOG"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Leaves one large run, which a compaction cannot copy within a few MiB. */
  private void fillStore() {
    long initialCapacityBytes = capacityBytes.getAndSet(0);
    putRecords(store, range(0, RECORD_COUNT), 0, VALUE_BYTES);
    store.flush();
    Compaction merge = new Compaction(getFiles(store), SortedRun.LAST_LEVEL, MIB, 0);
    assertThat(getTables(store).compactFiles(merge)).isTrue();
    // A restart forgets the compaction that the full disk has planned.
    storage.close();
    capacityBytes.set(initialCapacityBytes);
    openStorage();
  }

  /** {@code temporaryBytes} is what compactions may use beside the minimum of free space. */
  private void assertReclaimsWithin(long temporaryBytes, long expectedMaxBytes) {
    long initialBytes = measureTableBytes(directory);
    assertThat(initialBytes).isGreaterThan(expectedMaxBytes + 2 * MIB);
    capacityBytes.set(initialBytes + temporaryBytes + SETTINGS.minFreeDiskBytes() / 4);
    waitUntil(
        "the space is free",
        () -> {
          long sizeBytes = measureTableBytes(directory);
          assertThat(sizeBytes).isLessThanOrEqualTo(initialBytes + temporaryBytes);
          return sizeBytes <= expectedMaxBytes;
        });
  }

  private void openStorage() {
    openStorage(SETTINGS);
  }

  private void openStorage(StateSettings settings) {
    storage =
        new RocksStateStorage(
            DatabaseOpener.openDatabase(directory, new RocksOptions(settings, true)),
            new Volume(() -> capacityBytes.get() - measureTableBytes(directory), 0));
    store = storage.openStore(1);
  }
}
