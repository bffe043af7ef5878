package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.RaftMessage.SnapshotChunk;
import io.tierflow.raft.api.RaftSettings;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTest {
  /** Returns a cluster whose node 2 is down, and behind the leader's compacted log. */
  private static TestCluster createClusterWithLaggingNode(long seed, RaftSettings settings) {
    TestCluster cluster = TestCluster.start(seed, settings, 3);
    cluster.getNode(2).killProcess();
    TestNode leader = cluster.getNode(0);
    leader.executeTask(() ->
        IntStream.range(0, 10)
            .forEach(
                _ -> cluster.getGroup().proposeWrite(leader.sessionsByGroupId.get(0), 100_000)));
    cluster.runForMillis(12_000);
    return cluster;
  }

  private static List<SnapshotChunk> recordChunks(TestCluster cluster) {
    List<SnapshotChunk> chunks = new ArrayList<>();
    cluster.dropMessages(
        message -> message.hasSnapshotChunk() && !chunks.add(message.getSnapshotChunk()));
    return chunks;
  }

  @Test
  void rateLimitedTransferOutlastsCompactionAndRunsOnce() {
    long bytesPerSecond = 200_000;
    TestCluster cluster =
        createClusterWithLaggingNode(
            1, TestCluster.SETTINGS.withSnapshotBytesPerSecond(bytesPerSecond));
    List<SnapshotChunk> chunks = recordChunks(cluster);
    AtomicLong appendedBytes = new AtomicLong();
    cluster.dropMessages(message -> {
      if (message.hasAppend() && message.getReceiver().getNodeId() == 1 && !chunks.isEmpty()) {
        appendedBytes.addAndGet(message.getSerializedSize());
      }
      return false;
    });
    long startNanos = cluster.scheduler.getNowNanos();
    cluster.getNode(2).start();
    cluster.waitForConvergence();
    long byteCount = sumBytes(chunks, false);
    assertThat(byteCount).isGreaterThan(1_000_000);
    assertThat(cluster.scheduler.getNowNanos() - startNanos)
        .isGreaterThan(TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond);
    cluster.verifyStores();
    assertThat(chunks.stream().map(SnapshotChunk::getTransferId).distinct()).hasSize(1);
    // What bypasses the limit is no more than a follower that was up has received meanwhile.
    assertThat(sumBytes(chunks, true)).isPositive().isLessThanOrEqualTo(appendedBytes.get());
  }

  private static long sumBytes(List<SnapshotChunk> chunks, boolean isIncrement) {
    return chunks.stream()
        .map(SnapshotChunk::getPart)
        .filter(part -> part.getIsIncrement() == isIncrement)
        .mapToLong(part -> part.getData().size())
        .sum();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transferWithoutConcurrentWritesRunsAtTheThrottledRate(boolean isCongested) {
    long bytesPerSecond = 800_000;
    TestCluster cluster =
        createClusterWithLaggingNode(
            1, TestCluster.SETTINGS.withSnapshotBytesPerSecond(bytesPerSecond));
    cluster.setLoadEnabled(false);
    cluster.getNode(0).settleThrottle(isCongested);
    List<SnapshotChunk> chunks = recordChunks(cluster);
    List<Long> sendTimesNanos = new ArrayList<>();
    cluster.dropMessages(message ->
        message.hasSnapshotChunk() && !sendTimesNanos.add(cluster.scheduler.getNowNanos()));
    cluster.getNode(2).start();
    cluster.waitUntil(
        "the last chunk is sent", () -> !chunks.isEmpty() && chunks.getLast().getLast());
    long byteCount = sumBytes(chunks, false);
    assertThat(byteCount).isGreaterThan(1_000_000);
    long expectedNanos =
        TimeUnit.SECONDS.toNanos(byteCount) * (isCongested ? 8 : 1) / bytesPerSecond;
    assertThat(sendTimesNanos.getLast() - sendTimesNanos.getFirst())
        .isBetween(expectedNanos, expectedNanos * 11 / 10);
  }

  @Test
  void sendsNoFurtherChunkWhileTheFirstIsOnItsWay() {
    TestCluster cluster = createClusterWithLaggingNode(1, TestCluster.SETTINGS);
    List<SnapshotChunk> chunks = recordChunks(cluster);
    cluster.dropMessages(message -> message.getSnapshotChunk().hasPart());
    cluster.getNode(2).start();
    cluster.runForMillis(3_000);
    assertThat(chunks.stream().map(SnapshotChunk::getSequence).distinct()).containsExactly(0L, 1L);
  }

  @Test
  void transferEndsIfWritesExceedOneChunkPerRoundTrip() {
    TestCluster cluster = createClusterWithLaggingNode(1, TestCluster.SETTINGS);
    List<SnapshotChunk> chunks = recordChunks(cluster);
    // The delay looks like a queue, and one chunk per 200 ms is a quarter of the writes.
    cluster.network.addFilter((_, _, envelope) ->
        envelope.getRaft().getSnapshotChunk().getSequence() > 1
            ? TimeUnit.MILLISECONDS.toNanos(200)
            : SimulatedNetwork.Filter.PASS);
    TestNode leader = cluster.getNode(0);
    for (int step = 0; step < 3_000 && chunks.stream().noneMatch(SnapshotChunk::getLast); step++) {
      // By then the store exceeds what the sender reads ahead.
      if (step == 300) {
        cluster.getNode(2).start();
      }
      leader.executeTask(
          () -> cluster.getGroup().proposeWrite(leader.sessionsByGroupId.get(0), 50_000));
      cluster.runForMillis(10);
    }
    assertThat(chunks).anyMatch(SnapshotChunk::getLast);
  }

  @Test
  void receiverWithAStalledDiskDoesNotBlockTheSnapshotsOfOthers() {
    TestCluster cluster = new TestCluster(1, TestCluster.SETTINGS, 4, 3, 6);
    cluster.waitForConvergence();
    TestNode stalled = cluster.getNode(2);
    stalled.killProcess();
    cluster.runForMillis(12_000);
    // Each store must exceed the sender's window.
    for (int writeIndex = 0; writeIndex < 50; writeIndex++) {
      for (TestNode node : cluster.nodes.subList(0, 2)) {
        node.executeTask(() ->
            node.sessionsByGroupId.forEach(
                (groupId, session) -> cluster.groups.get(groupId).proposeWrite(session, 250_000)));
      }
      cluster.runForMillis(100);
    }
    List<SnapshotChunk> chunks = recordChunks(cluster);
    stalled.start();
    cluster.waitUntil("a part is sent", () -> chunks.stream().anyMatch(SnapshotChunk::hasPart));
    stalled.process.setDiskStalled(true);

    List<TestNode> target = List.of(cluster.getNode(0), cluster.getNode(1), cluster.getNode(3));
    cluster.groups.forEach(group -> group.setTarget(target));
    cluster.runForMillis(100_000);

    assertThat(cluster.groups)
        .allSatisfy(group ->
            assertThat(group.getMetadata().getCommitted())
                .isEqualTo(group.getMetadata().getTarget()));
    stalled.process.setDiskStalled(false);
    cluster.verifyStores();
  }

  @Test
  void followerCatchesUpAfterCrashAtAnyStep() {
    for (int eventCount = 0; eventCount < 400; eventCount += 13) {
      TestCluster cluster = createClusterWithLaggingNode(eventCount, TestCluster.SETTINGS);
      List<SnapshotChunk> chunks = recordChunks(cluster);
      cluster.getNode(2).start();
      cluster.waitUntil("the transfer starts", () -> !chunks.isEmpty());
      cluster.runForEvents(eventCount);
      cluster.getNode(eventCount % 3 == 0 ? 0 : 2).restartProcess();
      cluster.verifyStores();
    }
  }

  @Test
  void restartBetweenPromotionAndLogResetKeepsTheSnapshot() {
    TestCluster cluster = createClusterWithLaggingNode(1, TestCluster.SETTINGS);
    TestNode node = cluster.getNode(2);
    KeyValueStore oldStore = node.stateStorage.openStore(0);
    node.start();
    cluster.scheduler.waitUntil(
        "the staging store is promoted",
        () -> node.stateStorage.openStore(0) != oldStore,
        TestCluster.TIMEOUT);
    node.killProcess();
    long snapshotIndex = StoreRecords.readAppliedState(node.stateStorage.openStore(0)).getIndex();
    assertThat(node.logStorage.getDurableEntries(0))
        .allMatch(entry -> entry.getIndex() < snapshotIndex);
    List<SnapshotChunk> chunks = recordChunks(cluster);
    node.start();
    cluster.verifyStores();
    assertThat(chunks).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void oneTransferSufficesOnALossyNetworkIfTheLogHasSpaceForTheEntriesThatFollowIt(long seed) {
    TestCluster cluster = createClusterWithLaggingNode(seed, TestCluster.SETTINGS);
    cluster.getNode(0).logStorage.keepRetainedEntries();
    List<SnapshotChunk> chunks = recordChunks(cluster);
    injectNetworkFaults(cluster);
    cluster.getNode(2).start();
    cluster.verifyStores();
    assertThat(chunks.stream().map(SnapshotChunk::getTransferId).distinct()).hasSize(1);
  }

  /** The receiver aborts the repeated last chunk, and that answer arrives before its status. */
  @Test
  void logKeepsTheEntriesAfterASnapshotWhoseInstallationIsReportedLate() {
    TestCluster cluster = createClusterWithLaggingNode(1, TestCluster.SETTINGS);
    cluster.getNode(0).logStorage.keepRetainedEntries();
    List<SnapshotChunk> chunks = recordChunks(cluster);
    cluster.getNode(2).start();
    cluster.scheduler.waitUntil(
        "the last chunk",
        () -> chunks.stream().anyMatch(SnapshotChunk::getLast),
        TestCluster.TIMEOUT);
    SimulatedNetwork.Filter filter =
        (fromNodeId, _, envelope) ->
            fromNodeId == 2 && !envelope.getRaft().hasSnapshotAck()
                ? SimulatedNetwork.Filter.DROP
                : SimulatedNetwork.Filter.PASS;
    cluster.network.addFilter(filter);
    cluster.runForMillis(3_000);
    cluster.network.removeFilter(filter);

    cluster.verifyStores();
    assertThat(chunks.stream().map(SnapshotChunk::getTransferId).distinct()).hasSize(1);
  }

  @Test
  void toleratesLostDuplicatedAndReorderedChunks() {
    TestCluster cluster = createClusterWithLaggingNode(1, TestCluster.SETTINGS);
    List<SnapshotChunk> chunks = recordChunks(cluster);
    injectNetworkFaults(cluster);
    cluster.getNode(2).start();
    cluster.verifyStores();
    assertThat(chunks).isNotEmpty();
  }

  @Test
  void losesNoWriteIfTheLogDeletesTheEntriesThatFollowASnapshot() {
    int maxTransferCount = 0;
    for (int seed = 1; seed <= 10; seed++) {
      TestCluster cluster = createClusterWithLaggingNode(seed, TestCluster.SETTINGS);
      List<SnapshotChunk> chunks = recordChunks(cluster);
      injectNetworkFaults(cluster);
      cluster.getNode(2).start();
      cluster.waitForConvergence();
      cluster.setLoadEnabled(false);
      cluster.runForMillis(TestCluster.TIMEOUT.toMillis());
      cluster
          .getGroup()
          .checker
          .checkCompleteness(Long.MAX_VALUE, cluster.getNode(2).stateStorage.openStore(0));
      long transferCount = chunks.stream().map(SnapshotChunk::getTransferId).distinct().count();
      maxTransferCount = Math.max(maxTransferCount, (int) transferCount);
    }
    assertThat(maxTransferCount).isGreaterThan(1);
  }

  private static void injectNetworkFaults(TestCluster cluster) {
    cluster.network.setLossProbability(0.1);
    cluster.network.setDuplicateProbability(1);
    cluster.network.setReordering(0.2, Latency.ofMillis(0, 100));
  }

  @Test
  void restartReplaysCommittedEntriesWithoutLeader() {
    TestCluster cluster = TestCluster.start(3);
    TestNode node = cluster.getNode(1);
    cluster.verifyStores();
    cluster.runForMillis(1_000);
    long appliedIndex = node.getStatus().appliedIndex();
    cluster.nodes.forEach(TestNode::killProcess);
    node.stateStorage.wipeStores();
    node.start();
    cluster.runForMillis(100);
    assertThat(node.getStatus().appliedIndex()).isEqualTo(appliedIndex);
  }

  @Test
  void storeThatLostFlushedWritesIsRestoredFromTheLeader() {
    TestCluster cluster = TestCluster.start(3);
    cluster.runForMillis(3_000);
    List<SnapshotChunk> chunks = recordChunks(cluster);
    cluster.getNode(1).killProcess();
    cluster.getNode(1).stateStorage.wipeStores();
    cluster.getNode(1).start();
    cluster.verifyStores();
    assertThat(chunks).isNotEmpty();
  }
}
