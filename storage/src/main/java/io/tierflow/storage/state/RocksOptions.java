package io.tierflow.storage.state;

import io.tierflow.storage.state.compaction.CompactionPacer;
import io.tierflow.storage.state.compaction.SortedRun;
import java.util.ArrayDeque;
import java.util.Deque;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDB;
import org.rocksdb.SstPartitionerFixedPrefixFactory;

/** The native option objects of one database. journal/rocksdb-layout.md has the measurements. */
final class RocksOptions implements AutoCloseable {
  private static final long RATE_LIMIT_INTERVAL_MICROS = 10_000;

  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  private final Cache cache;

  final RateLimiter compactionLimiter;
  final long writeBufferBytes;
  final long minFreeDiskBytes;
  final int compactionThreadCount;
  final TableMetadataCache metadataCache;
  final DBOptions database;
  final ColumnFamilyOptions columnFamily;
  final Options table;
  final Options verification;
  final EnvOptions tableFile;
  final IngestExternalFileOptions ingestion;

  RocksOptions(StateSettings settings) {
    RocksDB.loadLibrary();
    minFreeDiskBytes = settings.minFreeDiskBytes();
    writeBufferBytes = settings.memoryBytes() / 2;
    compactionThreadCount = settings.compactionThreadCount();
    metadataCache = new TableMetadataCache(settings.memoryBytes() - writeBufferBytes);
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
    database = createDatabaseOptions();
    columnFamily = createColumnFamilyOptions(10);
    ingestion =
        addResource(new IngestExternalFileOptions()).setMoveFiles(true).setWriteGlobalSeqno(false);
    // A lookup probes the filters of many flushed files, which hold few of the keys.
    table = addResource(new Options(database, createColumnFamilyOptions(16)));
    verification =
        addResource(new Options())
            .setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
    tableFile = addResource(new EnvOptions(database));
  }

  private DBOptions createDatabaseOptions() {
    return addResource(new DBOptions())
        // Otherwise one damaged table or failed compaction would stop all stores, and the next
        // open.
        // Checksums are verified either way, and each failed call still reports its error.
        .setParanoidChecks(false)
        // Spreads writeback, which would otherwise delay the log's fsync in bursts.
        .setBytesPerSync(1 << 20)
        .setRateLimiter(compactionLimiter)
        // Bounds the time for which a compaction's read occupies the disk.
        .setCompactionReadaheadSize(512 << 10)
        .setAvoidUnnecessaryBlockingIO(true)
        .setAllowFAllocate(false)
        // The estimate of deleted records needs the entry counts of all tables.
        .setSkipStatsUpdateOnDbOpen(false)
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
            .setBlockSize(4 << 10)
            .setFormatVersion(6)
            .setChecksumType(ChecksumType.kCRC32c)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setEnableIndexCompression(false);
    return addResource(new ColumnFamilyOptions())
        .setTableFormatConfig(format)
        // The leader has compressed the values. See journal/value-compression.md.
        .setCompressionType(CompressionType.NO_COMPRESSION)
        // CompactionScheduler chooses the compactions.
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setNumLevels(SortedRun.LAST_LEVEL + 1)
        .setDisableAutoCompactions(true)
        // Files end after every 256 slots, so a few deletions never span a large store in one file.
        .setSstPartitionerFactory(addResource(new SstPartitionerFixedPrefixFactory(1)));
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
