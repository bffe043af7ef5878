package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.core.Configurations;
import io.tierflow.raft.core.LogPosition;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 replaces node 2 in a group that node 0 leads. */
class AnnouncementTest {
  private final TestCluster cluster = TestCluster.start(4);
  private final List<Configuration> configurations = new ArrayList<>();

  AnnouncementTest() {
    cluster.dropMessages(message -> {
      message.getAppend().getEntriesList().stream()
          .filter(entry -> entry.hasConfiguration() && entry.getIndex() > 1)
          .map(LogEntry::getConfiguration)
          .filter(configuration -> !configurations.contains(configuration))
          .forEach(configurations::add);
      return false;
    });
  }

  @Test
  void promotionWaitsForTheCommitOfItsAnnouncement() {
    cluster.setLoadEnabled(false);
    cluster.runForMillis(100);
    SimulatedNetwork.Filter filter =
        cluster.dropMessages(
            message -> message.hasAppend() && message.getReceiver().getNodeId() != 3);
    cluster.setTarget(0, 1, 3);
    cluster.runForMillis(3_000);
    assertThat(configurations).hasSize(1);
    assertThat(Configurations.getNodeIds(configurations.getFirst().getAnnouncedList()))
        .containsExactly(3);
    cluster.network.removeFilter(filter);
    cluster.setLoadEnabled(true);
    cluster.verifyStores();
    assertThat(configurations.getLast().getAnnouncedList()).isEmpty();
  }

  @Test
  void votersRestartAfterTheWithdrawalOfADeadLearner() {
    // Without applied entries, only the synced commit index shows that the withdrawal committed.
    cluster.setLoadEnabled(false);
    cluster.runForMillis(100);
    SimulatedNetwork.Filter filter = cluster.dropMessages(AnnouncementTest::isAnnouncement);
    cluster.setTarget(0, 1, 3);
    cluster.waitUntil("the announcement", this::hasUncommittedEntry);
    cluster.getNode(3).killProcess();
    cluster.runForMillis(300);
    cluster.network.removeFilter(filter);
    cluster.waitUntil(
        "the withdrawal",
        () -> configurations.stream().anyMatch(configuration -> configuration.getStep() == 2));
    cluster.runForMillis(10);

    cluster.nodes.subList(0, 3).forEach(node -> node.stop(Termination.POWER_LOSS));
    cluster.nodes.subList(0, 3).forEach(TestNode::start);
    cluster.setLoadEnabled(true);
    cluster.waitForWrites();
    cluster.getNode(3).start();
    cluster.verifyStores();
  }

  /** The first release appended the joint configuration without an announcement. */
  @ParameterizedTest
  @ValueSource(strings = {"0", "3", "03", "12", "0123"})
  void completesAnUnannouncedChangeFromTheLogsOf(String nodeIds) {
    restartInUnannouncedChange(nodeIds);
    cluster.setLoadEnabled(true);
    cluster.verifyStores();
  }

  /** Node 3 needs the vote of the failed node, and must not keep the others from an election. */
  @ParameterizedTest
  @ValueSource(strings = {"3", "03", "13", "013"})
  void unannouncedChangeServesWithoutTheOutgoingVoter(String nodeIds) {
    cluster.dropMessages(
        message -> message.getSender().getNodeId() == 2 && !message.hasAdmissionAnswer());
    restartInUnannouncedChange(nodeIds);
    cluster.setLoadEnabled(true);
    cluster.waitForWrites();
  }

  private void restartInUnannouncedChange(String nodeIds) {
    cluster.setLoadEnabled(false);
    cluster.runForMillis(100);

    SimulatedNetwork.Filter filter = cluster.dropMessages(AnnouncementTest::isAnnouncement);
    cluster.setTarget(0, 1, 3);
    cluster.waitUntil("the announcement", this::hasUncommittedEntry);
    ReplicaStatus status = cluster.getNode(0).getStatus();
    Group metadata = cluster.getGroup().getMetadata();
    LogEntry.Builder joint =
        LogEntry.newBuilder().setIndex(status.lastIndex()).setTerm(status.term());
    joint
        .getConfigurationBuilder()
        .setEpoch(2)
        .addAllVoters(metadata.getTarget().getReplicasList())
        .setOutgoingEpoch(1)
        .addAllOutgoingVoters(metadata.getInitial().getReplicasList())
        .addPromotedIncarnations(1);
    cluster.nodes.forEach(TestNode::killProcess);
    for (TestNode node : cluster.nodes) {
      node.logStorage.replaceLastEntries(
          0,
          joint.getIndex(),
          nodeIds.contains("" + node.nodeId) ? List.of(joint.build()) : List.of());
    }
    cluster.getGroup().checker.forgetEntry(new LogPosition(joint.getTerm(), joint.getIndex()));
    cluster.network.removeFilter(filter);
    cluster.nodes.forEach(TestNode::start);
  }

  private static boolean isAnnouncement(RaftMessage message) {
    return message.getAppend().getEntriesList().stream()
        .anyMatch(entry -> entry.getConfiguration().getAnnouncedCount() > 0);
  }

  private boolean hasUncommittedEntry() {
    ReplicaStatus status = cluster.getNode(0).getStatus();
    return status.lastIndex() > status.commitIndex();
  }
}
