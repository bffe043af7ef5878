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
import org.rocksdb.EnvOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDB;

/** The native option objects of one database. journal/rocksdb-layout.md has the measurements. */
final class RocksOptions implements AutoCloseable {
  private static final int MAX_SORTED_RUN_COUNT = 48;
  private static final long RATE_LIMIT_INTERVAL_MICROS = 10_000;

  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  private final Cache cache;

  final RateLimiter compactionLimiter;
  final long writeBufferBytes;
  final long minFreeDiskBytes;
  final DBOptions database;
  final ColumnFamilyOptions columnFamily;
  final Options table;
  final EnvOptions tableFile;
  final IngestExternalFileOptions ingestion;

  RocksOptions(StateSettings settings) {
    RocksDB.loadLibrary();
    minFreeDiskBytes = settings.minFreeDiskBytes();
    writeBufferBytes = settings.memoryBytes() / 2;
    // Lock-free, so that a descheduled compaction thread cannot block a read.
    cache =
        addResource(new HyperClockCache(settings.memoryBytes() - writeBufferBytes, 0, -1, false));
    compactionLimiter =
        addResource(
            new RateLimiter(
                CompactionPacer.MIN_BYTES_PER_SECOND,
                RATE_LIMIT_INTERVAL_MICROS,
                RateLimiter.DEFAULT_FAIRNESS,
                RateLimiterMode.ALL_IO));
    database = createDatabaseOptions(settings);
    columnFamily = createColumnFamilyOptions(10);
    ingestion =
        addResource(new IngestExternalFileOptions()).setMoveFiles(true).setWriteGlobalSeqno(false);
    // A lookup probes the filters of many flushed files, which hold few of the keys.
    table = addResource(new Options(database, createColumnFamilyOptions(16)));
    tableFile = addResource(new EnvOptions(database));
  }

  private DBOptions createDatabaseOptions(StateSettings settings) {
    // Compactions yield to requests. Flushes do not: writes wait for a starved flush within
    // seconds.
    Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
    return addResource(new DBOptions())
        // RocksDB assigns a quarter of the jobs, and at least one, to flushes.
        .setMaxBackgroundJobs(
            settings.compactionThreadCount() + Math.max(1, settings.compactionThreadCount() / 3))
        // Spreads writeback, which would otherwise delay the log's fsync in bursts.
        .setBytesPerSync(1 << 20)
        .setRateLimiter(compactionLimiter)
        // Bounds the time for which a compaction's read occupies the disk.
        .setCompactionReadaheadSize(512 << 10)
        .setAvoidUnnecessaryBlockingIO(true)
        .setAllowFAllocate(false)
        .setSkipStatsUpdateOnDbOpen(true)
        .setMaxManifestFileSize(16 << 20)
        .setMaxLogFileSize(8 << 20)
        .setKeepLogFileNum(4);
  }

  private ColumnFamilyOptions createColumnFamilyOptions(int filterBitsPerKey) {
    // Indexes and filters are not partitioned: that adds a search per table to each lookup.
    BlockBasedTableConfig format =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFilterPolicy(addResource(new BloomFilter(filterBitsPerKey)))
            .setBlockSize(8 << 10)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setEnableIndexCompression(false);
    return addResource(new ColumnFamilyOptions())
        .setTableFormatConfig(format)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        // Bounds the cost of reading a whole index or filter when the cache is too small.
        .setTargetFileSizeBase(16 << 20)
        // Costs less CPU than leveled compaction for random overwrites, and more disk space.
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setCompactionOptionsUniversal(
            addResource(new CompactionOptionsUniversal())
                .setMinMergeWidth(4)
                .setSizeRatio(20)
                .setMaxSizeAmplificationPercent(40))
        .setLevel0FileNumCompactionTrigger(8)
        // Flushes wait at this number of sorted runs, before the disk fills.
        .setLevel0SlowdownWritesTrigger(MAX_SORTED_RUN_COUNT)
        .setLevel0StopWritesTrigger(MAX_SORTED_RUN_COUNT);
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
