package io.tierflow.engine;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Counts the work of successful transactions, apart from reads of definitions. */
final class Statistics {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  long transactionCount;
  long attemptCount;
  long readCount;
  long putCount;
  long deleteCount;
  long writtenBytes;
  long slotCommandCount;

  long maxMutationCount;
  long scannedRangeCount;
  long scannedRecordCount;
  long totalWork;
  long maxWork;
  long maxLoopWork;
  long maxReadBytes;
  long timeOffsetReadCount;
  long slotCommandBytes;

  /** Of one transaction, while it is not parked. */
  long maxAttemptCount;

  private long elapsedNanos;
  private long allocatedBytes;

  /** Reads, puts, deletes and written bytes per kind. */
  private final Map<RecordKind, long[]> countsByKind = new TreeMap<>();

  void resetCounters() {
    attemptCount = transactionCount = readCount = putCount = deleteCount = 0;
    writtenBytes = slotCommandCount = maxMutationCount = elapsedNanos = allocatedBytes = 0;
    scannedRangeCount = scannedRecordCount = totalWork = maxWork = maxLoopWork = maxReadBytes = 0;
    timeOffsetReadCount = slotCommandBytes = maxAttemptCount = 0;
    countsByKind.clear();
  }

  /** Runs one attempt of a transaction, and adds its CPU time and allocation. */
  void measureAttempt(Consumer<Transaction> body, Transaction transaction) {
    attemptCount++;
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    body.accept(transaction);
    elapsedNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
    allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
  }

  void addTransaction(MemoryTransaction transaction) {
    transactionCount++;
    totalWork += transaction.getWorkMeter().getWork();
    maxWork = Math.max(maxWork, transaction.getWorkMeter().getWork());
    maxLoopWork = Math.max(maxLoopWork, transaction.getWorkMeter().getLoopWork());
    maxReadBytes = Math.max(maxReadBytes, transaction.getWorkMeter().getReadBytes());
    readCount += transaction.readKeys.size();
    maxMutationCount = Math.max(maxMutationCount, transaction.writes.size());
    transaction.readKeys.forEach(key -> getCounts(key)[0]++);
    transaction.writes.forEach((key, value) -> {
      int byteCount = key.size() + (value == null ? 0 : value.size());
      putCount += value == null ? 0 : 1;
      deleteCount += value == null ? 1 : 0;
      writtenBytes += byteCount;
      getCounts(key)[value == null ? 2 : 1]++;
      getCounts(key)[3] += byteCount;
    });
  }

  String formatTotals(double itemCount) {
    return "%.2f transactions, %.2f reads, %.3f seeks, %.2f puts, %.2f deletes, %.0f bytes written, %.1f us, %.0f bytes allocated"
        .formatted(
            transactionCount / itemCount,
            readCount / itemCount,
            scannedRangeCount / itemCount,
            putCount / itemCount,
            deleteCount / itemCount,
            writtenBytes / itemCount,
            elapsedNanos / itemCount / 1_000,
            allocatedBytes / itemCount);
  }

  String formatKinds(double itemCount) {
    StringBuilder table = new StringBuilder();
    countsByKind.forEach((kind, counts) ->
        table.append(
            "%-16s %.3f reads, %.3f puts, %.3f deletes, %4.0f bytes%n"
                .formatted(
                    kind,
                    counts[0] / itemCount,
                    counts[1] / itemCount,
                    counts[2] / itemCount,
                    counts[3] / itemCount)));
    return table.toString();
  }

  private long[] getCounts(ByteString key) {
    return countsByKind.computeIfAbsent(RecordKind.getKind(key), _ -> new long[4]);
  }
}
