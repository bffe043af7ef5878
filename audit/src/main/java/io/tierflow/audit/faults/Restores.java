package io.tierflow.audit.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;

/** Restores a new cluster, and kills one of its nodes meanwhile. */
public final class Restores {
  private static final Duration RESTORE_TIMEOUT = Duration.ofMinutes(3);

  private Restores() {}

  /** {@code selection} is the option that selects the point. */
  public static void restorePoint(
      Path location, String selection, LocalCluster target, Random random)
      throws IOException, InterruptedException {
    int nodeCount = target.getAddresses().size();
    System.err.printf("%s restore %s into %d nodes%n", Instant.now(), selection, nodeCount);
    String source = "--from=" + location;
    repeatCommand(target, "restore", source, selection);
    Thread.sleep(random.nextLong(2000));
    target.signalNodes("KILL", List.of(random.nextInt(nodeCount)));
    target.startNodes();
    repeatCommand(target, "restore", source, selection, "--wait");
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
