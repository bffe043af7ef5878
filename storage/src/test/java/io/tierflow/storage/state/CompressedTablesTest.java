package io.tierflow.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.ReadResult;
import io.tierflow.storage.state.compaction.Compaction;
import io.tierflow.storage.state.compaction.SortedRun;
import io.tierflow.storage.state.compaction.TableFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Tables with compressed blocks, as feature level 5 and release 0.1.0 write them. */
class CompressedTablesTest {
  private static final int RECORD_COUNT = 2_000;
  private static final ByteString OLD_VALUE = ByteString.copyFrom(new byte[1_000]);

  @TempDir Path directory;

  @Test
  void compactionKeepsBlocksCompressedUntilTheRecordsAreRewritten() throws RocksDBException {
    writeCompressedTable();
    try (RocksStateStorage storage = RocksStateStorage.open(directory, StateSettings.DEFAULT)) {
      KeyValueStore store = storage.openStore(1);

      compactAllFiles(store);
      assertThat(store.estimateSizeBytes()).isLessThan(RECORD_COUNT * OLD_VALUE.size() / 4);
      assertThat(store.get(StoreFixture.createKey(7))).isEqualTo(OLD_VALUE);

      StoreFixture.putRecords(store, IntStream.range(10, RECORD_COUNT), 1, 1_000);
      store.flush();
      compactAllFiles(store);
      compactAllFiles(store);
      assertThat(store.estimateSizeBytes()).isGreaterThan(RECORD_COUNT * OLD_VALUE.size());
      assertThat(store.get(StoreFixture.createKey(7))).isEqualTo(OLD_VALUE);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void flushesAndBothMergesCompressBlocksOnlyFromFeatureLevel5(int featureLevel) {
    try (RocksStateStorage storage = RocksStateStorage.create(directory, StateSettings.DEFAULT)) {
      storage.raiseVersion(featureLevel);
      KeyValueStore store = storage.openStore(1);
      writeCompressibleRecords(store);
      assertReadableRecords(store, featureLevel == 5);

      compactAllFiles(store);
      assertReadableRecords(store, featureLevel == 5);

      // RocksDB itself merges a file that is newer than a snapshot.
      try (var _ = store.createSnapshot()) {
        StoreFixture.deleteRecords(store, IntStream.of(RECORD_COUNT));
        store.flush();
        compactAllFiles(store);
      }
      assertReadableRecords(store, featureLevel == 5);
    }
  }

  /** A record takes about 560 bytes in compressed blocks, and 1,060 in plain ones. */
  @ParameterizedTest
  @CsvSource({"5, 700, true", "5, 450, false", "4, 700, false", "4, 1200, true"})
  void conditionalMergeRunsIfItsOutputFits(int featureLevel, long recordBytes, boolean isMerged) {
    try (RocksStateStorage storage = RocksStateStorage.create(directory, StateSettings.DEFAULT)) {
      storage.raiseVersion(featureLevel);
      KeyValueStore store = storage.openStore(1);
      writeCompressibleRecords(store);
      List<TableFile> files = StoreFixture.getFiles(store);
      RocksStore tables = StoreFixture.getTables(store);

      tables.compactFiles(
          new Compaction(files, SortedRun.LAST_LEVEL, 16 << 20, recordBytes * RECORD_COUNT, true));

      tables.refreshLayout();
      assertThat(!StoreFixture.getFiles(store).equals(files)).isEqualTo(isMerged);
    }
  }

  /** The block is under 64 KiB on the disk. */
  @Test
  void largeBlockIsDecompressedOnlyWhereBlockingIsAllowed() {
    try (RocksStateStorage storage = RocksStateStorage.create(directory, StateSettings.DEFAULT)) {
      storage.raiseVersion(5);
      KeyValueStore store = storage.openStore(1);
      ByteString value = ByteString.copyFrom(new byte[1 << 20]);
      ByteString key = StoreFixture.createKey(7);
      StoreFixture.writeMutations(
          store, IntStream.of(7), _ -> Mutation.newBuilder().setKey(key).setValue(value));
      store.flush();

      assertThat(store.estimateSizeBytes()).isLessThan(64 << 10);
      assertThat(store.getIfCached(key)).isNull();
      assertThat(findDirectly(store, 7)).isEqualTo(new ReadResult(value));
    }
  }

  @Test
  void corruptCompressedBlockIsReportedAndNotMerged() throws IOException {
    try (RocksStateStorage storage = RocksStateStorage.create(directory, StateSettings.DEFAULT)) {
      storage.raiseVersion(5);
      KeyValueStore store = storage.openStore(1);
      writeCompressibleRecords(store);
      RocksStore tables = StoreFixture.getTables(store);
      List<TableFile> files = StoreFixture.getFiles(store);
      StoreFixture.flipBit(directory.resolve(files.getFirst().name()), 100_000);

      assertThat(IntStream.range(0, RECORD_COUNT))
          .filteredOn(id -> !new ReadResult(createValue(id)).equals(findDirectly(store, id)))
          .isNotEmpty()
          .allMatch(id -> findDirectly(store, id) == null);
      assertThat(tables.compactFiles(new Compaction(files, SortedRun.LAST_LEVEL, 16 << 20, 0)))
          .isFalse();
      assertThat(storage.listDamages()).hasSize(1);
    }
  }

  private static @Nullable ReadResult findDirectly(KeyValueStore store, int id) {
    return StoreFixture.getTables(store)
        .findDirectly(StoreFixture.createKey(id).toByteArray(), true);
  }

  private static void writeCompressibleRecords(KeyValueStore store) {
    StoreFixture.writeMutations(
        store,
        IntStream.range(0, RECORD_COUNT),
        id -> Mutation.newBuilder().setKey(StoreFixture.createKey(id)).setValue(createValue(id)));
    store.flush();
  }

  private static ByteString createValue(int id) {
    return StoreFixture.createCompressibleValue(StoreFixture.createValue(id, 0, 1_000));
  }

  /** {@code getAll} reads through RocksDB. */
  private static void assertReadableRecords(KeyValueStore store, boolean isCompressed) {
    assertThat(store.estimateSizeBytes() / RECORD_COUNT)
        .isCloseTo(isCompressed ? 560 : 1_060, within(60L));
    assertThat((store.estimateSizeBytes() + store.estimateSavedBytes()) / RECORD_COUNT)
        .isCloseTo(1_060, within(60L));
    for (int id = 0; id < RECORD_COUNT; id++) {
      ByteString key = StoreFixture.createKey(id);
      assertThat(store.getAll(List.of(key))).containsExactly(createValue(id));
      assertThat(findDirectly(store, id)).isEqualTo(new ReadResult(createValue(id)));
    }
  }

  private static void compactAllFiles(KeyValueStore store) {
    RocksStore tables = StoreFixture.getTables(store);
    Compaction compaction =
        new Compaction(StoreFixture.getFiles(store), SortedRun.LAST_LEVEL, 16 << 20, 0);
    assertThat(tables.compactFiles(compaction)).isTrue();
    tables.refreshLayout();
  }

  private void writeCompressedTable() throws RocksDBException {
    try (RocksStateStorage storage = RocksStateStorage.create(directory, StateSettings.DEFAULT)) {
      storage.openStore(1);
    }
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (Options options = new Options();
        ColumnFamilyOptions family =
            new ColumnFamilyOptions().setCompressionType(CompressionType.LZ4_COMPRESSION);
        FlushOptions flush = new FlushOptions();
        RocksDB db =
            RocksDB.open(
                directory.toString(),
                RocksDB.listColumnFamilies(options, directory.toString()).stream()
                    .map(name -> new ColumnFamilyDescriptor(name, family))
                    .toList(),
                handles)) {
      for (int id = 0; id < RECORD_COUNT; id++) {
        db.put(
            handles.getLast(), StoreFixture.createKey(id).toByteArray(), OLD_VALUE.toByteArray());
      }
      db.flush(flush, handles.getLast());
    }
  }
}
