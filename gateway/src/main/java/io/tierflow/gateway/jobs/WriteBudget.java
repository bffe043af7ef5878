package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.protocol.Limits;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the bytes of jobs that wait in the gateway for their clients to read. The streams of a job
 * type share one account, and its polls another. An account is full once it holds as much as is
 * left of the whole budget, so clients that stop reading leave space for other accounts.
 */
final class WriteBudget {
  private static final long MAX_BYTES = 16L * Limits.MAX_PAYLOAD_BYTES;

  /** A client of a full account is disconnected once it has not read its jobs for this long. */
  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** The workers that share a part of the budget. */
  record Account(String jobType, boolean isStreaming) {}

  private record Buffer(long sizeBytes, long sinceNanos) {}

  private final JobHost host;
  private final Map<Worker, Buffer> buffersByWorker = new LinkedHashMap<>();
  private final Map<Account, Long> bytesByAccount = new HashMap<>();
  private long totalBytes;

  WriteBudget(JobHost host) {
    this.host = host;
  }

  boolean isEmpty() {
    return buffersByWorker.isEmpty();
  }

  boolean isFull(Account account) {
    return totalBytes > 0 && bytesByAccount.getOrDefault(account, 0L) >= MAX_BYTES - totalBytes;
  }

  /** Returns whether any account may have become full, or stopped being full. */
  boolean setBufferedBytes(Worker worker, long sizeBytes) {
    Buffer previous = buffersByWorker.get(worker);
    long difference = sizeBytes - (previous == null ? 0 : previous.sizeBytes());
    if (sizeBytes == 0) {
      buffersByWorker.remove(worker);
    } else {
      long sinceNanos = previous == null ? host.getNanos() : previous.sinceNanos();
      buffersByWorker.put(worker, new Buffer(sizeBytes, sinceNanos));
    }
    if (bytesByAccount.merge(worker.account, difference, Long::sum) == 0) {
      bytesByAccount.remove(worker.account);
    }
    totalBytes += difference;
    return Math.max(totalBytes, totalBytes - difference) >= MAX_BYTES / 2;
  }

  void disconnectStalledWorkers() {
    long cutoffNanos = host.getNanos() - STALL_TIMEOUT_NANOS;
    List<Worker> stalled =
        buffersByWorker.entrySet().stream()
            .takeWhile(entry -> entry.getValue().sinceNanos() <= cutoffNanos)
            .map(Map.Entry::getKey)
            .filter(worker -> isFull(worker.account))
            .toList();
    for (Worker worker : stalled) {
      worker.close();
      worker.setBufferedBytes(0);
      host.deferCallback(worker.receiver::onStalled);
    }
  }
}
