package io.tierflow.storage.state;

import java.util.List;
import java.util.Set;

/**
 * Keeps the filters and indexes of all tables in memory, whether or not this node reads them, so
 * that a follower that becomes a leader loads none. A store with direct tables needs only its
 * indexes in RocksDB's block cache, for scans. The blocks there are not pinned, which would let
 * them exceed {@code state-memory}. See journal/resident-filters.md.
 */
final class TableMetadataCache {
  /**
   * One read in this many adds its blocks to the cache. Hot blocks get in soon enough, and reads of
   * random instances do not each cause an insertion and an eviction.
   */
  static final int ADMISSION_INTERVAL = 16;

  private final long capacityBytes;
  private volatile long metadataBytes;

  TableMetadataCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Loads the blocks that are missing, and marks the others as recently used. Blocks. */
  void refreshBlocks(Set<BufferedStore> stores) {
    List<RocksStore> tables = stores.stream().map(BufferedStore::getTables).toList();
    tables.forEach(RocksStore::openDirectTables);
    metadataBytes =
        tables.stream().mapToLong(store -> store.getMetadataBytes(!store.hasDirectTables())).sum();
    if (fitsCache()) {
      tables.forEach(store -> store.touchMetadata(!store.hasDirectTables()));
    }
  }

  /**
   * Data blocks are cached while they have half of the cache to themselves; in less, their turnover
   * would evict filters between two refreshes. Once the metadata does not fit, reads decide what
   * stays.
   */
  boolean admitsReads() {
    return metadataBytes < capacityBytes / 2 || !fitsCache();
  }

  long getMetadataBytes() {
    return metadataBytes;
  }

  /** The rest of the cache holds the blocks of new and of obsolete tables. */
  private boolean fitsCache() {
    return metadataBytes <= capacityBytes / 8 * 7;
  }
}
