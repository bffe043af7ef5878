package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.raft.policy.ReplicaMemory;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplicaMemoryTest {
  private static final int GROUP_COUNT = 12;
  private static final int BUDGET_BYTES = 1 << 20;
  private static final int ENTRY_BYTES = 100_000;

  /** Each group alone stays far below its own limit and the leader's window. */
  @Test
  void backlogsOfAllReplicasOfANodeShareOneBound() {
    TestCluster cluster = new TestCluster(1, TestCluster.SETTINGS, 3, 3, GROUP_COUNT);
    cluster.waitForConvergence();
    TestNode follower = cluster.getNode(2);
    follower.memoryFactory = () -> new ReplicaMemory(BUDGET_BYTES);
    follower.isReadyToLead = false;
    follower.restartProcess();
    cluster.waitForConvergence();
    cluster.setLoadEnabled(false);

    follower.process.setDiskStalled(true);
    for (int round = 0; round < 15; round++) {
      cluster.nodes.forEach(node ->
          node.executeTask(() ->
              node.sessionsByGroupId.values().stream()
                  .filter(LeaderSession::isAcceptingProposals)
                  .forEach(session ->
                      cluster
                          .groups
                          .get(session.getGroupId())
                          .proposeWrite(session, ENTRY_BYTES))));
      cluster.runForMillis(5);
    }
    cluster.runForMillis(1_000);

    assertThat(computeCachedBytes(follower))
        .isBetween((long) BUDGET_BYTES, 3L * BUDGET_BYTES + ENTRY_BYTES);
    follower.process.setDiskStalled(false);
    cluster.setLoadEnabled(true);
    cluster.verifyStores();
  }

  @Test
  void restartedFollowerAcknowledgesEntriesWhileItReplaysItsLog() {
    TestCluster cluster = TestCluster.start(3);
    cluster.keepsTokens = true;
    cluster.nodes.forEach(node -> node.logStorage.setRetainedEntryCount(100_000));
    cluster.setLoadEnabled(false);
    TestNode leader = cluster.getNode(0);
    for (int round = 0; round < 300; round++) {
      leader.executeTask(() -> {
        for (int count = 0; count < 100; count++) {
          cluster.getGroup().proposeWrite(leader.sessionsByGroupId.get(0), 10);
        }
      });
      cluster.runForMillis(5);
    }
    cluster.runForMillis(500);
    long lastIndex = leader.getStatus().lastIndex();
    TestNode follower = cluster.getNode(1);
    // Small reads make the replay slow.
    follower.memoryFactory = () -> new ReplicaMemory(2_000);

    cluster.getNode(2).killProcess();
    follower.restartProcess();
    cluster.setLoadEnabled(true);
    cluster.waitUntil("a commit", () -> leader.getStatus().commitIndex() > lastIndex + 10);

    assertThat(lastIndex - follower.getStatus().appliedIndex()).isGreaterThan(20_000);
    cluster.getNode(2).start();
    cluster.verifyStores();
  }

  private static long computeCachedBytes(TestNode node) {
    return node.host.getReplicas().stream()
        .map(Replica::getLog)
        .flatMap(log ->
            LongStream.rangeClosed(1, log.getLastIndex())
                .boxed()
                .flatMap(index -> log.getCachedEntries(index, index, 1).stream()))
        .map(LogEntry::getMutations)
        .mapToLong(mutations -> mutations.size())
        .sum();
  }
}
