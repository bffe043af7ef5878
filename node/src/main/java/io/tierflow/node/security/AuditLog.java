package io.tierflow.node.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends JSON lines to a file, on a thread of its own. It drops no line: while writes fail, lines
 * are queued, and callers must refuse audited calls once {@link #isFull}. Thread-safe.
 */
final class AuditLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final long MAX_QUEUED_BYTES = 16 << 20;
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final Path file;
  private final Queue<byte[]> lines = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("audit-log").factory());

  /** Throws IOException if {@code file} cannot be written. */
  AuditLog(Path file) throws IOException {
    this.file = file;
    writeLines(List.of());
  }

  boolean isFull() {
    return queuedBytes.get() > MAX_QUEUED_BYTES;
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  void appendRecord(ObjectNode record) {
    byte[] line = (record + "\n").getBytes(UTF_8);
    queuedBytes.addAndGet(line.length);
    lines.add(line);
    try {
      writer.execute(this::writeQueuedLines);
    } catch (RejectedExecutionException _) {
      LOG.warn("The audit log is closed, and lacks {}", record);
    }
  }

  private void writeQueuedLines() {
    List<byte[]> batch = new ArrayList<>();
    for (byte[] line = lines.poll(); line != null; line = lines.poll()) {
      batch.add(line);
    }
    for (int attempt = 0; !batch.isEmpty(); attempt++) {
      try {
        writeLines(batch);
        queuedBytes.addAndGet(-batch.stream().mapToLong(line -> line.length).sum());
        return;
      } catch (IOException failure) {
        if (attempt == 0) {
          LOG.error("Cannot write the audit log {}: {}", file, failure.toString());
          // Ends a line that the failure has cut off.
          batch.set(0, ("\n" + new String(batch.getFirst(), UTF_8)).getBytes(UTF_8));
          queuedBytes.incrementAndGet();
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    }
  }

  /** Opens the file for each batch, so that a rotation only has to rename it. */
  private void writeLines(List<byte[]> batch) throws IOException {
    try (OutputStream output = Files.newOutputStream(file, CREATE, APPEND)) {
      for (byte[] line : batch) {
        output.write(line);
      }
    }
  }

  @Override
  public void close() {
    writer.shutdown();
    if (!Uninterruptibles.awaitTerminationUninterruptibly(writer, CLOSE_TIMEOUT)) {
      LOG.error("The audit log {} lacks its last {} bytes", file, queuedBytes.get());
    }
  }
}
