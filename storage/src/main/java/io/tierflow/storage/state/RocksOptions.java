package io.tierflow.storage.state;

import java.util.ArrayDeque;
import java.util.Deque;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/** The native option objects of one database. journal/rocksdb-layout.md has the measurements. */
final class RocksOptions implements AutoCloseable {
  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  private final long memoryBytes;
  private final Cache cache;

  final DBOptions database;
  final ColumnFamilyOptions columnFamily;
  final WriteOptions write;
  final FlushOptions flush;

  RocksOptions(StateSettings settings) {
    RocksDB.loadLibrary();
    memoryBytes = settings.memoryBytes();
    long memtableBytes = memoryBytes / 2;
    // Index and filter blocks have priority in the cache: a miss on them adds a read to a lookup.
    cache = addResource(new LRUCache(memoryBytes, 4, false, 0.5));
    database = createDatabaseOptions(settings, memtableBytes);
    columnFamily = createColumnFamilyOptions(memtableBytes);
    // The Raft log replaces RocksDB's. A batch spans one column family, so no atomic flush is
    // needed.
    write = addResource(new WriteOptions()).setDisableWAL(true);
    flush = addResource(new FlushOptions()).setWaitForFlush(true);
  }

  /** Returns whether memtables that wait for their flush have displaced the entire cache. */
  boolean isMemoryExhausted() {
    return cache.getPinnedUsage() > memoryBytes;
  }

  private DBOptions createDatabaseOptions(StateSettings settings, long memtableBytes) {
    // Compactions yield to requests. Flushes do not: writes wait for a starved flush within
    // seconds.
    Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
    return addResource(new DBOptions())
        // Charges memtables to the cache. Its stall mode is off: a stalled writer triggers no
        // further flush, so it could wait for ever. RocksStore.write applies backpressure instead.
        .setWriteBufferManager(addResource(new WriteBufferManager(memtableBytes, cache, false)))
        // RocksDB assigns a quarter of the jobs, and at least one, to flushes.
        .setMaxBackgroundJobs(
            settings.compactionThreadCount() + Math.max(1, settings.compactionThreadCount() / 3))
        // Spreads writeback, which would otherwise delay the log's fsync in bursts.
        .setBytesPerSync(1 << 20)
        .setAvoidUnnecessaryBlockingIO(true)
        .setEnableWriteThreadAdaptiveYield(false)
        .setAllowFAllocate(false)
        .setSkipStatsUpdateOnDbOpen(true)
        .setMaxManifestFileSize(16 << 20)
        .setMaxLogFileSize(8 << 20)
        .setKeepLogFileNum(4);
  }

  private ColumnFamilyOptions createColumnFamilyOptions(long memtableBytes) {
    BlockBasedTableConfig table =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFilterPolicy(addResource(new BloomFilter(10)))
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinTopLevelIndexAndFilter(true)
            .setEnableIndexCompression(false);
    return addResource(new ColumnFamilyOptions())
        .setTableFormatConfig(table)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setWriteBufferSize(Math.min(memtableBytes / 3, 64 << 20))
        .setMaxWriteBufferNumber(4)
        .setArenaBlockSize(128 << 10)
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(0.004)
        // Every read of a memtable processes its range tombstones.
        .setMemtableMaxRangeDeletions(1000)
        // Costs less CPU than leveled compaction for random overwrites, and more disk space.
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setCompactionOptionsUniversal(
            addResource(new CompactionOptionsUniversal())
                .setMinMergeWidth(4)
                .setSizeRatio(20)
                .setMaxSizeAmplificationPercent(100))
        .setLevel0FileNumCompactionTrigger(8)
        .setLevel0SlowdownWritesTrigger(40)
        .setLevel0StopWritesTrigger(80);
  }

  private <T extends AbstractNativeReference> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public void close() {
    resources.forEach(AbstractNativeReference::close);
  }
}
