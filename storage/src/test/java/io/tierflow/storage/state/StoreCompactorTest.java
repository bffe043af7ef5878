package io.tierflow.storage.state;

import static io.tierflow.storage.state.StoreFixture.deleteRecords;
import static io.tierflow.storage.state.StoreFixture.deleteSlots;
import static io.tierflow.storage.state.StoreFixture.getTables;
import static io.tierflow.storage.state.StoreFixture.putRecords;
import static io.tierflow.storage.state.StoreFixture.waitUntil;
import static java.util.Objects.requireNonNull;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.StoreExport;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.storage.state.compaction.Compaction;
import io.tierflow.storage.state.compaction.FullCompaction;
import io.tierflow.storage.state.compaction.SortedRun;
import io.tierflow.storage.state.compaction.SpaceBudget;
import io.tierflow.storage.state.compaction.TableFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The volume reports no free space, so only the test runs compactions. */
class StoreCompactorTest {
  private static final long MIB = 1 << 20;
  private static final StateSettings SETTINGS = new StateSettings(64 * MIB, 2, 8 * MIB);
  private static final int RECORDS_PER_FILE = 1000;
  private static final int VALUE_BYTES = 1000;

  /** Permits a merge of four flushed files, but no copy of the store. */
  private static final SpaceBudget BUDGET = new SpaceBudget(5 * MIB, 5 * MIB);

  private static final SpaceBudget BUDGET_FOR_A_COPY = new SpaceBudget(100 * MIB, 100 * MIB);

  /** That of a disk whose spare space is half of the store's size. */
  private static final double AMPLE_TOLERATED_FRACTION = 1;

  @TempDir Path directory;
  private RocksStateStorage storage;
  private KeyValueStore store;
  private RocksStore tables;
  private StoreCompactor compactor;

  @BeforeEach
  void createStore() {
    RocksStateStorage.create(directory, SETTINGS).close();
    openStore();
  }

  private void openStore() {
    storage =
        new RocksStateStorage(
            DatabaseOpener.openDatabase(directory, new RocksOptions(SETTINGS, true)),
            new Volume(() -> 0, 0));
    store = storage.openStore(1);
    tables = getTables(store);
    compactor = new StoreCompactor((BufferedStore) store, MIB, 8 * MIB);
  }

  @AfterEach
  void closeStorage() {
    storage.close();
  }

  /** Without merges, flushes would stop at 48 runs until the export ends. */
  @Test
  void levelZeroIsMergedWhileAnExportInterruptsAPass() throws IOException {
    flushFiles(16);
    Compaction firstStep = waitForCompaction();
    assertThat(firstStep.inputs()).hasSizeLessThan(8);
    runCompaction(firstStep);
    int initialRunCount = tables.getLayout().runs().size();

    try (StoreExport _ = store.createExport()) {
      Compaction merge = compactor.startCompaction(BUDGET, true);
      assertThat(merge).as("the merge during the export").isNotNull();
      runCompaction(requireNonNull(merge));
      assertThat(tables.getLayout().runs()).hasSizeLessThan(initialRunCount);
    }
  }

  @Test
  void skippedConditionalMergeKeepsTheSizeOfDeletedRanges() {
    flushFiles(12);
    deleteSlots(store, 0, 8192);
    store.flush();
    long rangeDeletedBytes = tables.getRangeDeletedBytes();
    assertThat(rangeDeletedBytes).isGreaterThan(MIB);
    // The pass after a failed one begins with a conditional merge.
    compactor.finishCompaction(waitForCompaction(), false);

    Compaction merge = waitForCompaction();
    assertThat(merge.conditional()).isTrue();
    runCompaction(merge);

    assertThat(tables.getLayout().getFiles()).as("the merge is skipped").isEqualTo(merge.inputs());
    assertThat(tables.getRangeDeletedBytes()).isEqualTo(rangeDeletedBytes);
  }

  /** The counts of the tables would give each deleted record the mean size of all records. */
  @Test
  void deletionOfLargeRecordsAmongManySmallOnesStartsACompaction() {
    assertLargeDeletionsStartACompaction(false);
  }

  /** The size of the deleted records is only in memory. */
  @Test
  @ExpectedFailure(message = "the compaction after the deletions")
  void deletionOfLargeRecordsBeforeARestartStartsACompaction() {
    assertLargeDeletionsStartACompaction(true);
  }

  private void assertLargeDeletionsStartACompaction(boolean isRestarted) {
    putRecords(store, range(0, 100), 0, 100_000);
    putRecords(store, range(100, 1000), 0, 20);
    store.flush();
    deleteRecords(store, range(0, 100));
    store.flush();
    if (isRestarted) {
      storage.close();
      openStore();
    }

    compactor.checkGarbage(AMPLE_TOLERATED_FRACTION);

    assertThat(compactor.startCompaction(BUDGET_FOR_A_COPY, true))
        .as("the compaction after the deletions")
        .isNotNull();
  }

  /** A merge out of level 0 must not be followed by a rewrite of all that was moved before. */
  @Test
  void passReadsEachRecordAtMostTenTimes() {
    assertPassReadsAtMost(10);
  }

  /** Each step merges only two runs. */
  @Test
  @ExpectedFailure(message = "the bytes that the pass reads")
  void passReadsEachRecordAtMostOncePerLevel() {
    assertPassReadsAtMost(SortedRun.LAST_LEVEL + 1);
  }

  private void assertPassReadsAtMost(int maxReadCount) {
    for (int firstId = 0; firstId < 4000; firstId += 100) {
      putRecords(store, range(firstId, firstId + 100), 0, VALUE_BYTES);
      store.flush();
    }
    long storeBytes = tables.getLayout().getSizeBytes();
    SpaceBudget budget = new SpaceBudget(MIB / 4, MIB / 4);
    FullCompaction pass = new FullCompaction(MIB, tables::hasLiveRecords, false);
    long readBytes = 0;

    Compaction step;
    while ((step = pass.selectStep(tables.getLayout(), budget)) != null) {
      readBytes += TableFile.sumSizes(step.inputs());
      assertThat(tables.compactFiles(step)).isTrue();
      tables.refreshLayout();
    }

    assertThat(tables.getLayout().runs()).hasSize(1);
    assertThat(readBytes)
        .as("the bytes that the pass reads")
        .isLessThanOrEqualTo(storeBytes * maxReadCount);
  }

  private void flushFiles(int fileCount) {
    for (int index = 0; index < fileCount; index++) {
      int firstId = index * RECORDS_PER_FILE;
      putRecords(store, range(firstId, firstId + RECORDS_PER_FILE), 0, VALUE_BYTES);
      store.flush();
    }
  }

  private Compaction waitForCompaction() {
    AtomicReference<Compaction> result = new AtomicReference<>();
    waitUntil(
        "a compaction starts",
        () -> {
          result.set(compactor.startCompaction(BUDGET, true));
          return result.get() != null;
        });
    return requireNonNull(result.get());
  }

  private void runCompaction(Compaction compaction) {
    assertThat(tables.compactFiles(compaction)).isTrue();
    compactor.finishCompaction(compaction, true);
  }
}
