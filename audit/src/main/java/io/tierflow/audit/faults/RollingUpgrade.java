package io.tierflow.audit.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows docs/upgrade.md one step at a time, so that faults meet a cluster of two releases. The
 * first zone or node also goes back to the old release once.
 */
public final class RollingUpgrade {
  private record Restart(List<Integer> nodeIds, Path launcher, String name) {}

  private final LocalCluster cluster;
  private final FaultLog faultLog;
  private final Queue<Restart> restarts = new ArrayDeque<>();
  private final BackgroundTask finalization = new BackgroundTask();
  private volatile boolean isFinalized;

  /** Without {@code nextLauncher}, there is nothing to do. */
  public RollingUpgrade(
      LocalCluster cluster, FaultLog faultLog, Path launcher, @Nullable Path nextLauncher) {
    this.cluster = cluster;
    this.faultLog = faultLog;
    isFinalized = nextLauncher == null;
    if (nextLauncher != null) {
      List<List<Integer>> zones =
          IntStream.range(0, cluster.getAddresses().size())
              .mapToObj(cluster::getZone)
              .distinct()
              .toList();
      zones.forEach(zone -> restarts.add(new Restart(zone, nextLauncher, "UPGRADE")));
      restarts.add(new Restart(zones.getFirst(), launcher, "DOWNGRADE"));
      restarts.add(new Restart(zones.getFirst(), nextLauncher, "UPGRADE"));
    }
  }

  /** Restarts the next nodes with the other release. Returns false if none is left. */
  boolean restartNextNodes() throws IOException, InterruptedException {
    Restart restart = restarts.poll();
    if (restart == null) {
      return false;
    }
    String ids = restart.nodeIds().stream().map(String::valueOf).collect(Collectors.joining(","));
    if (!cluster.runOperation("node", "can-stop", "--id=" + ids, "--wait")) {
      throw new IOException("'node can-stop --wait' failed for the nodes " + ids);
    }
    System.err.println(restart.name() + " of the nodes " + ids);
    faultLog.countFault(restart.name());
    cluster.signalNodes("TERM", restart.nodeIds());
    cluster.setLauncher(restart.nodeIds(), restart.launcher());
    cluster.startNodes();
    return true;
  }

  /** Returns at once, so that the finalization races with the next fault. */
  void startFinalization() {
    if (restarts.isEmpty() && !isFinalized && !finalization.isRunning()) {
      finalization.startAction(this::finalizeUpgrade);
    }
  }

  /** Needs a healthy cluster with no restart left. */
  void finishUpgrade() throws IOException, InterruptedException {
    finalization.awaitEnd();
    if (!isFinalized && !finalizeUpgrade()) {
      throw new IOException("'upgrade finalize' failed without a fault");
    }
  }

  private boolean finalizeUpgrade() throws IOException, InterruptedException {
    isFinalized = cluster.runOperation("upgrade", "finalize");
    faultLog.countFault(isFinalized ? "FINALIZATION_COMPLETED" : "FINALIZATION_INTERRUPTED");
    return isFinalized;
  }
}
