package io.tierflow.audit;

import io.tierflow.audit.faults.ArchivePoints;
import io.tierflow.audit.faults.Backups;
import io.tierflow.audit.faults.Exporter;
import io.tierflow.audit.faults.Fault;
import io.tierflow.audit.faults.FaultInjector;
import io.tierflow.audit.faults.FaultLog;
import io.tierflow.audit.faults.LocalCluster;
import io.tierflow.audit.faults.RestorePoints;
import io.tierflow.audit.faults.Restores;
import io.tierflow.audit.faults.RollingUpgrade;
import io.tierflow.audit.history.BackupWindow;
import io.tierflow.audit.history.HistoryFiles;
import io.tierflow.audit.recorder.Recorder;
import io.tierflow.audit.recorder.RestoreRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command {@code audit local}. */
@Command(
    name = "local",
    description =
        "Starts a local cluster, records under random faults and resizes, restores its backups,"
            + " and checks the history.")
final class LocalAudit implements Callable<Integer> {
  private static final List<String> HISTORY_LEVELS = List.of("instances", "elements", "variables");
  private static final int MAX_RESTORED_NODE_COUNT = 4;
  private static final int MAX_RESTORED_PARTITION_COUNT = 9;

  /** A later restore would let the messages expire that the point has buffered. */
  private static final Duration MAX_POINT_AGE = Duration.ofMinutes(6);

  /** {@code option} selects the point for {@code tierflow restore}. */
  private record PendingRestore(BackupWindow point, String option, Instant deadline) {}

  @Mixin RecordingOptions options = new RecordingOptions();

  @Option(names = "--nodes", paramLabel = "N", description = "At least 3. Default: 3.")
  int nodeCount = 3;

  @Option(names = "--base-port", paramLabel = "PORT", description = "Default: 26500.")
  int basePort = 26_500;

  @Option(names = "--seed", paramLabel = "SEED", description = "Seeds the faults. Default: 1.")
  long seed = 1;

  @Option(
      names = "--tierflow",
      defaultValue = "${sys:audit.home}/bin/tierflow",
      paramLabel = "FILE",
      description = "The launcher of the version to audit.")
  Path launcher = Path.of("");

  @Option(
      names = "--next-tierflow",
      paramLabel = "FILE",
      description =
          "The launcher of the next release, to which the cluster rolls between the faults.")
  @Nullable Path nextLauncher;

  @Option(names = "--zones", description = "Spread the nodes over three zones.")
  boolean hasZones;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "Default: all of ${COMPLETION-CANDIDATES} that --nodes and --zones allow.")
  @Nullable List<Fault> selectedFaults;

  @Option(
      names = "--libfaketime",
      paramLabel = "FILE",
      description = "The library that STEP_CLOCKS needs. Default: ${DEFAULT-VALUE}.")
  Path libfaketime = Path.of("/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1");

  @Option(
      names = "--restores",
      paramLabel = "N",
      description = "How many of the last backups are restored. 0 takes none. Default: 2.")
  int restoreCount = 2;

  @Option(
      names = "--archive",
      description = "Restore points of the log archive instead of backups.")
  boolean isArchiving;

  @Option(names = "--no-events", description = "Run no export, and count nothing in the index.")
  boolean isSkippingEvents;

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.filtersBatchesByVariable = nextLauncher == null;
    Path clusterDirectory = options.outputDirectory.resolve("cluster");
    if (nodeCount < 3 || Files.exists(clusterDirectory)) {
      throw new IllegalArgumentException(
          "--nodes must be at least 3, and " + clusterDirectory + " must not exist");
    }
    List<Fault> faults = selectFaults();
    List<PendingRestore> restores;
    try (LocalCluster cluster =
        new LocalCluster(
            launcher,
            clusterDirectory,
            nodeCount,
            basePort,
            faults.contains(Fault.STEP_CLOCKS) ? libfaketime : null,
            Map.of())) {
      restores = recordUnderFaults(cluster, faults);
    }
    Random random = new Random(seed);
    for (PendingRestore restore : restores) {
      if (Instant.now().isBefore(restore.deadline())) {
        recordRestore(restore, random);
      }
    }
    return new Main()
        .checkHistory(options.outputDirectory, Main.parseDuration(Main.DEFAULT_CLOCK_TOLERANCE));
  }

  private List<Fault> selectFaults() {
    List<Fault> faults =
        selectedFaults != null
            ? selectedFaults
            : Stream.of(Fault.values())
                .filter(fault -> fault.isPossible(nodeCount, hasZones))
                .toList();
    if (!faults.stream().allMatch(fault -> fault.isPossible(nodeCount, hasZones))) {
      throw new IllegalArgumentException(
          "The faults TAKEOVER* and OVERLAPPING_OUTAGES need --nodes of at least 5, and ZONE_* need --zones");
    }
    if (faults.contains(Fault.STEP_CLOCKS) && !Files.exists(libfaketime)) {
      throw new IllegalArgumentException(
          "STEP_CLOCKS needs "
              + libfaketime
              + "; install libfaketime, or set --libfaketime or --faults");
    }
    return faults;
  }

  private List<PendingRestore> recordUnderFaults(LocalCluster cluster, List<Fault> faults)
      throws IOException, InterruptedException {
    if (faults.stream().anyMatch(Fault::deletesTokens)) {
      cluster.useTokenDirectories();
    }
    if (hasZones) {
      cluster.useZones();
    }
    cluster.startNodes();
    cluster.initCluster();
    Recorder recorder =
        options.startRecorder(cluster.getAddresses(), List.of(cluster.getDuplicateAddress()));
    FaultLog faultLog = FaultLog.createEmpty();
    RestorePoints points =
        isArchiving
            ? new ArchivePoints(cluster, recorder, getBackupLocation(), seed)
            : new Backups(cluster, recorder, faultLog, getBackupLocation());
    Exporter exporter =
        new Exporter(cluster, new HistoryFiles(options.outputDirectory), faultLog, seed);
    if (!isSkippingEvents) {
      exporter.startExport();
    }
    Random random = new Random(seed);
    new FaultInjector(cluster, recorder, faultLog, seed)
        .injectFaults(
            faults,
            options.duration,
            new RollingUpgrade(cluster, faultLog, launcher, nextLauncher),
            () -> {
              if (!isSkippingEvents) {
                String level = HISTORY_LEVELS.get(random.nextInt(HISTORY_LEVELS.size()));
                cluster.runOperation("history", "set", "--level=" + level);
              }
              if (restoreCount > 0) {
                points.addPoint();
              }
            });
    recorder.drainCases();
    List<PendingRestore> restores = new ArrayList<>();
    try {
      if (!isSkippingEvents) {
        recorder.recordCounts();
        exporter.finishExport();
      }
      if (restoreCount > 0) {
        for (BackupWindow point : points.finishPoints(restoreCount)) {
          Duration age = Duration.ofNanos((recorder.getMicros() - point.startMicros()) * 1000);
          restores.add(
              new PendingRestore(
                  point,
                  points.getRestoreOption(point),
                  Instant.now().plus(MAX_POINT_AGE).minus(age)));
        }
      }
    } catch (IOException exception) {
      faultLog.addRecoveryFailure("after the load: " + exception.getMessage());
    }
    recorder.finishRecording(faultLog.faultCounts(), faultLog.recoveryFailures());
    return restores;
  }

  private Path getBackupLocation() {
    return options.outputDirectory.resolve("backups").toAbsolutePath();
  }

  private void recordRestore(PendingRestore restore, Random random)
      throws IOException, InterruptedException {
    HistoryFiles files = new HistoryFiles(options.outputDirectory);
    BackupWindow backup = restore.point();
    int partitionCount = random.nextInt(1, MAX_RESTORED_PARTITION_COUNT + 1);
    try (LocalCluster cluster =
        new LocalCluster(
            Objects.requireNonNullElse(nextLauncher, launcher),
            files.getRestoreFiles(backup.id()).directory().resolve("cluster"),
            random.nextInt(1, MAX_RESTORED_NODE_COUNT + 1),
            basePort,
            null,
            Map.of("partitions", String.valueOf(partitionCount), "warm-up", "0s"))) {
      cluster.startNodes();
      cluster.initCluster();
      Restores.restorePoint(getBackupLocation(), restore.option(), cluster, random);
      new RestoreRecorder(options.createSettings(cluster.getAddresses(), List.of()), files, backup)
          .recordRestoredCluster();
    }
  }
}
