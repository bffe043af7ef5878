package io.tierflow.storage.state;

import io.tierflow.storage.state.compaction.CompactionPacer;
import io.tierflow.storage.state.compaction.SortedRun;
import io.tierflow.storage.state.table.MetadataBudget;
import io.tierflow.storage.state.table.TableFormat;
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
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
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
  final MergeLimiter mergeLimiter = new MergeLimiter();
  final long writeBufferBytes;
  final long minFreeDiskBytes;
  final int compactionThreadCount;
  final TableMetadataCache metadataCache;
  final MetadataBudget metadataBudget;
  final DBOptions database;
  final ColumnFamilyOptions columnFamily;
  final Options verification;
  final IngestExternalFileOptions ingestion;

  /**
   * @param favorsDirectTables false for the tables of release 0.1.0, whose filters RocksDB caches
   */
  RocksOptions(StateSettings settings, boolean favorsDirectTables) {
    RocksDB.loadLibrary();
    minFreeDiskBytes = settings.minFreeDiskBytes();
    writeBufferBytes = settings.memoryBytes() / 8 * 3;
    long cacheBytes = settings.memoryBytes() / 16 * (favorsDirectTables ? 3 : 8);
    metadataBudget = new MetadataBudget(settings.memoryBytes() - writeBufferBytes - cacheBytes);
    compactionThreadCount = settings.compactionThreadCount();
    metadataCache = new TableMetadataCache(cacheBytes);
    // Lock-free, so that a descheduled compaction thread cannot block a read.
    cache = addResource(new HyperClockCache(cacheBytes, 0, -1, false));
    compactionLimiter =
        addResource(
            new RateLimiter(
                CompactionPacer.MIN_BYTES_PER_SECOND,
                RATE_LIMIT_INTERVAL_MICROS,
                RateLimiter.DEFAULT_FAIRNESS,
                RateLimiterMode.ALL_IO));
    database = createDatabaseOptions();
    columnFamily = createColumnFamilyOptions();
    ingestion =
        addResource(new IngestExternalFileOptions()).setMoveFiles(true).setWriteGlobalSeqno(false);
    verification =
        addResource(new Options())
            .setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
  }

  private DBOptions createDatabaseOptions() {
    return addResource(CompactionService.createOptions())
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

  private ColumnFamilyOptions createColumnFamilyOptions() {
    // Indexes and filters are not partitioned: that adds a search per table to each lookup.
    // TableReader leaves a table with any other layout to RocksDB, so no default may choose it.
    BlockBasedTableConfig format =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFilterPolicy(addResource(new BloomFilter(TableFormat.FILTER_BITS_PER_KEY)))
            .setWholeKeyFiltering(true)
            .setIndexType(IndexType.kBinarySearch)
            .setIndexBlockRestartInterval(1)
            .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinarySearch)
            .setBlockSize(TableFormat.DATA_BLOCK_BYTES)
            .setFormatVersion(TableFormat.VERSION)
            .setChecksumType(ChecksumType.kCRC32c)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setEnableIndexCompression(false);
    return addResource(new ColumnFamilyOptions())
        .setTableFormatConfig(format)
        // Each flush and compaction chooses its own compression.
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
