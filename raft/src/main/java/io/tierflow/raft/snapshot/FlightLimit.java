package io.tierflow.raft.snapshot;

/**
 * How many chunks may be on their way to the receiver. Clients' requests and responses share that
 * connection and wait behind them, so the limit grows only while the chunks do not queue.
 */
final class FlightLimit {
  private static final int MIN_CHUNK_COUNT = 1;
  private static final long MAX_QUEUEING_NANOS = 10_000_000;

  private final int maxChunkCount;
  private double chunkCount = MIN_CHUNK_COUNT;
  private long minRoundTripNanos = Long.MAX_VALUE;

  FlightLimit(int maxChunkCount) {
    this.maxChunkCount = maxChunkCount;
  }

  int getChunkCount() {
    return (int) chunkCount;
  }

  /** Call for each chunk. One round trip adds one chunk to the limit, or halves it. */
  void recordRoundTrip(long roundTripNanos) {
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    boolean isQueueing = roundTripNanos - minRoundTripNanos > MAX_QUEUEING_NANOS;
    chunkCount =
        Math.clamp(
            chunkCount + (isQueueing ? -0.5 : 1 / chunkCount), MIN_CHUNK_COUNT, maxChunkCount);
  }
}
