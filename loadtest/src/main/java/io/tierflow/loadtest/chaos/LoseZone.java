package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Loses the zone of the busiest leader. Its nodes fall silent without resetting a connection, as at
 * a power loss, and restart after the downtime.
 *
 * @param restartsSurvivor whether the busiest survivor is killed and started before they do. The
 *     stall after the return then includes that restart.
 */
record LoseZone(boolean restartsSurvivor) implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    ClusterStatus status = fault.getInitialStatus();
    List<Integer> nodeIds = status.findZoneNodeIds(fault.findBusiestLeader().getFirst());
    if (!status.keepsQuorumsWithout(nodeIds)) {
      throw new IOException(
          "lose-zone needs groups that keep a majority without the zone of nodes %s; start the cluster with --zones a,b,c"
              .formatted(nodeIds));
    }

    fault.markStart("lose the zone of nodes " + nodeIds);
    try {
      fault.getCluster().pauseNodes(nodeIds);
      fault.awaitFailover(nodeIds);
      if (restartsSurvivor) {
        restartSurvivor(fault, nodeIds);
      }
    } finally {
      fault.getCluster().killNodes(nodeIds);
      fault.restartNodes(nodeIds);
    }
  }

  private static void restartSurvivor(Fault fault, List<Integer> lostIds)
      throws IOException, InterruptedException {
    ClusterStatus before = fault.awaitStatus("leaders", now -> now.hasMatchingLeaders(lostIds));
    int survivorId =
        before.findBusiestLeader(
            before.getNodeIds().stream().filter(id -> !lostIds.contains(id)).toList());
    fault.addDescription("restart node " + survivorId);
    fault.getCluster().killNodes(List.of(survivorId));
    fault.restartNodes(List.of(survivorId));
    fault.awaitStatus("service without the zone", now -> now.hasMatchingLeaders(lostIds));
  }

  /** Outlasts the demotion of the zone's voters. */
  @Override
  public Duration getDefaultDowntime() {
    return Duration.ofSeconds(20);
  }
}
