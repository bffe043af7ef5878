package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.raft.api.NodeLoadState;
import io.tierflow.raft.api.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 0 is the preferred leader of all groups, and has just restarted. */
class PreferredLeaderThrottleTest {
  private static final int GROUP_COUNT = 4;

  private final TestCluster cluster = new TestCluster(1, TestCluster.SETTINGS, 3, 3, GROUP_COUNT);
  private final TestNode node = cluster.getNode(0);

  PreferredLeaderThrottleTest() {
    cluster.waitUntil("node 0 leads all groups", () -> countLeaderships() == GROUP_COUNT);
    cluster.runForMillis(500);
    node.restartProcess();
    setLoadState(NodeLoadState.WARMING_UP);
    cluster.runForMillis(10_000);
  }

  @Test
  void coldNodeGetsNoLeadershipAndThenOneAtATime() {
    assertThat(countLeaderships()).isZero();
    setLoadState(NodeLoadState.LOW_LOAD);
    for (int count = 1; count <= GROUP_COUNT; count++) {
      int expectedCount = count;
      cluster.waitUntil("the next transfer", () -> countLeaderships() >= expectedCount);
      cluster.runForMillis(100);
      assertThat(countLeaderships()).isEqualTo(expectedCount);
    }
  }

  @Test
  void busyNodeGetsItsLeadershipsSlowly() {
    setLoadState(NodeLoadState.HIGH_LOAD);
    cluster.runForMillis(5_000);
    assertThat(countLeaderships()).isEqualTo(1);
    cluster.waitUntil("node 0 leads all groups", () -> countLeaderships() == GROUP_COUNT);
  }

  @Test
  void coldNodeLeavesAnElectionToAWarmFollowerWithTheSameLog() {
    cluster.getNode(1).killProcess();
    cluster.runForMillis(2_000);

    assertThat(cluster.findLeader()).isNotNull();
    assertThat(countLeaderships()).isZero();
  }

  @Test
  void coldNodeStillKeepsTheQuorum() {
    cluster.getNode(1).killProcess();
    cluster.waitForWrites();
    assertThat(cluster.findLeader()).isNotNull();
  }

  @Test
  void stoppingNodeHandsOverOneGroupAtATime() {
    setLoadState(NodeLoadState.LOW_LOAD);
    cluster.waitUntil("node 0 leads all groups", () -> countLeaderships() == GROUP_COUNT);
    cluster.runForMillis(1_000);
    List<Long> leadershipsAtEnd = new ArrayList<>();
    node.executeTask(
        () -> node.host.handOverLeadership(() -> leadershipsAtEnd.add(countLeaderships())));
    for (int count = GROUP_COUNT - 1; count >= 0; count--) {
      int expectedCount = count;
      cluster.waitUntil("the next transfer", () -> countLeaderships() <= expectedCount);
      cluster.runForMillis(100);
      assertThat(countLeaderships()).isEqualTo(expectedCount);
    }
    assertThat(leadershipsAtEnd).containsExactly(0L);
  }

  private void setLoadState(NodeLoadState loadState) {
    node.executeTask(() -> node.host.setLoadState(loadState));
  }

  private long countLeaderships() {
    return node.host.getStatuses().stream().filter(status -> status.role() == Role.LEADER).count();
  }
}
