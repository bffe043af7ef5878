package io.tierflow.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each invariant accepts a correct history and rejects a defective one. */
@Tag("simulation")
class InvariantTest {
  private final Scheduler scheduler = new Scheduler(1);

  @Test
  void rejectsTwoLeadersInOneTerm() {
    SingleLeaderInvariant invariant = new SingleLeaderInvariant();
    invariant.onMessageSent(0, 2, createAppend(5));
    invariant.onMessageSent(1, 2, createAppend(6));

    assertViolates("one leader per term", () -> invariant.onMessageSent(1, 2, createAppend(5)));
  }

  @Test
  void rejectsEnginesAndEffectsOutsideTheirTerm() {
    SimulatedCluster cluster = startCluster();
    EngineFencingInvariant invariant = new EngineFencingInvariant(scheduler);
    RunningNode first = cluster.findLeader(1);
    long firstTerm = first.findReplica(1).term();
    invariant.onEngineStarted(first, 1, firstTerm);
    assertViolates("one engine per term", () -> invariant.onEngineStarted(first, 1, firstTerm));
    assertViolates(
        "an engine starts only on the leader",
        () -> invariant.onEngineStarted(first, 1, firstTerm + 1));

    first.process().setPaused(true);
    cluster.runFor(Duration.ofSeconds(2));
    RunningNode second = cluster.findLeader(1);
    invariant.onEngineStarted(second, 1, second.findReplica(1).term());
    cluster.runFor(Duration.ofMillis(10));

    invariant.onEffectsReleased(first, 1, firstTerm, Duration.ofSeconds(3).toNanos());
    assertViolates(
        "no effect from a deposed engine",
        () -> invariant.onEffectsReleased(first, 1, firstTerm, 0));
    invariant.onEngineStopped(first, 1, firstTerm);
    assertViolates(
        "no effect from a stopped engine",
        () -> invariant.onEffectsReleased(first, 1, firstTerm, 0));
  }

  @Test
  void rejectsRecordThatGoesBack() {
    RunningNode node = startCluster().findLeader(0);
    LeaderRecordInvariant invariant = new LeaderRecordInvariant();
    invariant.onMetadataChanged(node, createMetadata(2, 4));
    invariant.onMetadataChanged(node, createMetadata(3, 5));

    assertViolates(
        "one metadata per index", () -> invariant.onMetadataChanged(node, createMetadata(3, 6)));
    assertViolates(
        "the record never goes back",
        () -> invariant.onMetadataChanged(node, createMetadata(4, 4)));
  }

  @Test
  void rejectsADroppedGroupThatWasLiveOrThatReturns() {
    RunningNode node = startCluster().findLeader(0);
    Metadata.Builder metadata = createMetadata(2, 1).toBuilder();
    metadata.addGroupsBuilder().setGroupId(1).setRetired(true);
    metadata.addGroupsBuilder().setGroupId(2);
    metadata.addGroupsBuilder().setGroupId(3);
    LeaderRecordInvariant invariant = new LeaderRecordInvariant();
    invariant.onMetadataChanged(node, metadata.build());
    invariant.onMetadataChanged(node, metadata.setIndex(3).removeGroups(1).build());

    metadata.setIndex(4).addGroups(1, Group.newBuilder().setGroupId(1));
    assertViolates(
        "the record never goes back", () -> invariant.onMetadataChanged(node, metadata.build()));
    metadata.setIndex(5).removeGroups(2);
    assertViolates(
        "only retired groups are dropped",
        () -> invariant.onMetadataChanged(node, metadata.build()));
  }

  @Test
  void acceptsASecondClusterOnlyBeforeAnotherNodeHasJoined() {
    List<RunningNode> nodes = startCluster().getRunningNodes();
    Metadata first = createMetadata(1, 1);
    Metadata second = first.toBuilder().setClusterId(2).build();
    LeaderRecordInvariant invariant = new LeaderRecordInvariant();
    invariant.onMetadataChanged(nodes.getFirst(), first);
    invariant.onMetadataChanged(nodes.getFirst(), second);
    invariant.onMetadataChanged(nodes.getLast(), second);

    assertViolates(
        "one metadata per index", () -> invariant.onMetadataChanged(nodes.getFirst(), first));
  }

  @Test
  void rejectsDivergentReplicasAndTwoSlotOwners() {
    ReplicaAgreementInvariant agreement = new ReplicaAgreementInvariant();
    agreement.onStoreWritten(0, 1, 7, createStoreOfOwner(1));
    agreement.onStoreWritten(1, 1, 7, createStoreOfOwner(1));
    assertViolates(
        "replicas agree at equal applied index",
        () -> agreement.onStoreWritten(2, 1, 7, createStoreOfOwner(2)));

    SlotOwnershipInvariant ownership = new SlotOwnershipInvariant();
    ownership.onStoreWritten(0, 1, 7, createStoreOfOwner(1));
    ownership.onStoreWritten(0, 2, 7, createStoreOfOwner(1));
    assertViolates(
        "one owner per slot and epoch",
        () -> ownership.onStoreWritten(0, 2, 8, createStoreOfOwner(2)));
  }

  @Test
  void rejectsPartitionTimeInTheFuture() {
    PartitionTimeInvariant invariant = new PartitionTimeInvariant(scheduler);
    Envelope.Builder envelope = Envelope.newBuilder();
    envelope.getResponsesBuilder().setPartitionTimeMillis(SimulatedClock.START_MILLIS);
    invariant.onMessageSent(0, 1, envelope.build());

    envelope.getResponsesBuilder().setPartitionTimeMillis(SimulatedClock.START_MILLIS + 2_000);
    assertViolates(
        "one wrong clock does not advance partition time",
        () -> invariant.onMessageSent(0, 1, envelope.build()));
  }

  @Test
  void rejectsAnAcknowledgementWithoutAStoreUnlessTheDiskWasDamaged() {
    IntactStoreInvariant invariant = new IntactStoreInvariant(nodeId -> nodeId == 2);
    Envelope.Builder envelope = Envelope.newBuilder();
    envelope.getRaftBuilder().getFollowerStatusBuilder().setNeedsSnapshot(true).setDurableIndex(5);
    invariant.onMessageSent(1, 0, envelope.build());

    envelope.getRaftBuilder().getFollowerStatusBuilder().setDurableIndex(6);
    invariant.onMessageSent(2, 0, envelope.build());
    assertViolates(
        "a replica without a disk fault acknowledges only entries that it can apply",
        () -> invariant.onMessageSent(1, 0, envelope.build()));
  }

  @Test
  void reportsClusterThatCannotConverge() {
    SimulatedCluster cluster = startCluster();
    cluster.getNetwork().isolateNodes(List.of(cluster.findLeader(1).getNodeId()));
    cluster.runFor(Duration.ofSeconds(2));

    assertViolates(
        "progress of convergence",
        () ->
            cluster.waitUntilEmpty(
                "convergence",
                new ConvergenceCheck(cluster, Set.of())::findProblems,
                Duration.ofSeconds(10)));
  }

  private SimulatedCluster startCluster() {
    SimulatedCluster cluster = new SimulatedCluster(scheduler, ClusterSettings.createDefault(3, 1));
    cluster.getMachines().forEach(Machine::start);
    cluster.waitUntilEmpty(
        "convergence",
        new ConvergenceCheck(cluster, Set.of())::findProblems,
        Duration.ofSeconds(30));
    return cluster;
  }

  private static Envelope createAppend(long term) {
    return Envelope.newBuilder()
        .setRaft(
            RaftMessage.newBuilder()
                .setTerm(term)
                .setAppend(RaftMessage.Append.getDefaultInstance()))
        .build();
  }

  private static Metadata createMetadata(long index, long leaderTerm) {
    return Metadata.newBuilder()
        .setIndex(index)
        .addGroups(Group.newBuilder().setLeaderTerm(leaderTerm))
        .build();
  }

  private static SimulatedKeyValueStore createStoreOfOwner(int partitionId) {
    SlotDirectoryRecord.Builder directory = SlotDirectoryRecord.newBuilder();
    directory
        .addEntriesBuilder()
        .getAssignmentBuilder()
        .setSlots(Slots.createRange(0, 10))
        .setPartitionId(partitionId);
    Mutation.Builder put =
        Mutation.newBuilder()
            .setKey(SlotOwnershipInvariant.DIRECTORY_KEY)
            .setValue(directory.build().toByteString());
    SimulatedKeyValueStore store = new SimulatedKeyValueStore();
    store.write(List.of(MutationBatch.newBuilder().addMutations(put).build()));
    return store;
  }

  private static void assertViolates(String property, Runnable event) {
    assertThatThrownBy(event::run).isInstanceOf(Violation.class).hasMessageContaining(property);
  }
}
