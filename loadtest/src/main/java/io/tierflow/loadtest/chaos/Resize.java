package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.util.List;

/**
 * Alternates between the target and the original partition count. With kills, the busiest leader
 * and the control leader are killed in turn until the resize has ended.
 */
final class Resize implements Scenario {
  private static final int DEFAULT_GROWTH_FACTOR = 4;

  private final boolean killsLeaders;
  private int originalCount;

  Resize(boolean killsLeaders) {
    this.killsLeaders = killsLeaders;
  }

  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    int currentCount = fault.getInitialStatus().partitions().size();
    if (fault.getIndex() == 0) {
      originalCount = currentCount;
    }
    int requestedCount = fault.getSettings().partitionCount();
    int otherCount = requestedCount == 0 ? DEFAULT_GROWTH_FACTOR * originalCount : requestedCount;
    int targetCount = fault.getIndex() % 2 == 0 ? otherCount : originalCount;
    fault.markStart("resize from " + currentCount + " to " + targetCount + " partitions");
    fault.getCluster().resizePartitions(targetCount);
    for (int killIndex = 0; killsLeaders; killIndex++) {
      ClusterStatus status = fault.awaitStatus("all replicas", ClusterStatus::hasAllReplicas);
      if (killIndex > 0 && status.operationCount() == 0) {
        break;
      }
      int nodeId =
          killIndex % 2 == 0
              ? status.findBusiestLeader(status.getNodeIds())
              : status.controlLeader();
      fault.addDescription("kill node " + nodeId);
      fault.getCluster().killNodes(List.of(nodeId));
      // A partition that is created meanwhile may need this node for its first election.
      fault.awaitStatus(
          "new leaders",
          each -> each.retainPartitionsOf(status).hasMatchingLeaders(List.of(nodeId)));
      fault.getCluster().startNode(nodeId);
      fault.waitForInterval();
    }
    fault.awaitStatus(
        targetCount + " partitions",
        status -> status.operationCount() == 0 && status.partitions().size() == targetCount);
  }

  @Override
  public int getDefaultFaultCount(ClusterStatus status) {
    return 2;
  }
}
