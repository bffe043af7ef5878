package io.tierflow.storage.state;

/**
 * Resources of the state store.
 *
 * @param memoryBytes the native memory for memtables and for cached data, index and filter blocks
 * @param compactionThreadCount the most compactions that run at once
 * @param minFreeDiskBytes the free space below which the node refuses new work from clients
 */
public record StateSettings(long memoryBytes, int compactionThreadCount, long minFreeDiskBytes) {
  private static final long MIN_MEMORY_BYTES = 16 << 20;

  public static final StateSettings DEFAULT = new StateSettings(512 << 20, 2, 0);

  public StateSettings {
    if (memoryBytes < MIN_MEMORY_BYTES || compactionThreadCount < 1) {
      throw new IllegalArgumentException(
          "Expected memoryBytes (%d) to be at least %d and compactionThreadCount (%d) to be positive"
              .formatted(memoryBytes, MIN_MEMORY_BYTES, compactionThreadCount));
    }
  }
}
