package io.tierflow.audit.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.audit.history.HistoryFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Runs {@code tierflow export} into the history. Independently of the nodes' faults, it stops
 * reading the output, and kills the command and starts it again later.
 */
public final class Exporter {
  private static final String CONSUMER = "audit";
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(3);

  private final LocalCluster cluster;
  private final HistoryFiles files;
  private final FaultLog faultLog;
  private final Random random;
  private final CountDownLatch faultsEnded = new CountDownLatch(1);
  private final CountDownLatch caughtUp = new CountDownLatch(1);
  private final BackgroundTask supervisor = new BackgroundTask();
  private volatile boolean isStalled;

  public Exporter(LocalCluster cluster, HistoryFiles files, FaultLog faultLog, long seed) {
    this.cluster = cluster;
    this.files = files;
    this.faultLog = faultLog;
    random = new Random(seed);
  }

  public void startExport() {
    supervisor.startAction(this::runExports);
  }

  /** Ends the faults, and stops the export once it has written every committed event. */
  public void finishExport() throws IOException, InterruptedException {
    faultsEnded.countDown();
    try {
      awaitCursor();
    } finally {
      caughtUp.countDown();
      supervisor.awaitEnd();
    }
  }

  private void awaitCursor() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
    long targetCheckpoint = Long.MAX_VALUE;
    Optional<JsonNode> status = Optional.empty();
    while (System.nanoTime() < deadlineNanos && supervisor.isRunning()) {
      status = cluster.runJsonCommand("history", "status");
      if (status.isPresent()) {
        targetCheckpoint = Math.min(targetCheckpoint, status.get().required("checkpoint").asLong());
        for (JsonNode consumer : status.get().required("consumers")) {
          if (consumer.required("name").asText().equals(CONSUMER)
              && consumer.required("checkpoint").asLong() >= targetCheckpoint) {
            return;
          }
        }
      }
      Thread.sleep(2000);
    }
    throw new IOException("the export did not catch up within " + CATCH_UP_TIMEOUT + ": " + status);
  }

  private void runExports() throws IOException, InterruptedException {
    for (int runIndex = 0; caughtUp.getCount() > 0; runIndex++) {
      Process process = cluster.startCommand("export", "--consumer=" + CONSUMER);
      OutputStream file = Files.newOutputStream(files.getExportFile(runIndex));
      BackgroundTask copier = new BackgroundTask();
      copier.startAction(() -> copyOutput(process.getInputStream(), file));
      if (!sleepUnlessEnded(10_000, 40_000) && random.nextBoolean()) {
        faultLog.countFault("EXPORT_STALL");
        isStalled = true;
        sleepUnlessEnded(5000, 40_000);
        isStalled = false;
        sleepUnlessEnded(0, 10_000);
      }
      if (faultsEnded.getCount() == 0) {
        caughtUp.await();
      } else {
        faultLog.countFault("EXPORT_KILL");
      }
      if (!process.isAlive()) {
        throw new IOException("the export exited by itself with code " + process.exitValue());
      }
      // Unlike Process.destroyForcibly, this leaves the pipe open. What it holds counts as written.
      process.toHandle().destroyForcibly();
      copier.awaitEnd();
      sleepUnlessEnded(0, 30_000);
    }
  }

  private void copyOutput(InputStream pipe, OutputStream file)
      throws IOException, InterruptedException {
    try (pipe;
        file) {
      byte[] buffer = new byte[64 * 1024];
      for (int length; (length = pipe.read(buffer)) >= 0; ) {
        file.write(buffer, 0, length);
        while (isStalled) {
          Thread.sleep(100);
        }
      }
    }
  }

  /** Returns whether the faults have ended. */
  private boolean sleepUnlessEnded(long minMillis, long maxMillis) throws InterruptedException {
    return faultsEnded.await(random.nextLong(minMillis, maxMillis), TimeUnit.MILLISECONDS);
  }
}
