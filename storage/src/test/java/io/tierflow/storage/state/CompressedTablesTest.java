package io.tierflow.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.storage.state.compaction.Compaction;
import io.tierflow.storage.state.compaction.SortedRun;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Tables with compressed blocks, as release 0.1.0 wrote them. */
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
