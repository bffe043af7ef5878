package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.runtime.testing.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderSessionTest {
  private final TestCluster cluster = TestCluster.start(3);
  private final TestNode leader = cluster.getNode(0);
  private final LeaderSession session = leader.sessionsByGroupId.get(0);

  @Test
  void confirmedProposalCostsOneAppendAndOneResponsePerFollower() {
    cluster.setLoadEnabled(false);
    cluster.runForMillis(200);
    List<RaftMessage.BodyCase> bodies = new ArrayList<>();
    cluster.dropMessages(message -> !bodies.add(message.getBodyCase()));
    long acknowledgedCount = cluster.getGroup().getAcknowledgedCount();
    leader.executeTask(() -> cluster.getGroup().proposeWrite(session, 10));
    cluster.runForMillis(500);
    assertThat(cluster.getGroup().getAcknowledgedCount()).isEqualTo(acknowledgedCount + 1);
    assertThat(bodies)
        .map(Enum::name)
        .containsExactly("APPEND", "APPEND", "FOLLOWER_STATUS", "FOLLOWER_STATUS");
  }

  @Test
  void idleTrafficDoesNotGrowWithTheGroupCount() {
    TestCluster manyGroups = new TestCluster(1, TestCluster.SETTINGS, 3, 3, 20);
    manyGroups.verifyStores();
    manyGroups.runForMillis(10_000);
    long messageCount = manyGroups.network.getMessageCount();
    manyGroups.runForMillis(1_000);
    // 20 heartbeats to each of two followers, and their responses.
    assertThat(manyGroups.network.getMessageCount() - messageCount).isBetween(76L, 84L);
  }

  @Test
  void refusesProposalsWhileTooManyBytesAreUncommitted() {
    cluster.setLoadEnabled(false);
    SimulatedNetwork.Filter filter = cluster.dropMessages(RaftMessage::hasAppend);
    leader.executeTask(() ->
        IntStream.range(0, 17).forEach(_ -> cluster.getGroup().proposeWrite(session, 1 << 20)));
    cluster.runForMillis(1_000);
    assertThat(session.isAcceptingProposals()).isFalse();
    cluster.network.removeFilter(filter);
    cluster.waitUntil("proposals are accepted", session::isAcceptingProposals);
  }

  @Test
  void followerWithStalledDiskReceivesBoundedData() {
    TestNode follower = cluster.getNode(2);
    follower.process.setDiskStalled(true);
    long lastIndex = follower.getStatus().lastIndex();
    cluster.runForMillis(20_000);
    assertThat(follower.getStatus().lastIndex() - lastIndex).isLessThan(600);
    assertThat(leader.getStatus().commitIndex() - lastIndex).isGreaterThan(1_500);
    follower.process.setDiskStalled(false);
    cluster.verifyStores();
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void oneWrongClockIsOutvoted(long skewMillis) {
    leader.clock.setSkewMillis(skewMillis);
    cluster.runForMillis(200);
    long trueMillis = SimulatedClock.getTrueWallClockMillis(cluster.scheduler);
    assertThat(session.getAgreedWallClockMillis().orElseThrow())
        .isBetween(trueMillis - 10, trueMillis + 10);
    cluster.getNode(2).killProcess();
    cluster.runForMillis(3_000);
    assertThat(session.getAgreedWallClockMillis()).isEmpty();
  }

  @Test
  void soleVoterCommitsAndRestartsAlone() {
    TestCluster single = new TestCluster(1, TestCluster.SETTINGS, 1, 1, 1);
    single.waitForWrites();
    single.getNode(0).restartProcess();
    single.verifyStores();
    assertThat(single.getNode(0).sessionsByGroupId.get(0).getAgreedWallClockMillis()).isPresent();
  }
}
