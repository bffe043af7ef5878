package io.tierflow.storage.state;

import java.util.Set;

/**
 * Keeps the filters and indexes of all tables in the block cache, whether or not this node reads
 * them, so that a follower that becomes a leader loads none. They are not pinned, which would let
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
    metadataBytes = stores.stream().mapToLong(store -> store.getTables().getMetadataBytes()).sum();
    if (fitsCache()) {
      stores.forEach(store -> store.getTables().touchMetadata());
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
