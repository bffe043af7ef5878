package io.tierflow.storage.state.compaction;

/**
 * The disk space for one compaction.
 *
 * @param targetBytes what it should need at most
 * @param maxBytes what it may need if it cannot be smaller
 */
public record SpaceBudget(long targetBytes, long maxBytes) {
  /**
   * Half of the space stays for other writers. While the node accepts work, a compaction also keeps
   * to half of {@code spareBytes}, the space above {@code minFreeBytes}, so that it does not cause
   * refusals.
   */
  public static SpaceBudget divideSpace(long availableBytes, long spareBytes, long minFreeBytes) {
    long targetBytes =
        spareBytes == 0 ? availableBytes / 2 : Math.max(spareBytes / 2, minFreeBytes / 8);
    return new SpaceBudget(Math.min(targetBytes, availableBytes / 2), availableBytes);
  }
}
