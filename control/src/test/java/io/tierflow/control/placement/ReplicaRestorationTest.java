package io.tierflow.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaRestorationTest {
  private static final int DEAD_NODE_ID = 3;

  private final ClusterStatistics statistics = new ClusterStatistics();
  private final Assignment initial = createAssignment(1, createReplica(2, 1));

  private ClusterState createState(Assignment stalled) {
    Metadata.Builder metadata = Metadata.newBuilder().setReplicationFactor(3);
    for (int nodeId = 0; nodeId <= DEAD_NODE_ID; nodeId++) {
      metadata
          .addMembersBuilder()
          .setNodeId(nodeId)
          .setDiskId(nodeId + 1)
          .setState(nodeId == DEAD_NODE_ID ? Member.State.DOWN : Member.State.UP);
    }
    Group group = Group.newBuilder().setInitial(initial).setCommitted(initial).build();
    metadata.addGroups(group.toBuilder().setTarget(initial));
    metadata.addGroups(group.toBuilder().setGroupId(1).setTarget(stalled));
    return new ClusterState(metadata.build());
  }

  @Test
  void restoresAVoterAfterTwoUnfinishedChangesUnlessAStepHasRemovedIt() {
    ClusterState state = createState(createAssignment(3, createReplica(DEAD_NODE_ID, 3)));
    assertThat(planTarget(state)).containsExactlyInAnyOrderElementsOf(initial.getReplicasList());

    statistics.offerReport(
        GroupReport.newBuilder()
            .setGroupId(1)
            .setCommitted(initial.toBuilder().removeReplicas(2))
            .build());
    assertThat(planTarget(state))
        .containsExactlyInAnyOrder(createReplica(0, 1), createReplica(1, 1), createReplica(2, 5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSuspectedOrNearlyFullNodeReceivesNoReplica(boolean isSuspected) {
    Assignment stalled = createAssignment(2, createReplica(DEAD_NODE_ID, 2));
    ClusterState state = createState(stalled);
    Member healthy = state.findMember(2);
    state.putMember(healthy.toBuilder().setDiskNearlyFull(!isSuspected).build());
    statistics.setSuspectedNodeIds(isSuspected ? Set.of(2) : Set.of());
    assertThat(planTarget(state)).isEqualTo(stalled.getReplicasList());

    state.putMember(healthy);
    statistics.setSuspectedNodeIds(Set.of());
    assertThat(planTarget(state)).contains(createReplica(2, 1));
  }

  @Test
  void restoredVoterGetsANewIdentityIfItsGroupHadRemovedIt() {
    Assignment stalled = createAssignment(2, createReplica(DEAD_NODE_ID, 2));
    ClusterState state = createState(stalled);

    assertThat(planTarget(state)).containsExactlyInAnyOrderElementsOf(initial.getReplicasList());
    state.putGroup(state.getGroup(1).toBuilder().setCommitted(stalled).build());
    assertThat(planTarget(state))
        .containsExactlyInAnyOrder(createReplica(0, 1), createReplica(1, 1), createReplica(2, 4));
  }

  @Test
  void changeThatReturnsToTheNodeOfAnUnreportedVoterKeepsItsIdentity() {
    ReplicaId unreported = createReplica(DEAD_NODE_ID, 2);
    ClusterState state = createState(createAssignment(2, unreported));
    assertThat(planTarget(state)).doesNotContain(unreported);
    state.putMember(state.findMember(DEAD_NODE_ID).toBuilder().setState(Member.State.UP).build());
    state.putMember(state.findMember(2).toBuilder().setState(Member.State.DOWN).build());

    ReplicaPlanner.planReplicas(state, statistics, nodeId -> nodeId == 2);

    assertThat(state.getGroup(1).getTarget().getReplicasList())
        .containsExactlyInAnyOrder(createReplica(0, 1), createReplica(1, 1), unreported);
  }

  private List<ReplicaId> planTarget(ClusterState state) {
    ReplicaPlanner.planReplicas(state, statistics, nodeId -> nodeId == DEAD_NODE_ID);
    return state.getGroup(1).getTarget().getReplicasList();
  }

  private static Assignment createAssignment(long epoch, ReplicaId third) {
    return Assignment.newBuilder()
        .setEpoch(epoch)
        .addAllReplicas(List.of(createReplica(0, 1), createReplica(1, 1), third))
        .build();
  }

  private static ReplicaId createReplica(int nodeId, long epoch) {
    return ReplicaId.newBuilder().setNodeId(nodeId).setDiskId(nodeId + 1).setEpoch(epoch).build();
  }
}
