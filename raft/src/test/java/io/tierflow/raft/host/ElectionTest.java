package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are virtual, so they check which mechanism ended an outage, not the machine. */
class ElectionTest {
  private final TestCluster cluster = TestCluster.start(3);
  private final TestNode leader = cluster.getNode(0);
  private final long term = leader.getStatus().term();

  private static long measureFailoverMillis(TestCluster cluster, Runnable fault) {
    long startNanos = cluster.scheduler.getNowNanos();
    fault.run();
    cluster.waitUntil(
        "another node leads",
        () -> cluster.findLeader() != null && cluster.findLeader().nodeId != 0);
    return TimeUnit.NANOSECONDS.toMillis(cluster.scheduler.getNowNanos() - startNanos);
  }

  private void setLinksCut(int nodeId, boolean outgoing) {
    cluster.nodes.forEach(peer ->
        cluster.network.setLinkCut(
            outgoing ? nodeId : peer.nodeId, outgoing ? peer.nodeId : nodeId, true));
  }

  @Test
  void connectionResetElectsInOneTermWithoutTimeout() {
    for (int seed = 0; seed < 50; seed++) {
      TestCluster seeded = TestCluster.start(seed, TestCluster.SETTINGS, 3);
      long oldTerm = seeded.getNode(0).getStatus().term();
      assertThat(measureFailoverMillis(seeded, seeded.getNode(0)::killProcess))
          .isLessThan(seeded.settings.heartbeatIntervalMillis());
      assertThat(seeded.findLeader().getStatus().term()).isEqualTo(oldTerm + 1);
      assertThat(seeded.findLeader().sessionsByGroupId.get(0).getAgreedWallClockMillis())
          .isPresent();
    }
  }

  @Test
  void secondResetDoesNotPostponeTheCampaign() {
    // The next leader needs the vote of the third node.
    measureFailoverMillis(cluster, leader::killProcess);
    cluster.runForMillis(500);
    int leaderId = cluster.findLeader().nodeId;
    TestNode voter = cluster.getNode(3 - leaderId);
    List<Integer> candidateIds = new ArrayList<>();
    cluster.network.addFilter((fromNodeId, _, envelope) -> {
      if (envelope.getRaft().hasVoteRequest()) {
        candidateIds.add(fromNodeId);
      }

      return 0;
    });
    cluster.getNode(leaderId).process.setPaused(true);
    voter.host.onConnectionReset(leaderId);
    cluster.runForMillis(15);
    voter.host.onConnectionReset(leaderId);

    // Node 0 precedes the voter in rank, which delays its campaign by 20 ms.
    cluster.runForMillis(10);

    assertThat(candidateIds).contains(voter.nodeId);
  }

  @Test
  void pauseElectsInOneTermAfterOneTimeout() {
    for (int seed = 0; seed < 50; seed++) {
      TestCluster seeded = TestCluster.start(seed, TestCluster.SETTINGS, 3);
      long oldTerm = seeded.getNode(0).getStatus().term();
      assertThat(measureFailoverMillis(seeded, () -> seeded.getNode(0).process.setPaused(true)))
          .isLessThan(seeded.settings.electionTimeoutMillis() + 100);
      assertThat(seeded.findLeader().getStatus().term()).isEqualTo(oldTerm + 1);
      seeded.waitForWrites();
      seeded.getNode(0).process.setPaused(false);
      seeded.verifyStores();
    }
  }

  @Test
  void followerWithLongerLogWinsAgainstBetterRank() {
    cluster.network.setLinkCut(0, 1, true);
    cluster.runForMillis(100);
    assertThat(measureFailoverMillis(cluster, leader::killProcess))
        .isLessThan(cluster.settings.electionTimeoutMillis());
    assertThat(cluster.findLeader().nodeId).isEqualTo(2);
  }

  @Test
  void lowTermFollowerReconnectsAsLeaderCrashes() {
    // Node 2 answers the stop query before its isolation, so the handover awaits no demotion.
    SimulatedNetwork.Filter filter =
        (from, to, envelope) ->
            (from == 2 || to == 2)
                    && !envelope.getRaft().hasStopQuery()
                    && !envelope.getRaft().hasStopNotice()
                ? SimulatedNetwork.Filter.DROP
                : SimulatedNetwork.Filter.PASS;
    cluster.network.addFilter(filter);
    leader.executeTask(() -> leader.host.handOverLeadership(() -> {}));
    cluster.runForMillis(cluster.settings.heartbeatIntervalMillis());
    cluster.network.isolateNodes(List.of(2));
    cluster.network.removeFilter(filter);
    crashFormerLeaderAndReconnectFollower();
    cluster.waitForWrites();
  }

  @Test
  void lowTermFollowerReconnectsAsDegradedLeaderCrashes() {
    cluster.network.isolateNodes(List.of(2));
    leader.executeTask(() -> leader.host.setHealth(NodeHealth.DEGRADED));
    crashFormerLeaderAndReconnectFollower();
    cluster.waitForWrites();
  }

  @Test
  void handoverBesideAnIsolatedVoterFollowsItsDemotion() {
    cluster.network.isolateNodes(List.of(2));
    leader.executeTask(() -> leader.host.handOverLeadership(() -> {}));
    crashFormerLeaderAndReconnectFollower();
    assertThat(cluster.getNode(1).getStatus().voters()).hasSize(2);
    leader.start();
    cluster.verifyStores();
  }

  private void crashFormerLeaderAndReconnectFollower() {
    cluster.waitUntil("node 1 leads", () -> cluster.findLeader() == cluster.getNode(1));
    cluster.waitForWrites();
    leader.killProcess();
    cluster.runForMillis(2_000);
    assertThat(cluster.getNode(2).getStatus().term()).isEqualTo(term);
    cluster.network.healLinks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWayFollowerCausesNoElection(boolean outgoing) {
    setLinksCut(1, outgoing);
    cluster.runForMillis(5_000);
    cluster.waitForWrites();
    cluster.network.healLinks();
    cluster.verifyStores();
    assertThat(leader.getStatus().term()).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWayLeaderIsReplacedAfterOneTimeout(boolean outgoing) {
    assertThat(measureFailoverMillis(cluster, () -> setLinksCut(0, outgoing)))
        .isLessThan(cluster.settings.electionTimeoutMillis() + 200);
    cluster.runForMillis(10_000);
    cluster.waitForWrites();
    assertThat(cluster.findLeader().getStatus().term()).isEqualTo(term + 1);
  }

  @Test
  void isolatedLeaderConfirmsNothingAndEndsItsSession() {
    cluster.network.isolateNodes(List.of(0));
    List<String> confirmations = new ArrayList<>();
    LeaderSession session = leader.sessionsByGroupId.get(0);
    leader.executeTask(() -> session.confirmLeadership(() -> confirmations.add("read")));
    cluster.waitUntil("the session ends", leader.sessionsByGroupId::isEmpty);
    long commitIndex = session.getCommitIndex();
    cluster.waitForWrites();
    cluster.network.healLinks();
    cluster.verifyStores();
    assertThat(confirmations).isEmpty();
    assertThat(session.isAcceptingProposals()).isFalse();
    assertThat(session.getCommitIndex()).isEqualTo(commitIndex);
  }

  @Test
  void stalledFollowerLoopsCauseNoElection() {
    for (int i = 0; i < 10; i++) {
      TestNode follower = cluster.getNode(1 + i % 2);
      follower.process.setLoopStalled(true);
      cluster.runForMillis(2_000);
      follower.process.setLoopStalled(false);
      cluster.network.resetConnection(0, follower.nodeId);
      cluster.runForMillis(200);
    }
    assertThat(leader.getStatus().term()).isEqualTo(term);
  }

  @Test
  void stallOfAllDisksCausesNoElection() {
    cluster.nodes.forEach(node -> node.process.setDiskStalled(true));
    cluster.runForMillis(5_000);
    cluster.nodes.forEach(node -> node.process.setDiskStalled(false));
    cluster.waitForWrites();
    assertThat(leader.getStatus().term()).isEqualTo(term);
  }

  @Test
  void sharedStallThatEndsLastOnTheLeaderCausesNoElection() {
    cluster.nodes.forEach(node -> node.process.setDiskStalled(true));
    cluster.runForMillis(1_000);
    cluster.nodes.forEach(node -> node.process.setDiskStalled(node == leader));
    cluster.runForMillis(200);
    leader.process.setDiskStalled(false);
    cluster.waitForWrites();
    assertThat(leader.getStatus().term()).isEqualTo(term);
  }

  @Test
  void leaderHandsOverIfASharedStallEndsOnlyOnTheOthers() {
    cluster.nodes.forEach(node -> node.process.setDiskStalled(true));
    cluster.runForMillis(1_000);
    Runnable endStall =
        () -> cluster.nodes.forEach(node -> node.process.setDiskStalled(node == leader));
    assertThat(measureFailoverMillis(cluster, endStall))
        .isLessThan(cluster.settings.electionTimeoutMillis() + 100);
  }

  @Test
  void leaderWhoseLogHasAQueueKeepsItsRole() {
    leader.process.setDiskLatency(Latency.ofMillis(100, 200));
    cluster.runForMillis(3_000);
    assertThat(leader.getStatus().term()).isEqualTo(term);
  }

  @Test
  void leaderWithStalledDiskHandsOver() {
    assertThat(measureFailoverMillis(cluster, () -> leader.process.setDiskStalled(true)))
        .isLessThan(cluster.settings.electionTimeoutMillis() + 100);
    cluster.waitForWrites();
  }

  @Test
  void newLeaderResignsIfItCannotReadEntriesThatOnlyItHas() {
    SimulatedNetwork.Filter noAppends = cluster.dropMessages(RaftMessage::hasAppend);
    cluster.runForMillis(50);
    cluster.setLoadEnabled(false);
    cluster.runForMillis(50);
    // The restart empties the entry cache, and only node 0 may collect votes.
    SimulatedNetwork.Filter noVotes =
        (from, _, envelope) ->
            from != 0 && envelope.getRaft().hasVoteRequest()
                ? SimulatedNetwork.Filter.DROP
                : SimulatedNetwork.Filter.PASS;
    cluster.network.addFilter(noVotes);
    leader.restartProcess();
    cluster.waitUntil(
        "node 0 leads again",
        () -> leader.findStatus(0) != null && leader.getStatus().leaderNodeId() == 0);
    cluster.runForMillis(100);
    leader.process.setDiskStalled(true);
    cluster.network.removeFilter(noAppends);
    cluster.network.removeFilter(noVotes);

    cluster.setLoadEnabled(true);
    cluster.waitForWrites();
    assertThat(cluster.findLeader()).isNotSameAs(leader);
  }

  @Test
  void electionFinishesOnDisksSlowerThanTheTimeout() {
    leader.killProcess();
    cluster.nodes.forEach(node -> node.process.setDiskLatency(Latency.ofMillis(500, 700)));
    cluster.setLoadEnabled(false);
    cluster.waitUntil("a session starts", () -> cluster.findLeader() != null);
  }

  @Test
  void handoverNeedsNoTimeoutAndIsFinal() {
    List<Integer> leaderNodeIds = new ArrayList<>();
    Runnable handover =
        () ->
            leader.executeTask(() ->
                leader.host.handOverLeadership(
                    () -> leaderNodeIds.add(leader.getStatus().leaderNodeId())));
    assertThat(measureFailoverMillis(cluster, handover))
        .isLessThan(cluster.settings.heartbeatIntervalMillis());
    cluster.runForMillis(15_000);
    assertThat(leaderNodeIds).containsExactly(cluster.findLeader().nodeId);
    assertThat(leader.getStatus().term()).isEqualTo(term + 1);
  }

  @Test
  void handoverWithoutSuccessorTimesOut() {
    cluster.network.isolateNodes(List.of(0));
    List<String> calls = new ArrayList<>();
    leader.executeTask(() -> leader.host.handOverLeadership(() -> calls.add("done")));
    cluster.runForMillis(5_000);
    assertThat(calls).hasSize(1);
  }

  @Test
  void preferredReplicaLeadsAgainOnlyOnceItIsStable() {
    for (int i = 0; i < 4; i++) {
      leader.restartProcess();
      cluster.runForMillis(3_000);
      assertThat(leader.getStatus().term()).isEqualTo(term + 1);
    }
    cluster.runForMillis(15_000);
    assertThat(cluster.findLeader()).isSameAs(leader);
    assertThat(leader.getStatus().term()).isEqualTo(term + 2);
  }
}
