package io.tierflow.gateway.connections;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Bounds the bytes that a gateway buffers in one direction because its clients have not finished
 * sending or reading. They are in the direct memory that the connections between nodes also use.
 * When the budget is full, stalled transfers are aborted to make space. Thread-safe.
 */
public final class BufferBudget {
  /** The detail of a refused request. */
  public static final String REFUSAL =
      "The node is receiving too many large requests. This one was not applied; retry later";

  /** A smaller response costs less than its call, and is not counted. */
  public static final int MIN_RESPONSE_BYTES = 1 << 10;

  private static final long MAX_TOTAL_BYTES = 64 << 20;
  private static final int MAX_SMALL_TRANSFER_BYTES = 64 << 10;

  /** Higher, so that large transfers cannot keep job completions out. */
  private static final long MAX_TOTAL_BYTES_FOR_SMALL_TRANSFERS = 2 * MAX_TOTAL_BYTES;

  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Bounds the work of a full budget whose transfers are all too recent to be aborted. */
  private static final long SEARCH_INTERVAL_NANOS = STALL_TIMEOUT_NANOS / 50;

  private final LongSupplier nanoClock;
  private final AtomicLong totalBytes = new AtomicLong();
  private final Set<Transfer> transfers = ConcurrentHashMap.newKeySet();
  private long nextSearchNanos;

  public BufferBudget(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    nextSearchNanos = nanoClock.getAsLong();
  }

  /** The requests or responses of one connection or stream, one after another. */
  public final class Transfer {
    private final Runnable abort;
    private final AtomicLong sizeBytes = new AtomicLong();
    private volatile long startNanos;

    private Transfer(Runnable abort) {
      this.abort = abort;
    }

    /** Counts a part. If that returns false, the transfer exceeds the budget and must end. */
    public boolean reserveBytes(long partBytes) {
      long transferBytes = sizeBytes.addAndGet(partBytes);
      if (transferBytes == partBytes) {
        startNanos = nanoClock.getAsLong();
        transfers.add(this);
      }
      long maxBytes =
          transferBytes > MAX_SMALL_TRANSFER_BYTES
              ? MAX_TOTAL_BYTES
              : MAX_TOTAL_BYTES_FOR_SMALL_TRANSFERS;
      if (totalBytes.addAndGet(partBytes) > maxBytes) {
        abortStalledTransfers();
        return totalBytes.get() <= maxBytes;
      }
      return true;
    }

    /** Call when the transfer is complete or its buffers are discarded. */
    public void releaseBytes() {
      if (transfers.remove(this)) {
        totalBytes.addAndGet(-sizeBytes.getAndSet(0));
      }
    }
  }

  /** {@code abort} may run on any thread, and must lead to the release of the buffers. */
  public Transfer createTransfer(Runnable abort) {
    return new Transfer(abort);
  }

  public long getTotalBytes() {
    return totalBytes.get();
  }

  /** Frees up to half of the budget, so that the next search is not needed at once. */
  private synchronized void abortStalledTransfers() {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - nextSearchNanos < 0) {
      return;
    }
    nextSearchNanos = nowNanos + SEARCH_INTERVAL_NANOS;
    record Candidate(Transfer transfer, long sizeBytes) {}
    List<Candidate> stalled =
        transfers.stream()
            .filter(transfer -> nowNanos - transfer.startNanos > STALL_TIMEOUT_NANOS)
            .map(transfer -> new Candidate(transfer, transfer.sizeBytes.get()))
            .sorted(Comparator.comparingLong(Candidate::sizeBytes).reversed())
            .toList();
    for (Candidate candidate : stalled) {
      if (totalBytes.get() > MAX_TOTAL_BYTES / 2) {
        candidate.transfer().releaseBytes();
        candidate.transfer().abort.run();
      }
    }
  }
}
