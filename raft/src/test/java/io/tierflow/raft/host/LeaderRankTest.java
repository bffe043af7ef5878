package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.raft.api.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Node 0 leads, and the assignment ranks node 1 before node 2. */
class LeaderRankTest {
  private final TestCluster cluster = TestCluster.start(3);

  @ParameterizedTest
  @EnumSource(names = {"RECOVERING", "COLD", "DEGRADED"})
  void healthyFollowerWinsAnElectionWithTheSameLog(NodeHealth health) {
    cluster.setLoadEnabled(false);
    setHealth(1, health);
    long term = getTerm();

    cluster.getNode(0).killProcess();
    cluster.runForMillis(2_000);

    assertThat(getLeaderId()).isEqualTo(2);
    assertThat(getTerm()).isEqualTo(term + 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"COLD", "DEGRADED"})
  void winnerByALongerLogHandsOverWithoutASession(NodeHealth health) {
    setHealth(1, health);
    cluster.network.setLinkCut(0, 2, true);
    cluster.runForMillis(100);
    cluster.network.healLinks();
    long term = getTerm();

    cluster.getNode(0).killProcess();
    cluster.scheduler.waitUntil(
        "a session", () -> cluster.findLeader() != null, TestCluster.TIMEOUT);

    assertThat(getLeaderId()).isEqualTo(2);
    assertThat(getTerm()).isEqualTo(term + 2);
  }

  @ParameterizedTest
  @EnumSource(names = {"RECOVERING", "COLD", "DEGRADED"})
  void stoppingLeaderHandsOverToTheHealthyFollower(NodeHealth health) {
    setHealth(1, health);
    long term = getTerm();

    TestNode leader = cluster.getNode(0);
    leader.executeTask(() -> leader.host.handOverLeadership(() -> {}));
    cluster.runForMillis(200);

    assertThat(getLeaderId()).isEqualTo(2);
    assertThat(getTerm()).isEqualTo(term + 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"RECOVERING", "COLD", "DEGRADED"})
  void preferredLeaderLeadsAgainOnlyOnceItIsHealthy(NodeHealth health) {
    setHealth(0, NodeHealth.DEGRADED);
    assertThat(getLeaderId()).isEqualTo(1);

    setHealth(0, health);
    cluster.runForMillis(10_000);
    assertThat(getLeaderId()).isEqualTo(1);

    setHealth(0, NodeHealth.HEALTHY);
    assertThat(getLeaderId()).isZero();
  }

  @Test
  void leadershipsReturnOneAtATime() {
    int groupCount = 4;
    TestCluster groups = new TestCluster(1, TestCluster.SETTINGS, 3, 3, groupCount);
    TestNode node = groups.getNode(0);
    groups.waitUntil("node 0 leads all groups", () -> node.sessionsByGroupId.size() == groupCount);
    node.executeTask(() -> node.host.setHealth(NodeHealth.DEGRADED));
    groups.runForMillis(10_000);
    assertThat(node.sessionsByGroupId).isEmpty();
    node.executeTask(() -> node.host.setHealth(NodeHealth.HEALTHY));

    groups.waitUntil("the second return", () -> node.sessionsByGroupId.size() >= 2);
    groups.runForMillis(100);
    assertThat(node.sessionsByGroupId).hasSize(2);
    groups.waitUntil("the last return", () -> node.sessionsByGroupId.size() == groupCount);
  }

  @Test
  void halfOfTheLeadershipsReturnWhileTheNodeCompiles() {
    int groupCount = 5;
    TestCluster groups = new TestCluster(1, TestCluster.SETTINGS, 3, 3, groupCount);
    TestNode node = groups.getNode(0);
    groups.waitUntil("node 0 leads all groups", () -> node.sessionsByGroupId.size() == groupCount);
    node.executeTask(() -> node.host.setHealth(NodeHealth.DEGRADED));
    groups.runForMillis(10_000);

    node.executeTask(() -> node.host.setCompiling(true));
    node.executeTask(() -> node.host.setHealth(NodeHealth.HEALTHY));
    groups.runForMillis(20_000);
    assertThat(node.sessionsByGroupId).hasSize(3);

    node.executeTask(() -> node.host.setCompiling(false));
    groups.waitUntil("the last return", () -> node.sessionsByGroupId.size() == groupCount);
  }

  @Test
  void handoverEndsOnlyAfterAllGroupsHaveMoved() {
    int groupCount = 4;
    TestCluster groups = new TestCluster(1, TestCluster.SETTINGS, 3, 3, groupCount);
    TestNode node = groups.getNode(0);
    groups.waitUntil("node 0 leads all groups", () -> node.sessionsByGroupId.size() == groupCount);
    List<Integer> leaderIds = new ArrayList<>();

    node.executeTask(() ->
        node.host.handOverLeadership(
            () -> node.host.getStatuses().forEach(status -> leaderIds.add(status.leaderNodeId()))));
    groups.runForMillis(200);

    assertThat(leaderIds).hasSize(groupCount).isSubsetOf(1, 2);
  }

  @Test
  void coldNodesLeadIfThereIsNoOther() {
    setHealth(1, NodeHealth.COLD);
    setHealth(2, NodeHealth.COLD);

    cluster.getNode(0).killProcess();

    cluster.waitForWrites();
    assertThat(getLeaderId()).isNotZero();
  }

  @Test
  void coldLeaderServesIfItsSuccessorDoesNotTakeOver() {
    setHealth(1, NodeHealth.COLD);
    cluster.dropMessages(
        message -> message.getSender().getNodeId() == 2 && message.hasVoteRequest());
    cluster.dropMessages(message -> message.hasTimeoutNow());

    cluster.getNode(0).killProcess();

    cluster.waitForWrites();
    assertThat(getLeaderId()).isEqualTo(1);
  }

  @Test
  void degradedLeaderResignsIfItsTransferTimesOut() {
    cluster.dropMessages(message -> message.hasTimeoutNow());

    setHealth(0, NodeHealth.DEGRADED);
    cluster.runForMillis(500);

    assertThat(cluster.getNode(0).findStatus(0).role()).isEqualTo(Role.FOLLOWER);
    assertThat(getLeaderId()).isNotZero();
  }

  private void setHealth(int nodeId, NodeHealth health) {
    TestNode node = cluster.getNode(nodeId);
    node.executeTask(() -> node.host.setHealth(health));
    cluster.runForMillis(500);
  }

  private int getLeaderId() {
    return cluster.findLeader().nodeId;
  }

  private long getTerm() {
    return cluster.getNode(2).findStatus(0).term();
  }

  @Test
  void preferredLeadershipWaitsUntilItsReplicaIsReady() {
    TestCluster cluster = TestCluster.start(3);
    TestNode preferred = cluster.getNode(0);
    preferred.killProcess();
    cluster.waitForWrites();
    preferred.isReadyToLead = false;
    preferred.start();

    cluster.runForMillis(15_000);
    assertThat(cluster.findLeader()).isNotSameAs(preferred);

    preferred.isReadyToLead = true;
    cluster.waitUntil("node 0 leads", () -> preferred.equals(cluster.findLeader()));
  }
}
