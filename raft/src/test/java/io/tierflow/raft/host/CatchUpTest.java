package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.Mutations;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.raft.api.CatchUpStatus;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.raft.api.RaftSettings;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.DiskSpace;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.Latency;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 returns after the leaders' logs have moved past it, and the load continues. */
class CatchUpTest {
  private static final int VALUE_BYTES = 100_000;

  private final List<RaftMessage> chunks = new ArrayList<>();
  private TestCluster cluster;
  private TestNode node;

  /** Gives each group {@code valueCount} large values, before node 2 stops. */
  private void stopNodeWithState(long seed, int groupCount, int valueCount, long bytesPerSecond) {
    RaftSettings settings = TestCluster.SETTINGS.withSnapshotBytesPerSecond(bytesPerSecond);
    cluster = new TestCluster(seed, settings, 3, 3, groupCount);
    node = cluster.getNode(2);
    TestNode leader = cluster.getNode(0);
    cluster.waitUntil("node 0 leads", () -> leader.sessionsByGroupId.size() == groupCount);
    for (TestGroup group : cluster.groups) {
      LeaderSession session = leader.sessionsByGroupId.get(group.groupId);
      leader.executeTask(() ->
          IntStream.range(0, valueCount).forEach(_ -> group.proposeWrite(session, VALUE_BYTES)));
    }
    cluster.waitForConvergence();
    cluster.runForMillis(2_000);
    node.killProcess();
    cluster.runForMillis(3_000);
    cluster.dropMessages(message -> message.hasSnapshotChunk() && !chunks.add(message));
  }

  private long countTransfers() {
    return chunks.stream()
        .map(message -> List.of(message.getGroupId(), message.getSnapshotChunk().getTransferId()))
        .distinct()
        .count();
  }

  private CatchUpStatus getCatchUp() {
    ReplicaStatus status = node.getStatus();
    return status == null ? new CatchUpStatus(false, 0, null) : status.catchUp();
  }

  @Test
  void replicaIsCaughtUpOnlyOnceItHasTheLeadersEntries() {
    stopNodeWithState(1, 1, 10, 300_000);
    long leaderIndex = cluster.getNode(0).getStatus().commitIndex();
    node.start();
    List<Long> receivedSizes = new ArrayList<>();
    cluster.waitUntil(
        "node 2 is caught up",
        () -> {
          CatchUpStatus.SnapshotProgress snapshot = getCatchUp().snapshot();
          if (snapshot != null) {
            receivedSizes.add(snapshot.receivedBytes());
          }
          return getCatchUp().caughtUp();
        });
    assertThat(node.getStatus().appliedIndex()).isGreaterThan(leaderIndex);
    assertThat(receivedSizes).isSorted().contains(0L);
    assertThat(receivedSizes.getLast()).isGreaterThan(10 * VALUE_BYTES);
  }

  @Test
  void followerThatReceivesOnlyHeartbeatsIsNotCaughtUp() {
    cluster = TestCluster.start(3);
    node = cluster.getNode(2);
    assertThat(getCatchUp().caughtUp()).isTrue();
    cluster.dropMessages(message -> message.hasAppend() && message.getReceiver().getNodeId() == 2);
    cluster.runForMillis(3_000);
    assertThat(getCatchUp().caughtUp()).isFalse();
    assertThat(getCatchUp().lagMillis()).isBetween(2_500L, 3_000L);
  }

  /** The checker compares the installed store with the others at the same index. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void snapshotOfAChangingStoreEqualsThatStore(long seed) {
    stopNodeWithState(seed, 1, 0, 400_000);
    SplittableRandom random = new SplittableRandom(seed);
    cluster.setLoadEnabled(false);
    for (int step = 0; step < 2_000; step++) {
      if (step == 400) {
        node.start();
      }
      TestNode leader = cluster.getNode(0);
      MutationBatch batch = createRandomBatch(random);
      leader.executeTask(() -> leader.sessionsByGroupId.get(0).proposeEntry(batch));
      cluster.runForMillis(5);
    }
    assertThat(getCatchUp().caughtUp()).isTrue();
    assertThat(countTransfers()).isOne();
    assertThat(chunks).hasSizeGreaterThan(20);
  }

  private static MutationBatch createRandomBatch(SplittableRandom random) {
    int keyIndex = random.nextInt(200);
    Mutation.Builder mutation = Mutation.newBuilder().setKey(formatKey(keyIndex));
    int kind = random.nextInt(30);
    if (kind == 0) {
      mutation.setRangeEnd(formatKey(keyIndex + random.nextInt(1, 40)));
    } else if (kind < 5) {
      mutation = Mutations.createDelete(formatKey(keyIndex)).toBuilder();
    } else {
      byte[] value = new byte[12_000];
      random.nextBytes(value);
      mutation.setValue(ByteString.copyFrom(value));
    }
    return MutationBatch.newBuilder().addMutations(mutation).build();
  }

  private static ByteString formatKey(int keyIndex) {
    return ByteString.copyFromUtf8("changing-%03d".formatted(keyIndex));
  }

  @Test
  @ExpectedFailure(message = "writes during the snapshot")
  void groupCommitsDuringASnapshotAfterItLosesAnotherVoter() {
    stopNodeWithState(1, 1, 10, 250_000);
    node.start();
    cluster.runForMillis(1_000);
    cluster.network.isolateNodes(List.of(1));
    cluster.runForMillis(100);
    long acknowledgedCount = cluster.getGroup().getAcknowledgedCount();
    cluster.runForMillis(1_900);
    assertThat(getCatchUp().snapshot()).isNotNull();
    assertThat(cluster.getGroup().getAcknowledgedCount())
        .as("writes during the snapshot")
        .isGreaterThan(acknowledgedCount);
  }

  @Test
  void followerRestartsWithItsTokenBesideOneThatHasReceivedASnapshot() {
    verifyRestartBesideSnapshot(2_000);
  }

  @Test
  @ExpectedFailure(message = "writes of the two followers")
  void followerRestartsWithItsTokenBesideOneWhoseSnapshotSkipsItsDemotion() {
    verifyRestartBesideSnapshot(15_000);
  }

  private void verifyRestartBesideSnapshot(long absenceMillis) {
    stopNodeWithState(1, 1, 10, 250_000);
    cluster.keepsTokens = true;
    cluster.getNode(1).killProcess();
    cluster.getNode(1).start();
    cluster.runForMillis(absenceMillis);
    node.start();
    cluster.runForMillis(1_000);
    assertThat(getCatchUp().snapshot()).isNotNull();
    cluster.getNode(1).killProcess();
    cluster.waitForWrites();
    cluster.runForMillis(1_000);

    cluster.getNode(0).killProcess();
    cluster.getNode(1).start();

    cluster.runForMillis(1_000);
    long acknowledgedCount = cluster.getGroup().getAcknowledgedCount();
    cluster.runForMillis(30_000);
    assertThat(cluster.getGroup().getAcknowledgedCount())
        .as("writes of the two followers")
        .isGreaterThan(acknowledgedCount);
  }

  @Test
  void followersThatFallBehindInTurnSurviveTheLossOfTheLeader() {
    stopNodeWithState(1, 1, 10, 250_000);
    cluster.keepsTokens = true;
    node.start();
    cluster.runForMillis(1_000);
    assertThat(getCatchUp().snapshot()).isNotNull();
    cluster.dropMessages(
        message -> message.hasSnapshotChunk() && message.getSender().getNodeId() == 0);
    for (int isolatedNodeId : List.of(1, 2)) {
      cluster.network.isolateNodes(List.of(isolatedNodeId));
      cluster.runForMillis(5_000);
      cluster.network.healLinks();
    }

    cluster.getNode(0).killProcess();

    cluster.waitForWrites();
    cluster.getNode(0).start();
    cluster.verifyStores();
  }

  @Test
  void pauseBetweenRecordsThatExceedsTheTimeoutsStartsNoSecondTransfer() {
    stopNodeWithState(1, 1, 3, 4_000);
    cluster.requestInterval = Latency.ofMillis(4_000, 5_000);
    node.start();
    cluster.runForMillis(400_000);
    assertThat(getCatchUp().caughtUp()).isTrue();
    assertThat(countTransfers()).isOne();
  }

  @Test
  void slowInstallationStartsNoSecondTransfer() {
    stopNodeWithState(1, 1, 3, 1 << 20);
    cluster.setLoadEnabled(false);
    node.start();
    cluster.scheduler.waitUntil(
        "the last chunk",
        () -> !chunks.isEmpty() && chunks.getLast().getSnapshotChunk().getLast(),
        TestCluster.TIMEOUT);
    node.process.setDiskStalled(true);
    cluster.runForMillis(90_000);
    node.process.setDiskStalled(false);
    cluster.setLoadEnabled(true);
    cluster.verifyStores();
    assertThat(countTransfers()).isOne();
  }

  /** With four groups, one snapshot fits at a time. With one, the old store must go first. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void nodeWhoseDiskIs70PercentFullKeepsItsMinimumOfFreeSpace(int groupCount) {
    stopNodeWithState(1, groupCount, 40 / groupCount, 8 << 20);
    cluster.setLoadEnabled(false);
    long capacityBytes = cluster.getNode(0).stateStorage.getUsedBytes() * 10 / 7;
    long minFreeBytes = capacityBytes / 20;
    node.stateStorage.setCapacity(capacityBytes, minFreeBytes);
    node.start();
    cluster.scheduler.waitUntil(
        "all replicas are caught up",
        () -> {
          assertThat(node.stateStorage.getUsableBytes()).isGreaterThanOrEqualTo(minFreeBytes);
          return node.host.getStatuses().stream()
                  .filter(status -> status.catchUp().caughtUp())
                  .count()
              == groupCount;
        },
        TestCluster.TIMEOUT);
    assertThat(node.stateStorage.getDiskSpace().getReservedBytes()).isZero();
    assertThat(countTransfers()).isEqualTo(groupCount);
    cluster.setLoadEnabled(true);
    cluster.verifyStores();
  }

  @Test
  void snapshotThatFitsOnlyInPlaceOfItsStoreDoesNotWaitForCompactions() {
    stopNodeWithState(1, 1, 40, 8 << 20);
    cluster.setLoadEnabled(false);
    long capacityBytes = cluster.getNode(0).stateStorage.getUsedBytes() * 10 / 7;
    node.stateStorage.setCapacity(capacityBytes, capacityBytes / 20);
    DiskSpace diskSpace = node.stateStorage.getDiskSpace();
    assertThat(diskSpace.tryReserve(DiskSpace.Purpose.COMPACTION, VALUE_BYTES)).isNotNull();
    node.start();
    cluster.waitUntil("node 2 is caught up", () -> getCatchUp().caughtUp());
  }

  @Test
  void snapshotWaitsUntilTheDiskHasSpace() {
    stopNodeWithState(1, 1, 10, 8 << 20);
    long usedBytes = node.stateStorage.getUsedBytes();
    node.stateStorage.setCapacity(usedBytes * 5 / 4, usedBytes);
    node.start();
    cluster.runForMillis(40_000);
    assertThat(getCatchUp().snapshot().waitingForDiskSpace()).isTrue();
    node.stateStorage.setCapacity(1 << 30, 0);
    cluster.verifyStores();
    assertThat(countTransfers()).isOne();
  }
}
