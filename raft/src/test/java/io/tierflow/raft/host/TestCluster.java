package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.RaftSettings;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.core.Configurations;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Replica hosts under load in virtual time. Every group starts on nodes 0 to voterCount - 1. */
final class TestCluster {
  static final int RETAINED_ENTRY_COUNT = 100;
  static final Duration TIMEOUT = Duration.ofSeconds(20);
  static final RaftSettings SETTINGS = RaftSettings.createDefault().withEntryCacheBytes(8_192);

  final Scheduler scheduler;
  final SimulatedNetwork network;
  final RaftSettings settings;
  final List<TestNode> nodes = new ArrayList<>();
  final List<TestGroup> groups = new ArrayList<>();
  Latency requestInterval = Latency.ofMillis(1, 15);

  /** Whether a kill leaves the freshness token. Otherwise each start is like one after a reboot. */
  boolean keepsTokens;

  private boolean loadEnabled = true;

  TestCluster(long seed, RaftSettings settings, int nodeCount, int voterCount, int groupCount) {
    this.settings = settings;
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler);
    IntStream.range(0, nodeCount).forEach(nodeId -> nodes.add(new TestNode(this, nodeId)));
    IntStream.range(0, groupCount)
        .forEach(groupId -> groups.add(new TestGroup(groupId, nodes.subList(0, voterCount))));
    network.addFilter((_, _, envelope) -> {
      if (envelope.getRaft().hasAppend()) {
        groups
            .get(envelope.getRaft().getGroupId())
            .checker
            .recordAppend(envelope.getRaft().getAppend());
      }
      return SimulatedNetwork.Filter.PASS;
    });
    nodes.forEach(TestNode::start);
  }

  /** Returns a converged cluster with one group of three voters, which node 0 leads. */
  static TestCluster start(int nodeCount) {
    return start(1, SETTINGS, nodeCount);
  }

  static TestCluster start(long seed, RaftSettings settings, int nodeCount) {
    TestCluster cluster = new TestCluster(seed, settings, nodeCount, 3, 1);
    cluster.waitForConvergence();
    cluster.waitUntil("node 0 leads", () -> cluster.findLeader() == cluster.getNode(0));
    cluster.runForMillis(500);
    return cluster;
  }

  TestNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  TestGroup getGroup() {
    return groups.getFirst();
  }

  void setTarget(int... nodeIds) {
    getGroup().setTarget(Arrays.stream(nodeIds).mapToObj(nodes::get).toList());
  }

  boolean isLoadEnabled() {
    return loadEnabled;
  }

  void setLoadEnabled(boolean loadEnabled) {
    this.loadEnabled = loadEnabled;
  }

  /** Returns the node whose session of group 0 has the highest term, or null. */
  TestNode findLeader() {
    return nodes.stream()
        .filter(node -> node.sessionsByGroupId.containsKey(0))
        .max(Comparator.comparingLong(node -> node.sessionsByGroupId.get(0).getTerm()))
        .orElse(null);
  }

  /** Drops the Raft messages that satisfy {@code isDropped}, until the filter is removed. */
  SimulatedNetwork.Filter dropMessages(Predicate<RaftMessage> isDropped) {
    SimulatedNetwork.Filter filter =
        (_, _, envelope) ->
            envelope.hasRaft() && isDropped.test(envelope.getRaft())
                ? SimulatedNetwork.Filter.DROP
                : SimulatedNetwork.Filter.PASS;
    network.addFilter(filter);
    return filter;
  }

  void runForMillis(long durationMillis) {
    scheduler.runFor(Duration.ofMillis(durationMillis));
  }

  void runForEvents(long eventCount) {
    long endCount = scheduler.getEventCount() + eventCount;
    scheduler.runUntil(() -> scheduler.getEventCount() >= endCount, TIMEOUT);
  }

  /** Evaluates {@code condition} once per virtual millisecond. */
  void waitUntil(String description, BooleanSupplier condition) {
    for (long elapsedMillis = 0; !condition.getAsBoolean(); elapsedMillis++) {
      if (elapsedMillis > TIMEOUT.toMillis()) {
        throw new AssertionError("Timeout before: " + description + "\n" + describeState());
      }
      runForMillis(1);
    }
  }

  void waitForWrites() {
    for (TestGroup group : groups) {
      long expectedCount = group.getAcknowledgedCount() + 10;
      waitUntil(
          "group " + group.groupId + " commits",
          () -> group.getAcknowledgedCount() >= expectedCount);
    }
  }

  void assertNoWritesForMillis(long durationMillis) {
    long acknowledgedCount = getGroup().getAcknowledgedCount();
    runForMillis(durationMillis);
    assertThat(getGroup().getAcknowledgedCount()).isEqualTo(acknowledgedCount);
  }

  /** Waits until exactly the targets' replicas exist, are admitted and have all earlier writes. */
  void waitForConvergence() {
    waitForWrites();
    for (TestGroup group : groups) {
      long index = group.checker.getAcknowledgedIndex();
      waitUntil(
          "group " + group.groupId + " converges",
          () ->
              group.getMetadata().getCommitted().equals(group.getMetadata().getTarget())
                  && nodes.stream().allMatch(node -> hasConverged(node, group, index)));
    }
  }

  private static boolean hasConverged(TestNode node, TestGroup group, long index) {
    ReplicaStatus status = node.findStatus(group.groupId);
    List<ReplicaId> voters = group.getMetadata().getTarget().getReplicasList();
    if (!Configurations.getNodeIds(voters).contains(node.nodeId)) {
      return status == null;
    }
    return status != null
        && status.admitted()
        && status.appliedIndex() >= index
        && status.voters().equals(voters);
  }

  /** Stops the load, and checks every replica's store against all acknowledged writes. */
  void verifyStores() {
    waitForConvergence();
    loadEnabled = false;
    runForMillis(1_000);
    for (TestGroup group : groups) {
      for (ReplicaId id : group.getMetadata().getTarget().getReplicasList()) {
        group.checker.checkCompleteness(
            Long.MAX_VALUE, getNode(id.getNodeId()).stateStorage.openStore(group.groupId));
      }
    }
  }

  private String describeState() {
    StringBuilder text = new StringBuilder();
    groups.forEach(group -> text.append(group.getMetadata()).append('|'));
    nodes.forEach(node ->
        text.append("node ").append(node.nodeId).append(node.host.getStatuses()).append('|'));
    return text.toString().replaceAll("\\s+", " ").replace('|', '\n');
  }
}
