package io.tierflow.storage.state.table;

import java.util.concurrent.atomic.AtomicLong;

/** The native memory for the filters and indexes of all {@link DirectTables}. Thread-safe. */
public final class MetadataBudget {
  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MetadataBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** An eighth stays free for the outputs of compactions, which load before their inputs close. */
  public boolean admitsStore(long metadataBytes) {
    return usedBytes.get() + metadataBytes <= capacityBytes / 8 * 7;
  }

  public boolean tryReserve(long byteCount) {
    if (usedBytes.addAndGet(byteCount) <= capacityBytes) {
      return true;
    }
    releaseBytes(byteCount);
    return false;
  }

  void releaseBytes(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
