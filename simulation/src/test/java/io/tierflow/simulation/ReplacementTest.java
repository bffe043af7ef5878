package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;

/** The replacement of voter B by D in a group ABC, whose leader A has its disk rolled back. */
@Tag("simulation")
@WithAndWithoutTokens
class ReplacementTest {
  private static final int PARTITION_ID = 1;

  @Parameter boolean keepsTokens;

  private final Scenario scenario = new Scenario(1, 4, 1);
  private final Machine nodeA = scenario.getLeader(PARTITION_ID);
  private final Machine nodeB = scenario.getFollowers(PARTITION_ID).getFirst();
  private final Machine nodeC = scenario.getFollowers(PARTITION_ID).getLast();
  private final Machine nodeD =
      scenario.cluster.getMachines().stream()
          .filter(machine -> machine.getNode().findReplica(PARTITION_ID) == null)
          .findFirst()
          .orElseThrow();

  @BeforeEach
  void configureTokens() {
    scenario.setKeepsTokens(keepsTokens);
  }

  @Test
  void voterThatForgotItsVoteForTheNewReplicaElectsNoSecondLeader() {
    verifyForgottenVote(true);
  }

  /** Release 0.1.0 appended a joint configuration without announcing its new voters. */
  @Test
  void forgottenVoteElectsNoSecondLeaderInAChangeWithoutAnAnnouncement() {
    scenario.dropMessages(this::deliverWithoutAnnouncement);

    verifyForgottenVote(false);
  }

  private void verifyForgottenVote(boolean isAnnounced) {
    long registerKey = scenario.createRegister();
    scenario.writeRegister(nodeA, registerKey, 1);
    MachineDisk backup = nodeA.getDisk().createCopy();
    SimulatedNetwork.Filter appendFilter = replicateJointConfigurationToNodeDOnly();

    // A votes for D, whose request to C is delayed.
    List<Envelope> delayedRequests = new ArrayList<>();
    List<RaftMessage> votes = new ArrayList<>();
    SimulatedNetwork.Filter voteFilter =
        scenario.dropMessages(envelope -> {
          RaftMessage message = envelope.getRaft();
          return message.getGroupId() == PARTITION_ID
              && interceptElection(envelope, delayedRequests, votes);
        });
    nodeA.stop(Termination.KILL);
    nodeA.start();
    scenario.scheduler.waitUntil("A's vote", () -> !votes.isEmpty(), Scenario.TIMEOUT);
    scenario.runForMillis(2);

    // A forgets that vote, and cannot reach D.
    SimulatedNetwork.Filter cutFilter =
        dropRaftMessages(message -> isBetween(message, nodeD, nodeA, nodeB));
    nodeA.stop(Termination.POWER_LOSS);
    nodeA.getDisk().restoreFrom(backup);
    nodeA.start();
    scenario.runForMillis(150);
    scenario.deliverMessage(nodeD, nodeC, delayedRequests.getFirst());
    SimulatedNetwork.Filter splitFilter =
        dropRaftMessages(message -> isBetween(message, nodeC, nodeA, nodeB));
    scenario.runForMillis(10);
    boolean isNodeDElected = scenario.cluster.findLeader(PARTITION_ID) == nodeD.getNode();
    scenario.network.removeFilter(voteFilter);
    scenario.runForMillis(3_000);

    // Without the announcement A does not wait for D, so the votes of A and C must not suffice.
    assertThat(isNodeDElected).isEqualTo(isAnnounced);
    assertThat(nodeA.getNode().findReplica(PARTITION_ID).awaitedNodeIds())
        .isEqualTo(isAnnounced ? List.of(nodeD.getNodeId()) : List.of());
    List.of(appendFilter, cutFilter, splitFilter).forEach(scenario.network::removeFilter);
    assertThat(scenario.readRegister(nodeC, registerKey)).isEqualTo(1);
    scenario.finishAndVerify();
  }

  /** Returns whether it has delivered a changed copy of {@code envelope}. */
  private boolean deliverWithoutAnnouncement(Envelope envelope) {
    RaftMessage.Builder message = envelope.getRaft().toBuilder();
    if (message.getGroupId() != PARTITION_ID
        || message.getAppend().getEntriesList().stream()
            .allMatch(entry -> entry.getConfiguration().getAnnouncedCount() == 0)) {
      return false;
    }
    message.getAppendBuilder().getEntriesBuilderList().stream()
        .filter(LogEntry.Builder::hasConfiguration)
        .forEach(entry -> entry.getConfigurationBuilder().clearAnnounced());
    scenario.deliverMessage(
        scenario.cluster.getMachine(message.getSender().getNodeId()),
        scenario.cluster.getMachine(message.getReceiver().getNodeId()),
        envelope.toBuilder().setRaft(message).build());
    return true;
  }

  private SimulatedNetwork.Filter replicateJointConfigurationToNodeDOnly() {
    SimulatedNetwork.Filter filter =
        dropRaftMessages(message ->
            message.getReceiver().getNodeId() != nodeD.getNodeId()
                && message.getAppend().getEntriesList().stream()
                    .anyMatch(entry -> entry.getConfiguration().getOutgoingVotersCount() > 0));
    scenario.submitOperation(ControlRequest.newBuilder().setDrainNodeId(nodeB.getNodeId()));
    scenario.cluster.waitUntil(
        "the joint configuration on D",
        () ->
            nodeD.getNode().getReplicas().stream()
                .anyMatch(
                    status -> status.groupId() == PARTITION_ID && status.voters().size() == 4),
        Scenario.TIMEOUT);
    scenario.runForMillis(20);
    return filter;
  }

  /**
   * Returns whether to drop the message. Only D campaigns, and only A receives its real request.
   */
  private boolean interceptElection(
      Envelope envelope, List<Envelope> delayedRequests, List<RaftMessage> votes) {
    RaftMessage message = envelope.getRaft();
    if (message.getVoteResponse().getGranted() && !message.getVoteResponse().getPreVote()) {
      votes.add(message);
    }
    if (!message.hasVoteRequest()) {
      return false;
    }
    if (message.getSender().getNodeId() != nodeD.getNodeId()) {
      return true;
    }
    int receiverId = message.getReceiver().getNodeId();
    boolean isDelayed = !message.getVoteRequest().getPreVote() && receiverId != nodeA.getNodeId();
    if (isDelayed && receiverId == nodeC.getNodeId()) {
      delayedRequests.add(envelope);
    }
    return isDelayed;
  }

  /** Also drops the heartbeats that contain a matching message of the partition. */
  private SimulatedNetwork.Filter dropRaftMessages(Predicate<RaftMessage> condition) {
    Predicate<RaftMessage> matches =
        message -> message.getGroupId() == PARTITION_ID && condition.test(message);
    return scenario.dropMessages(envelope ->
        matches.test(envelope.getRaft())
            || envelope.getHeartbeat().getMessagesList().stream().anyMatch(matches));
  }

  private static boolean isBetween(RaftMessage message, Machine machine, Machine... others) {
    List<Integer> nodeIds =
        List.of(message.getSender().getNodeId(), message.getReceiver().getNodeId());
    return nodeIds.contains(machine.getNodeId())
        && List.of(others).stream().anyMatch(other -> nodeIds.contains(other.getNodeId()));
  }
}
