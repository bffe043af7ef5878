package io.tierflow.audit.faults;

import io.tierflow.audit.history.ClusterStatus;
import io.tierflow.audit.recorder.HttpQueries;
import io.tierflow.audit.recorder.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Injects one random fault at a time, and waits until the cluster is healthy after each. */
public final class FaultInjector {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  /** Counts from the start of the process. */
  private static final Duration SERVING_TIMEOUT = Duration.ofSeconds(10);

  /** Counts from the start of the process, which also catches up before it is promoted. */
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(30);

  /** Covers the 10 s between two deployments, and the same time for the deployment itself. */
  private static final Duration CUT_PROGRESS_TIMEOUT = Duration.ofSeconds(20);

  /** Exceeds the 10 s after which a group stops waiting for a silent voter. */
  private static final long LONG_OUTAGE_MILLIS = 20_000;

  private static final int OUTAGE_COUNT = 8;

  private static final Duration DUPLICATE_EXIT_TIMEOUT = Duration.ofSeconds(40);

  /** Steps of at most 1 s are followed, so they are not among these. */
  private static final List<Integer> CLOCK_STEPS_SECONDS =
      List.of(3, 20, 3600, 31_536_000, -3, -3600);

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final HttpQueries queries;
  private final Random random;
  private final List<Integer> allNodeIds;
  private final FaultLog faultLog;

  public FaultInjector(LocalCluster cluster, Recorder recorder, FaultLog faultLog, long seed) {
    this.faultLog = faultLog;
    this.recorder = recorder;
    this.cluster = cluster;
    queries = new HttpQueries(cluster.getAddresses());
    random = new Random(seed);
    allNodeIds = IntStream.range(0, cluster.getAddresses().size()).boxed().toList();
  }

  /**
   * Goes through {@code faults} in random order, repeatedly. Stops if the cluster stays unhealthy.
   */
  public void injectFaults(
      List<Fault> faults, Duration duration, RollingUpgrade upgrade, Action beforeFault)
      throws InterruptedException {
    long endNanos = System.nanoTime() + duration.toNanos();
    List<Fault> remainingFaults = new ArrayList<>();
    String description = "the start";
    try {
      for (ClusterStatus status = waitUntilHealthy();
          System.nanoTime() < endNanos;
          status = waitUntilHealthy()) {
        description = "a step of the upgrade";
        if (upgrade.restartNextNodes()) {
          status = waitUntilHealthy();
        }
        if (remainingFaults.isEmpty()) {
          remainingFaults.addAll(faults);
        }
        Fault fault = remainingFaults.remove(random.nextInt(remainingFaults.size()));
        int victimId =
            random.nextBoolean() ? status.findControlLeader() : random.nextInt(allNodeIds.size());
        description =
            "%s of node %d (control leader %d)"
                .formatted(fault, victimId, status.findControlLeader());
        faultLog.countFault(fault.name());
        setBackgroundDelays();
        if (fault.needsDiskCopy()) {
          cluster.saveDisk(victimId);
          sleepBetween(2000, 6000);
          status = waitUntilHealthy();
        }
        beforeFault.run();
        changePartitionCount(status);
        upgrade.startFinalization();
        sleepBetween(0, 2000);
        System.err.println(Instant.now() + " " + description);
        injectFault(fault, victimId);
      }
      cluster.getLinks().healLinks();
      description = "the end of the upgrade";
      while (upgrade.restartNextNodes()) {
        waitUntilHealthy();
      }
      upgrade.finishUpgrade();
      description = "the last resize";
      waitUntil(ClusterStatus::isSettled);
    } catch (IOException exception) {
      faultLog.addRecoveryFailure("after " + description + ": " + exception.getMessage());
    }
  }

  /** Starts a resize just before the fault, or sometimes cancels the one in progress. */
  private void changePartitionCount(ClusterStatus status) throws IOException, InterruptedException {
    if (status.operations().isEmpty()) {
      int currentCount = status.partitions().size();
      int partitionCount = currentCount > 5 ? random.nextInt(2, 6) : random.nextInt(6, 13);
      System.err.println(Instant.now() + " resize from " + currentCount + " to " + partitionCount);
      if (cluster.requestResize("--partitions=" + partitionCount)) {
        faultLog.countFault(partitionCount > currentCount ? "RESIZE_UP" : "RESIZE_DOWN");
      }
    } else if (random.nextInt(8) == 0 && cluster.requestResize("--cancel")) {
      faultLog.countFault("RESIZE_CANCEL");
    }
  }

  /**
   * Half of the faults meet a network in which clients are faster than some links between nodes.
   */
  private void setBackgroundDelays() {
    cluster.getLinks().healLinks();
    if (random.nextBoolean()) {
      for (int sourceId : allNodeIds) {
        for (int targetId : allNodeIds) {
          cluster
              .getLinks()
              .setDelay(sourceId, targetId, random.nextBoolean() ? 0 : random.nextInt(30));
        }
      }
    }
  }

  private void injectFault(Fault fault, int victimId) throws IOException, InterruptedException {
    int otherId = (victimId + random.nextInt(1, allNodeIds.size())) % allNodeIds.size();
    switch (fault) {
      case DELAY_LINKS ->
          impairLinks(
              victimId, random.nextBoolean() ? random.nextInt(20, 60) : random.nextInt(60, 400));
      case CUT_LINKS -> impairLinks(victimId, LinkProxy.CUT);
      case CUT_LINK_ONE_WAY, CUT_LINK_BOTH_WAYS ->
          cutLink(victimId, otherId, fault == Fault.CUT_LINK_BOTH_WAYS);
      case SLOW_NODE -> slowNode(victimId);
      case STEP_CLOCKS -> stepClocks(victimId);
      case DUPLICATE, DUPLICATE_AT_OTHER_ADDRESS ->
          runDuplicate(victimId, fault == Fault.DUPLICATE);
      case RESTART_WHILE_DOWN -> restartWhileDown(victimId, otherId);
      case TAKEOVER, TAKEOVER_AND_WIPE, TAKEOVER_AND_ROLL_BACK ->
          takeOver(fault, victimId, otherId);
      case OVERLAPPING_OUTAGES -> overlapOutages(victimId);
      case ZONE_CUT, ZONE_LOSS_AND_RESTART, ZONE_WIPE -> {
        List<Integer> zone = cluster.getZone(victimId);
        // A partition that was created during an earlier outage may not have spread yet.
        waitUntil(status -> status.hasMajoritiesWithout(zone));
        new ZoneFaults(cluster, recorder, faultLog, random).injectFault(fault, zone);
      }
      default -> injectProcessFault(fault, victimId, otherId);
    }
  }

  /** Impairs one direction: into the victim, or out of it. */
  private void impairLinks(int victimId, long delayMillis) throws InterruptedException {
    boolean isInbound = random.nextBoolean();
    System.err.printf(
        "  %s, %s%n",
        isInbound ? "inbound" : "outbound",
        delayMillis == LinkProxy.CUT ? "cut" : delayMillis + " ms");
    for (int peerId : allNodeIds) {
      cluster
          .getLinks()
          .setDelay(isInbound ? peerId : victimId, isInbound ? victimId : peerId, delayMillis);
    }
    sleepBetween(8000, 25_000);
    cluster.getLinks().healLinks();
  }

  /** Keeps the link cut until elections, a resize, messages and a deployment have finished. */
  private void cutLink(int victimId, int otherId, boolean isBothWays)
      throws IOException, InterruptedException {
    boolean isOutbound = random.nextBoolean();
    System.err.printf(
        "  %s node %d%n", isBothWays ? "to and from" : isOutbound ? "to" : "from", otherId);
    if (isBothWays || isOutbound) {
      cluster.getLinks().setDelay(victimId, otherId, LinkProxy.CUT);
    }
    if (isBothWays || !isOutbound) {
      cluster.getLinks().setDelay(otherId, victimId, LinkProxy.CUT);
    }
    sleepBetween(3000, 6000);
    // Its partitions elect other leaders, and their leaderships later return behind the cut.
    cluster.signalNodes("KILL", List.of(otherId));
    cluster.startNode(otherId);
    Predicate<ClusterStatus> isSettledExceptForCut =
        status -> status.omitLinkProblem(victimId, otherId).isSettled();
    // Two background delays on the relayed path can degrade a node, which must stop no work.
    Predicate<ClusterStatus> isSettledUnderDelays =
        status -> isSettledExceptForCut.test(status.omitDegradedNodes());
    changePartitionCount(waitUntil(isSettledUnderDelays));
    waitUntil(isSettledUnderDelays);
    if (!recorder.awaitProgress(CUT_PROGRESS_TIMEOUT)
        || !recorder.awaitDeployment(CUT_PROGRESS_TIMEOUT)) {
      faultLog.addRecoveryFailure(
          "a probe or a deployment took over %s while the link between nodes %d and %d was cut"
              .formatted(CUT_PROGRESS_TIMEOUT, victimId, otherId));
    }
    waitUnderBackgroundDelays(isSettledExceptForCut);
    cluster.getLinks().healLinks();
  }

  /**
   * Most pauses are shorter than the election timeout, so the victim tends to keep its leaderships.
   */
  private void slowNode(int victimId) throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + Duration.ofSeconds(random.nextInt(10, 20)).toNanos();
    while (System.nanoTime() < endNanos) {
      cluster.signalNodes("STOP", List.of(victimId));
      sleepBetween(50, 400);
      cluster.signalNodes("CONT", List.of(victimId));
      sleepBetween(50, 200);
    }
  }

  private void stepClocks(int victimId) throws IOException, InterruptedException {
    int nodeCount = allNodeIds.size();
    int steppedCount = random.nextInt(nodeCount / 2 + 1, nodeCount + 1);
    int offsetSeconds = CLOCK_STEPS_SECONDS.get(random.nextInt(CLOCK_STEPS_SECONDS.size()));
    System.err.printf("  %d clocks, %+d s%n", steppedCount, offsetSeconds);
    for (int index = 0; index < steppedCount; index++) {
      cluster.setClockOffset((victimId + index) % nodeCount, offsetSeconds);
    }
    sleepBetween(3000, 10_000);
    for (int nodeId : allNodeIds) {
      cluster.setClockOffset(nodeId, 0);
    }
    // libfaketime reads the offset once a second.
    Thread.sleep(2000);
  }

  private void runDuplicate(int victimId, boolean isAdvertisingOriginal)
      throws IOException, InterruptedException {
    recorder.setCallingDuplicates(true);
    try {
      if (!cluster.runDuplicate(victimId, isAdvertisingOriginal, DUPLICATE_EXIT_TIMEOUT)) {
        faultLog.addRecoveryFailure(
            "a duplicate of node " + victimId + " still ran after " + DUPLICATE_EXIT_TIMEOUT);
      }
    } finally {
      recorder.setCallingDuplicates(false);
    }
  }

  private void restartWhileDown(int downId, int restartedId)
      throws IOException, InterruptedException {
    cluster.signalNodes("KILL", List.of(downId));
    Thread.sleep(LONG_OUTAGE_MILLIS);
    cluster.signalNodes(random.nextBoolean() ? "KILL" : "TERM", List.of(restartedId));
    cluster.startNode(restartedId);
    if (!recorder.awaitProgress(SERVING_TIMEOUT)) {
      faultLog.addRecoveryFailure(
          "not serving %s after node %d restarted while node %d was down: %s"
              .formatted(
                  SERVING_TIMEOUT,
                  restartedId,
                  downId,
                  queries.fetchStatus(restartedId).map(ClusterStatus::problems)));
    }
    cluster.startNodes();
  }

  /** Loses a second node while the first is demoted, and then starts the first. */
  private void takeOver(Fault fault, int lostId, int demotedId)
      throws IOException, InterruptedException {
    cluster.signalNodes("KILL", List.of(demotedId));
    sleepBetween(2000, 12_000);
    cluster.signalNodes("KILL", List.of(lostId));
    cluster.startNode(demotedId);
    if (!recorder.awaitProgress(TAKEOVER_TIMEOUT)) {
      faultLog.addRecoveryFailure(
          "not serving %s after the demoted node %d restarted while node %d was down: %s"
              .formatted(
                  TAKEOVER_TIMEOUT,
                  demotedId,
                  lostId,
                  queries.fetchStatus(demotedId).map(ClusterStatus::problems)));
    }
    if (fault == Fault.TAKEOVER_AND_WIPE) {
      cluster.wipeDisk(lostId);
    } else if (fault == Fault.TAKEOVER_AND_ROLL_BACK) {
      cluster.restoreDisk(lostId);
    }
    cluster.startNodes();
  }

  /** Each outage begins within 2 s of the previous one's end, so takeovers follow each other. */
  private void overlapOutages(int firstId) throws IOException, InterruptedException {
    int downId = firstId;
    Action recovery = beginOutage(downId);
    for (int count = 0; count < OUTAGE_COUNT; count++) {
      sleepBetween(1000, 6000);
      downId = (downId + random.nextInt(1, allNodeIds.size())) % allNodeIds.size();
      Action nextRecovery = beginOutage(downId);
      sleepBetween(0, 2000);
      recovery.run();
      recovery = nextRecovery;
    }
    recovery.run();
  }

  /** Kills, pauses or isolates the node, and returns the action that ends that. */
  private Action beginOutage(int nodeId) throws IOException, InterruptedException {
    String kind = List.of("KILL", "STOP", "CUT", "CUT").get(random.nextInt(4));
    System.err.printf("  %s %s of node %d%n", Instant.now(), kind, nodeId);
    if (kind.equals("CUT")) {
      cluster.getLinks().setIsolated(nodeId, true);
      return () -> cluster.getLinks().setIsolated(nodeId, false);
    }
    cluster.signalNodes(kind, List.of(nodeId));
    return kind.equals("KILL")
        ? () -> cluster.startNode(nodeId)
        : () -> cluster.signalNodes("CONT", List.of(nodeId));
  }

  private void injectProcessFault(Fault fault, int victimId, int otherId)
      throws IOException, InterruptedException {
    List<Integer> victim = List.of(victimId);
    switch (fault) {
      case KILL, REBOOT, WIPE, ROLL_BACK -> cluster.signalNodes("KILL", victim);
      case KILL_ALL, WIPE_AND_KILL_ALL, ROLL_BACK_AND_KILL_ALL ->
          cluster.signalNodes("KILL", allNodeIds);
      case KILL_TWO -> cluster.signalNodes("KILL", List.of(victimId, otherId));
      case TERMINATE -> cluster.signalNodes("TERM", victim);
      case PAUSE, PAUSE_ALL, KILL_DURING_PAUSE -> {
        List<Integer> pausedIds = fault == Fault.PAUSE_ALL ? allNodeIds : victim;
        cluster.signalNodes("STOP", pausedIds);
        sleepBetween(500, 7000);
        if (fault == Fault.KILL_DURING_PAUSE) {
          cluster.signalNodes("KILL", List.of(otherId));
        }
        cluster.signalNodes("CONT", pausedIds);
        if (fault != Fault.KILL_DURING_PAUSE) {
          return;
        }
      }
      default -> throw new IllegalArgumentException(fault + " is not a process fault");
    }
    switch (fault) {
      case REBOOT -> cluster.deleteToken(victimId);
      case WIPE, WIPE_AND_KILL_ALL -> cluster.wipeDisk(victimId);
      case ROLL_BACK, ROLL_BACK_AND_KILL_ALL -> cluster.restoreDisk(victimId);
      default -> sleepBetween(0, 3000);
    }
    cluster.startNodes();
  }

  private ClusterStatus waitUntilHealthy() throws IOException, InterruptedException {
    return waitUnderBackgroundDelays(ClusterStatus::isHealthy);
  }

  /** The background delays end last, because they can keep a node degraded for good. */
  private ClusterStatus waitUnderBackgroundDelays(Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    ClusterStatus status =
        waitUntil(candidate -> condition.test(candidate.omitDegradedNodes()), deadlineNanos);
    if (condition.test(status)) {
      return status;
    }
    cluster.getLinks().endDelays();
    return waitUntil(condition, deadlineNanos);
  }

  private ClusterStatus waitUntil(Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException {
    return waitUntil(condition, System.nanoTime() + RECOVERY_TIMEOUT.toNanos());
  }

  /** Waits until the status of every node in turn meets the condition. */
  private ClusterStatus waitUntil(Predicate<ClusterStatus> condition, long deadlineNanos)
      throws IOException, InterruptedException {
    int healthyCount = 0;
    while (true) {
      Thread.sleep(400);
      cluster.checkNodesRun();
      Optional<ClusterStatus> status = queries.fetchStatus(healthyCount);
      healthyCount = status.filter(condition).isPresent() ? healthyCount + 1 : 0;
      if (healthyCount == allNodeIds.size()) {
        return status.orElseThrow();
      }
      if (healthyCount == 0 && System.nanoTime() > deadlineNanos) {
        throw new IOException("not healthy within " + RECOVERY_TIMEOUT + ": " + status);
      }
    }
  }

  private void sleepBetween(long minMillis, long maxMillis) throws InterruptedException {
    Thread.sleep(random.nextLong(minMillis, maxMillis));
  }
}
