package io.tierflow.partition.host;

/**
 * Settings for the partition leaders of one event loop.
 *
 * @param cacheBytes heap for recently used records, shared by the leaders. It is small, because
 *     every young collection copies it, and the store serves a recent record in a few microseconds
 * @param maxQueuedCommands per partition; further requests are refused as overload
 * @param handoffChunkBytes the size of one message, and so of one entry, of a slot move
 */
public record PartitionSettings(long cacheBytes, int maxQueuedCommands, int handoffChunkBytes) {

  /** Returns the size at which an object of a backup ends. */
  public int getBackupObjectBytes() {
    return 16 * handoffChunkBytes;
  }

  public static PartitionSettings createDefault() {
    return new PartitionSettings(1 << 20, 40_000, 128 << 10);
  }
}
