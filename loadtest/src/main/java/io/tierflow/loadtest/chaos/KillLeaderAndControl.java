package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Kills the control leader and the busiest partition leader at once. Only a pair whose loss leaves
 * every group a majority is chosen, so on three nodes the control leader is killed alone.
 */
final class KillLeaderAndControl implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    ClusterStatus status = fault.getInitialStatus();
    int controlLeader = status.controlLeader();
    List<Integer> candidates =
        status.getNodeIds().stream()
            .filter(
                id -> id == controlLeader || status.keepsQuorumsWithout(List.of(id, controlLeader)))
            .toList();
    fault.killAndRestart(
        Stream.of(controlLeader, status.findBusiestLeader(candidates)).distinct().toList());
  }
}
