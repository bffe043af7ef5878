package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.RaftMessage.VoteRequest;
import io.tierflow.raft.api.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rules whose violation needs an interleaving that random faults rarely produce. */
class QuorumRuleTest {
  private final TestCluster cluster = TestCluster.start(3);
  private final TestNode leader = cluster.getNode(0);
  private final TestNode follower = cluster.getNode(1);
  private final long term = leader.getStatus().term();

  /** Cuts off the follower, and returns the list of the nodes that it grants a vote from now on. */
  private List<Integer> recordVotes() {
    List<Integer> candidateNodeIds = new ArrayList<>();
    leader.process.setPaused(true);
    cluster.getNode(2).process.setPaused(true);
    cluster.dropMessages(message ->
        message.getVoteResponse().getGranted()
            && candidateNodeIds.add(message.getReceiver().getNodeId()));
    cluster.runForMillis(1_000);
    return candidateNodeIds;
  }

  private void requestVote(int candidateNodeId, long candidateTerm) {
    RaftMessage.Builder message =
        RaftMessage.newBuilder()
            .setSender(cluster.getNode(candidateNodeId).createReplicaId(1))
            .setReceiver(follower.createReplicaId(1))
            .setTerm(candidateTerm)
            .setVoteRequest(VoteRequest.newBuilder().setLastTerm(term).setLastIndex(1_000_000));
    follower.onMessage(candidateNodeId, Envelope.newBuilder().setRaft(message).build());
    cluster.runForMillis(20);
  }

  private void assertCommitIndexIsConstant(TestNode node) {
    cluster.runForMillis(10);
    long commitIndex = node.getStatus().commitIndex();
    cluster.runForMillis(250);
    assertThat(node.getStatus().role()).isEqualTo(Role.LEADER);
    assertThat(node.getStatus().commitIndex())
        .isEqualTo(commitIndex)
        .isLessThan(node.getStatus().lastIndex());
  }

  @Test
  void grantsOneVotePerTermAndOnlyAfterItsSync() {
    List<Integer> votes = recordVotes();
    follower.process.setDiskStalled(true);
    requestVote(0, term + 1);
    requestVote(0, term + 1);
    assertThat(votes).isEmpty();
    follower.process.setDiskStalled(false);
    cluster.runForMillis(20);
    requestVote(2, term + 1);
    assertThat(votes).containsExactly(0);
  }

  @Test
  void admittedReplicaVotesOnlyInLaterTerms() {
    follower.killProcess();
    follower.logStorage.eraseTerm(0);
    follower.start();
    cluster.waitForConvergence();
    List<Integer> votes = recordVotes();
    requestVote(2, term);
    assertThat(votes).isEmpty();
    requestVote(2, term + 1);
    assertThat(votes).containsExactly(2);
  }

  @Test
  void admissionNeedsTheSecondRound() {
    cluster.dropMessages(message -> message.getAdmissionAnswer().getRound() == 2);
    follower.restartProcess();
    cluster.runForMillis(1_000);
    assertThat(follower.getStatus().awaitedNodeIds()).containsExactly(0, 2);
  }

  @Test
  void unsyncedFollowerEntriesDoNotCommit() {
    follower.process.setDiskStalled(true);
    cluster.getNode(2).process.setDiskStalled(true);
    assertCommitIndexIsConstant(leader);
  }

  @Test
  void unsyncedLeaderEntriesDoNotCommit() {
    leader.process.setDiskStalled(true);
    assertCommitIndexIsConstant(leader);
  }

  @Test
  void entriesOfUnadmittedReplicaDoNotCommit() {
    cluster.getNode(2).killProcess();
    follower.restartProcess();
    assertCommitIndexIsConstant(leader);
    assertThat(follower.getStatus().lastIndex()).isGreaterThan(leader.getStatus().commitIndex());
  }

  @Test
  void entriesOfEarlierTermDoNotCommitByThemselves() {
    cluster.network.setLinkCut(1, 0, true);
    cluster.network.setLinkCut(2, 0, true);
    cluster.runForMillis(100);
    cluster.setLoadEnabled(false);
    cluster.runForMillis(10);
    cluster.dropMessages(message -> message.getAppend().getEntriesCount() > 0);
    long commitIndex = leader.getStatus().commitIndex();
    leader.killProcess();
    cluster.runForMillis(400);
    assertThat(follower.getStatus().role()).isEqualTo(Role.LEADER);
    assertThat(follower.getStatus().commitIndex())
        .isEqualTo(commitIndex)
        .isLessThan(follower.getStatus().lastIndex() - 1);
  }
}
