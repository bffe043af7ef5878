package io.tierflow.node.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends JSON lines to a file and syncs them, on a thread of its own. It drops no line: while
 * writes fail, lines are queued, and callers must refuse audited calls once {@link #isFull}.
 * Thread-safe.
 */
final class AuditLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final long MAX_QUEUED_BYTES = 16 << 20;
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  /** A call that waits for a stalled disk is refused before its client gives up. */
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(5);

  private record Line(byte[] bytes, CompletableFuture<Boolean> isSynced) {}

  private final Path file;
  private final Queue<Line> lines = new ConcurrentLinkedQueue<>();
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
    queueLine(record, new CompletableFuture<>());
  }

  /**
   * The result is true once {@code record} is on disk, and false if the next write fails or takes
   * too long. The caller's {@code heldBytes} count as queued until then.
   */
  CompletableFuture<Boolean> appendAndSync(ObjectNode record, long heldBytes) {
    CompletableFuture<Boolean> isSynced = new CompletableFuture<>();
    queuedBytes.addAndGet(heldBytes);
    queueLine(record, isSynced);
    return isSynced
        .completeOnTimeout(false, SYNC_TIMEOUT.toMillis(), MILLISECONDS)
        .whenComplete((_, _) -> queuedBytes.addAndGet(-heldBytes));
  }

  private void queueLine(ObjectNode record, CompletableFuture<Boolean> isSynced) {
    byte[] bytes = (record + "\n").getBytes(UTF_8);
    queuedBytes.addAndGet(bytes.length);
    lines.add(new Line(bytes, isSynced));
    try {
      writer.execute(this::writeQueuedLines);
    } catch (RejectedExecutionException _) {
      LOG.warn("The audit log is closed, and lacks {}", record);
      isSynced.complete(false);
    }
  }

  private void writeQueuedLines() {
    List<Line> batch = new ArrayList<>();
    for (int attempt = 0; !batch.isEmpty() || !lines.isEmpty(); attempt++) {
      for (Line line = lines.poll(); line != null; line = lines.poll()) {
        batch.add(line);
      }
      try {
        writeLines(batch);
        queuedBytes.addAndGet(-batch.stream().mapToLong(line -> line.bytes().length).sum());
        batch.forEach(line -> line.isSynced().complete(true));
        return;
      } catch (IOException failure) {
        if (attempt == 0) {
          LOG.error("Cannot write the audit log {}: {}", file, failure.toString());
        }
        batch.forEach(line -> line.isSynced().complete(false));
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    }
  }

  /** Opens the file for each batch, so that a rotation only has to rename it. */
  private void writeLines(List<Line> batch) throws IOException {
    // A pipe or a terminal cannot be synced.
    boolean isRegularFile = Files.isRegularFile(file) || Files.notExists(file);
    try (FileChannel channel = FileChannel.open(file, CREATE, APPEND)) {
      if (isRegularFile && channel.size() == 0) {
        try (FileChannel directory = FileChannel.open(file.toRealPath().getParent())) {
          directory.force(true);
        }
      }
      OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel));
      if (isRegularFile && hasPartialLine()) {
        output.write('\n');
      }
      for (Line line : batch) {
        output.write(line.bytes());
      }
      output.flush();
      if (isRegularFile) {
        channel.force(false);
      }
    }
  }

  /** A failed write or a power loss can cut a line off. */
  private boolean hasPartialLine() throws IOException {
    if (!Files.isReadable(file)) {
      return false;
    }
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      input.seek(Math.max(0, input.length() - 1));
      int lastByte = input.read();
      return lastByte != -1 && lastByte != '\n';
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
