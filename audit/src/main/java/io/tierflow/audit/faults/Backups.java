package io.tierflow.audit.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.audit.history.BackupWindow;
import io.tierflow.audit.recorder.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/** Starts a backup before each fault. */
public final class Backups implements RestorePoints {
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
    this.location = location;
  }

  /** Returns at once, and does nothing while the previous command runs. */
  @Override
  public void addPoint() throws IOException, InterruptedException {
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
  @Override
  public List<BackupWindow> finishPoints(int maxCount) throws IOException, InterruptedException {
    creation.awaitEnd();
    if (createBackup().isEmpty()) {
      throw new IOException("a backup failed without a fault");
    }
    return completed.reversed().stream().limit(maxCount).toList();
  }

  /** Returns nothing if the backup has failed, or the command has lost all nodes. */
  private Optional<BackupWindow> createBackup() throws IOException, InterruptedException {
    long startMicros = recorder.getMicros();
    Optional<JsonNode> result =
        cluster.runJsonCommand("backup", "create", "--wait", "--to=" + location);
    return result.map(backup ->
        new BackupWindow(backup.required("id").asText(), startMicros, recorder.getMicros()));
  }

  @Override
  public String getRestoreOption(BackupWindow point) {
    return "--backup=" + point.id();
  }
}
