package io.tierflow.audit.faults;

import io.tierflow.audit.history.BackupWindow;
import io.tierflow.audit.recorder.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Archives the log after one backup, so that a restore replays it through all earlier faults. */
public final class ArchivePoints implements RestorePoints {
  /** The time of a point is from the nodes' clocks, which a fault can advance by about a second. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofMillis(1500);

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final Path location;
  private final Random random;
  private final List<Instant> targetTimes = new ArrayList<>();

  public ArchivePoints(LocalCluster cluster, Recorder recorder, Path location, long seed) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.location = location;
    random = new Random(seed);
  }

  @Override
  public void addPoint() throws IOException, InterruptedException {
    if (targetTimes.isEmpty()
        && !cluster.runOperation(
            "backup", "schedule", "--to=" + location, "--every=24h", "--archive", "--wait")) {
      throw new IOException("the archive did not start");
    }
    targetTimes.add(Instant.now().plusMillis(random.nextLong(3000, 15_000)));
  }

  /** A point begins after the previous one has ended. */
  @Override
  public List<BackupWindow> finishPoints(int maxCount) throws IOException, InterruptedException {
    List<BackupWindow> points = new ArrayList<>();
    for (Instant targetTime : targetTimes.reversed().stream().limit(maxCount).toList()) {
      Instant time = findPointTime(targetTime);
      if (points.stream().noneMatch(point -> point.id().equals(time.toString()))) {
        points.add(
            new BackupWindow(
                time.toString(),
                convertToMicros(findPointTime(time.minusMillis(1)).minus(CLOCK_TOLERANCE)),
                convertToMicros(time.plus(CLOCK_TOLERANCE))));
      }
    }
    return points;
  }

  @Override
  public String getRestoreOption(BackupWindow point) {
    return "--time=" + point.id();
  }

  private Instant findPointTime(Instant maxTime) throws IOException, InterruptedException {
    return cluster
        .runOfflineJsonCommand("backup", "verify", "--from=" + location, "--time=" + maxTime)
        .map(point -> Instant.parse(point.required("time").asText()))
        .orElseThrow(() -> new IOException("the archive has no valid point up to " + maxTime));
  }

  private long convertToMicros(Instant time) {
    return recorder.getMicros() - Duration.between(time, Instant.now()).toNanos() / 1000;
  }
}
