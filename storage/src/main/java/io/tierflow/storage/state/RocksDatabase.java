package io.tierflow.storage.state;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.RocksDB;

/**
 * An open database, as its stores share it.
 *
 * @param damageCount the stores that this process has found to be damaged
 * @param flushedBytes the size of the tables that were flushed since the last schedule of
 *     compactions
 * @param mergeOutputBytes what the running merges have written
 * @param compressesBlocks whether all new tables get compressed data blocks
 */
record RocksDatabase(
    RocksDB db,
    RocksOptions options,
    Path directory,
    ColumnFamilyBatcher columnFamilies,
    AtomicLong damageCount,
    AtomicLong flushedBytes,
    AtomicLong mergeOutputBytes,
    LoopReadCounts loopReads,
    AtomicBoolean abortsCompactions,
    AtomicBoolean compressesBlocks) {
  RocksDatabase(RocksDB db, RocksOptions options, Path directory) {
    this(
        db,
        options,
        directory,
        new ColumnFamilyBatcher(db),
        new AtomicLong(),
        new AtomicLong(),
        new AtomicLong(),
        new LoopReadCounts(new LongAdder(), new LongAdder()),
        new AtomicBoolean(),
        new AtomicBoolean());
  }

  /** Ends the running compactions, and makes later ones fail until {@link #resumeCompactions}. */
  void abortCompactions() {
    abortsCompactions.set(true);
    db.abortAllCompactions();
  }

  void resumeCompactions() {
    db.resumeAllCompactions();
    abortsCompactions.set(false);
  }
}
