package io.tierflow.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaRestorationTest {
  private static final int DEAD_NODE_ID = 3;

  @Test
  void restoredVoterGetsANewIdentityIfItsGroupHadRemovedIt() {
    Assignment initial = createAssignment(1, createReplica(2, 1));
    Assignment stalled = createAssignment(2, createReplica(DEAD_NODE_ID, 2));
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
    ClusterState state = new ClusterState(metadata.build());

    assertThat(planTarget(state)).containsExactlyInAnyOrderElementsOf(initial.getReplicasList());
    state.putGroup(state.getGroup(1).toBuilder().setCommitted(stalled).build());
    assertThat(planTarget(state))
        .containsExactlyInAnyOrder(createReplica(0, 1), createReplica(1, 1), createReplica(2, 4));
  }

  private static List<ReplicaId> planTarget(ClusterState state) {
    ReplicaPlanner.planReplicas(state, new ClusterStatistics(), nodeId -> nodeId == DEAD_NODE_ID);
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
