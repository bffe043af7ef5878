package io.tierflow.storage.state;

import static io.tierflow.storage.state.StoreFixture.createKey;
import static io.tierflow.storage.state.StoreFixture.createRandomBatch;
import static io.tierflow.storage.state.StoreFixture.createRandomKey;
import static io.tierflow.storage.state.StoreFixture.createValue;
import static io.tierflow.storage.state.StoreFixture.deleteRecords;
import static io.tierflow.storage.state.StoreFixture.getFiles;
import static io.tierflow.storage.state.StoreFixture.getTables;
import static io.tierflow.storage.state.StoreFixture.putRecords;
import static io.tierflow.storage.state.compaction.SortedRun.LAST_LEVEL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.KeyValueStore.Snapshot;
import io.tierflow.runtime.ReadResult;
import io.tierflow.runtime.StoreDamage;
import io.tierflow.runtime.StoreImport;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.storage.state.compaction.Compaction;
import io.tierflow.storage.state.compaction.CompactionPacer;
import io.tierflow.storage.state.compaction.SortedRun;
import io.tierflow.storage.state.compaction.TableFile;
import io.tierflow.storage.state.compaction.TableLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test chooses every compaction: the scheduler sees no free space, and so starts none. */
class CompactionJobTest {
  private static final StateSettings SETTINGS = new StateSettings(256 << 20, 1, 0);
  private static final List<KeyRange> ALL_KEYS =
      List.of(new KeyRange(ByteString.EMPTY, ByteString.copyFrom("\u00ff".repeat(20), ISO_8859_1)));

  @TempDir Path directory;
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

  /** Small files cut many deleted ranges. */
  @ParameterizedTest
  @CsvSource({"1, 4", "2, 4", "3, 4", "4, 5", "5, 5"})
  void mergedTablesMatchASortedMapAlsoAfterARestartAndATransfer(long seed, int featureLevel)
      throws IOException {
    Random random = new Random(seed);
    List<ByteString> keys = Stream.generate(() -> createRandomKey(random)).limit(1500).toList();
    SimulatedKeyValueStore model = new SimulatedKeyValueStore();
    for (int round = 0; round < 12; round++) {
      storage.raiseVersion(round < 3 ? 4 : featureLevel);
      for (int flush = random.nextInt(3); flush >= 0; flush--) {
        List<MutationBatch> batches = List.of(createRandomBatch(random, keys));
        model.write(batches);
        store.write(batches);
        store.flush();
      }
      List<TableFile> outputs = mergeNewestRuns(1 + random.nextInt(LAST_LEVEL));

      for (TableFile output : outputs) {
        assertThat(isWrittenByRocksDb(output)).isFalse();
      }
      assertSameRecords(store, model, keys);
      for (ByteString key : keys) {
        assertThat(getTables(store).findDirectly(key.toByteArray(), true))
            .isIn(null, new ReadResult(model.get(key)));
      }
    }
    storage.close();
    openStorage();
    storage.listVerificationTasks().forEach(task -> task.work().run());
    assertThat(storage.listDamages()).isEmpty();
    assertSameRecords(store, model, keys);
    try (StoreImport copy = StoreFixture.stageCopy(store, storage, 2)) {
      assertSameRecords(copy.promoteStore(), model, keys);
    }
  }

  @Test
  void onlyASnapshotThatIsOlderThanAnInputLeavesTheMergeToRocksDb() throws IOException {
    writeRun(0);
    try (Snapshot older = store.createSnapshot()) {
      writeRun(1);
      assertThat(isWrittenByRocksDb(mergeNewestRuns(LAST_LEVEL).getFirst())).isTrue();
      assertThat(older.get(createKey(7))).isEqualTo(createValue(7, 0, 100));
    }
    writeRun(2);
    try (Snapshot newer = store.createSnapshot()) {
      store.flush();
      assertThat(isWrittenByRocksDb(mergeNewestRuns(LAST_LEVEL).getFirst())).isFalse();
      writeRun(3);
      assertThat(newer.get(createKey(7))).isEqualTo(createValue(7, 2, 100));
    }
  }

  /** RocksDB writes the manifest within compactFiles, and syncs no directory on btrfs. */
  @Test
  void renamedAndImportedTablesAreSynced(@TempDir Path recordingDirectory) throws IOException {
    writeRun(0);
    writeRun(1);
    Path file = recordingDirectory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold().withStackTrace();
      recording.start();
      mergeNewestRuns(LAST_LEVEL);
      StoreFixture.stageCopy(store, storage, 2).close();
      recording.dump(file);
    }

    assertThat(
            RecordingFile.readAllEvents(file).stream()
                .filter(event -> directory.toString().equals(event.getString("path")))
                .flatMap(event -> event.getStackTrace().getFrames().stream())
                .map(frame -> frame.getMethod().getName()))
        .contains("onInstallation", "createStaging");
  }

  @Test
  void mergeThatLacksAnOverlappingFileIsDiscarded() {
    writeRun(0);
    deleteRecords(store, range(0, 10));
    store.flush();

    assertThat(compactFiles(getFiles(store).subList(0, 1), LAST_LEVEL)).isTrue();

    assertThat(store.getAll(List.of(createKey(9), createKey(10))))
        .containsExactly(null, createValue(10, 0, 100));
    assertThat(directory).isDirectoryNotContaining("glob:**/merge-*");
  }

  @Test
  void corruptInputIsReportedAndNotMerged() throws IOException {
    writeRun(0);
    writeRun(1);
    List<StoreDamage> damages = new CopyOnWriteArrayList<>();
    store.setDamageListener(damages::add);
    List<TableFile> files = getFiles(store);
    StoreFixture.flipBit(directory.resolve(files.getFirst().name()), 20_000);

    assertThat(compactFiles(files, LAST_LEVEL)).isFalse();

    assertThat(damages).isNotEmpty();
    assertThat(getFiles(store)).isEqualTo(files);
    assertThat(directory).isDirectoryNotContaining("glob:**/merge-*");
  }

  /** It reads and writes 20 MB each. A slow machine can only take longer. */
  @Test
  void mergeIsNoFasterThanTheRateLimit() {
    // A full disk would raise the limit.
    storage.close();
    openStorage(1L << 33);
    putRecords(store, range(0, 200), 0, 100_000);
    store.flush();
    Compaction compaction = new Compaction(getFiles(store), LAST_LEVEL, 16 << 20, 0);
    long startNanos = System.nanoTime();

    assertThat(getTables(store).compactFiles(compaction)).isTrue();

    assertThat((System.nanoTime() - startNanos) / 1e9)
        .isGreaterThan(38e6 / CompactionPacer.MIN_BYTES_PER_SECOND);
  }

  @Test
  void startDeletesTheOutputsOfAnInterruptedMerge() throws IOException {
    storage.close();
    Path output = Files.write(CompactionJob.allocateOutputName(directory), new byte[100]);

    openStorage();

    assertThat(output).doesNotExist();
  }

  private void openStorage() {
    openStorage(0);
  }

  private void openStorage(long usableBytes) {
    storage =
        new RocksStateStorage(
            DatabaseOpener.openDatabase(directory, new RocksOptions(SETTINGS, true)),
            new Volume(() -> usableBytes, 1L << 34));
    store = storage.openStore(1);
  }

  private void writeRun(int version) {
    putRecords(store, range(0, 300), version, 100);
    store.flush();
  }

  /** Merges the runs up to {@code level} into it, and returns the new files. */
  private List<TableFile> mergeNewestRuns(int level) {
    List<TableFile> oldFiles = getFiles(store);
    List<SortedRun> runs =
        getTables(store).getLayout().runs().stream().filter(run -> run.level() <= level).toList();
    assertThat(runs.isEmpty() || compactFiles(new TableLayout(runs).getFiles(), level)).isTrue();
    return getFiles(store).stream().filter(file -> !oldFiles.contains(file)).toList();
  }

  private boolean compactFiles(List<TableFile> inputs, int level) {
    boolean hasSucceeded =
        getTables(store).compactFiles(new Compaction(inputs, level, 32 << 10, 0));
    getTables(store).refreshLayout();
    return hasSucceeded;
  }

  private boolean isWrittenByRocksDb(TableFile file) throws IOException {
    return !Files.readString(directory.resolve(file.name()), ISO_8859_1).contains("Tierflow");
  }

  private static void assertSameRecords(
      KeyValueReader actual, KeyValueReader expected, List<ByteString> keys) {
    assertThat(actual.getAll(keys)).isEqualTo(expected.getAll(keys));
    assertThat(actual.scan(ALL_KEYS, Integer.MAX_VALUE, Integer.MAX_VALUE))
        .isEqualTo(expected.scan(ALL_KEYS, Integer.MAX_VALUE, Integer.MAX_VALUE));
  }
}
