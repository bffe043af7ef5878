package io.tierflow.storage.state;

import static io.tierflow.storage.state.StoreFixture.createKey;
import static io.tierflow.storage.state.StoreFixture.createValue;
import static io.tierflow.storage.state.StoreFixture.putRecords;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.KeyValueStore;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;

class TableMetadataCacheTest {
  private static final StateSettings SETTINGS = new StateSettings(16 << 20, 1, 0);
  private static final int RECORD_COUNT = 15_000;

  /** Permits no compaction, whose new tables would add misses to the counts at any time. */
  private static final Volume FULL_VOLUME = new Volume(() -> 0, 0);

  @TempDir Path directory;

  /** The reads of the led group turn the cache of 8 MiB over several times. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstReadsOfAFollowerLoadNoFilterOrIndex(boolean hasDirectTables) {
    try (RocksStateStorage storage = RocksStateStorage.create(directory, SETTINGS)) {
      putRecords(storage.openStore(1), range(0, RECORD_COUNT), 0, 1000);
      putRecords(storage.openStore(2), range(0, RECORD_COUNT), 0, 1000);
    }
    RocksOptions options = new RocksOptions(SETTINGS, false);
    if (!hasDirectTables) {
      assertThat(options.metadataBudget.tryReserve(SETTINGS.memoryBytes() / 8)).isTrue();
    }
    try (Statistics statistics = new Statistics()) {
      options.database.setStatistics(statistics);
      try (RocksStateStorage storage =
          new RocksStateStorage(DatabaseOpener.openDatabase(directory, options), FULL_VOLUME)) {
        BufferedStore led = (BufferedStore) storage.openStore(1);
        BufferedStore followed = (BufferedStore) storage.openStore(2);
        for (int round = 0; round < 30; round++) {
          options.metadataCache.refreshBlocks(Set.of(led, followed));
          readRecords(led, round % 5);
        }
        long missCount = countMetadataMisses(statistics);
        readRecords(followed, 0);
        assertThat(countMetadataMisses(statistics)).isEqualTo(missCount);
        assertThat(followed.getTables().hasDirectTables()).isEqualTo(hasDirectTables);
        assertThat(options.metadataCache.getMetadataBytes()).isBetween(50_000L, 1L << 20);
      }
    }
  }

  @Test
  void readsFillTheCacheUnlessThatWouldEvictMetadataThatFits() {
    try (RocksStateStorage storage = RocksStateStorage.create(directory, SETTINGS)) {
      BufferedStore store = (BufferedStore) storage.openStore(1);
      putRecords(store, range(0, 1000), 0, 1000);
      store.flush();
      long metadataBytes = store.getTables().getMetadataBytes(false);
      assertThat(admitsReads(store, metadataBytes * 3)).isTrue();
      assertThat(admitsReads(store, metadataBytes * 3 / 2)).isFalse();
      assertThat(admitsReads(store, metadataBytes / 2)).isTrue();
    }
  }

  private static boolean admitsReads(BufferedStore store, long capacityBytes) {
    TableMetadataCache cache = new TableMetadataCache(capacityBytes);
    cache.refreshBlocks(Set.of(store));
    return cache.admitsReads();
  }

  private static void readRecords(KeyValueStore store, int firstId) {
    for (int id = firstId; id < RECORD_COUNT; id += 5) {
      assertThat(store.get(createKey(id))).isEqualTo(createValue(id, 0, 1000));
    }
  }

  private static long countMetadataMisses(Statistics statistics) {
    return statistics.getTickerCount(TickerType.BLOCK_CACHE_FILTER_MISS)
        + statistics.getTickerCount(TickerType.BLOCK_CACHE_INDEX_MISS);
  }
}
