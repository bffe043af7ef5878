package io.tierflow.audit.faults;

import io.tierflow.audit.recorder.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Faults of all nodes of one zone. The other zones must serve every key meanwhile. */
record ZoneFaults(LocalCluster cluster, Recorder recorder, FaultLog faultLog, Random random) {
  /** Covers the start of a process, and the probes' timeouts at nodes that do not answer. */
  private static final Duration SERVING_TIMEOUT = Duration.ofSeconds(30);

  void injectFault(Fault fault, List<Integer> zone) throws IOException, InterruptedException {
    List<Integer> survivorIds =
        IntStream.range(0, cluster.getAddresses().size())
            .filter(nodeId -> !zone.contains(nodeId))
            .boxed()
            .toList();
    if (fault == Fault.ZONE_CUT) {
      cutLinks(zone, survivorIds);
    } else {
      // Like a machine without power, a paused process resets no connection.
      cluster.signalNodes(random.nextBoolean() ? "KILL" : "STOP", zone);
    }
    // The outage continues before or after the demotions, which take up to 9 s.
    Thread.sleep(random.nextLong(14_000));
    if (fault == Fault.ZONE_LOSS_AND_RESTART) {
      int restartedId = survivorIds.get(random.nextInt(survivorIds.size()));
      cluster.signalNodes("KILL", List.of(restartedId));
      cluster.startNode(restartedId);
    }
    if (!recorder.awaitProgress(SERVING_TIMEOUT)) {
      faultLog.addRecoveryFailure(
          "not serving for %s during %s of the nodes %s".formatted(SERVING_TIMEOUT, fault, zone));
    }
    if (fault == Fault.ZONE_CUT) {
      cluster.getLinks().healLinks();
    } else {
      rebootNodes(zone, fault == Fault.ZONE_WIPE);
    }
  }

  private void cutLinks(List<Integer> zone, List<Integer> survivorIds) {
    for (int nodeId : zone) {
      for (int survivorId : survivorIds) {
        cluster.getLinks().setDelay(nodeId, survivorId, LinkProxy.CUT);
        cluster.getLinks().setDelay(survivorId, nodeId, LinkProxy.CUT);
      }
    }
  }

  private void rebootNodes(List<Integer> nodeIds, boolean isWiping)
      throws IOException, InterruptedException {
    for (int nodeId : nodeIds) {
      if (cluster.hasProcess(nodeId)) {
        cluster.signalNodes("KILL", List.of(nodeId));
      }
      cluster.deleteToken(nodeId);
      if (isWiping) {
        cluster.wipeDisk(nodeId);
      }
    }
    cluster.startNodes();
  }
}
