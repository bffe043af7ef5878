package io.tierflow.audit.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.audit.history.BackupWindow;
import io.tierflow.audit.recorder.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;

/** Takes backups while faults happen, and restores them into other clusters. */
public final class Backups {
  /** A later restore would let the messages expire that the backup has buffered. */
  private static final Duration MAX_AGE = Duration.ofMinutes(6);

  private static final Duration RESTORE_TIMEOUT = Duration.ofMinutes(3);

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final FaultLog faultLog;
  private final Path location;
  private final BackgroundTask creation = new BackgroundTask();
  private final List<BackupWindow> completed = new CopyOnWriteArrayList<>();

  public Backups(LocalCluster cluster, Recorder recorder, FaultLog faultLog, Path location) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.faultLog = faultLog;
    this.location = location.toAbsolutePath();
  }

  /** Returns at once, and does nothing while the previous command runs. */
  public void startBackup() throws IOException, InterruptedException {
    if (!creation.isRunning()) {
      creation.awaitEnd();
      creation.startAction(() -> {
        Optional<BackupWindow> backup = createBackup();
        backup.ifPresent(completed::add);
        faultLog.countFault(backup.isPresent() ? "BACKUP_COMPLETED" : "BACKUP_INTERRUPTED");
      });
    }
  }

  /** One backup runs at a time, so a last one shows that none is stuck. */
  public void finishBackups() throws IOException, InterruptedException {
    creation.awaitEnd();
    if (createBackup().isEmpty()) {
      throw new IOException("a backup failed without a fault");
    }
  }

  /** Returns nothing if the backup has failed, or the command has lost all nodes. */
  private Optional<BackupWindow> createBackup() throws IOException, InterruptedException {
    long startMicros = recorder.getMicros();
    Optional<JsonNode> result =
        cluster.runJsonCommand("backup", "create", "--wait", "--to=" + location);
    return result.map(backup ->
        new BackupWindow(backup.required("id").asText(), startMicros, recorder.getMicros()));
  }

  /** Returns the completed backups, the newest first. */
  public List<BackupWindow> getCompleted() {
    return List.copyOf(completed).reversed();
  }

  public boolean isTooOld(BackupWindow backup) {
    return recorder.getMicros() - backup.startMicros() > MAX_AGE.toNanos() / 1000;
  }

  /** Restores {@code backup} into the new cluster, and kills one of its nodes meanwhile. */
  public void restoreBackup(BackupWindow backup, LocalCluster target, Random random)
      throws IOException, InterruptedException {
    int nodeCount = target.getAddresses().size();
    System.err.printf("%s restore of %s into %d nodes%n", Instant.now(), backup.id(), nodeCount);
    String source = "--from=" + location;
    String id = "--backup=" + backup.id();
    repeatCommand(target, "restore", source, id);
    Thread.sleep(random.nextLong(2000));
    target.signalNodes("KILL", List.of(random.nextInt(nodeCount)));
    target.startNodes();
    repeatCommand(target, "restore", source, id, "--wait");
    repeatCommand(target, "restore", "finish");
  }

  private static void repeatCommand(LocalCluster target, String... words)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RESTORE_TIMEOUT.toNanos();
    while (!target.runOperation(words)) {
      target.checkNodesRun();
      if (System.nanoTime() > deadlineNanos) {
        throw new IOException(List.of(words) + " failed for " + RESTORE_TIMEOUT);
      }
      Thread.sleep(1000);
    }
  }
}
