package io.tierflow.control.placement;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotRange;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;

/** Creates the first metadata of a cluster. */
public final class Genesis {
  public static final long INDEX = 1;

  private Genesis() {}

  /** Requires {@code replicationFactor <= members.size()}. */
  public static Metadata createMetadata(
      Collection<Member> members, int partitionCount, int replicationFactor) {
    ClusterState state = new ClusterState(Metadata.getDefaultInstance());
    members.forEach(state::putMember);
    state
        .editHeader()
        .setClusterId(computeClusterId(state))
        .setReplicationFactor(replicationFactor);
    FeatureLevelRules.setInitialLevel(state);
    ReplicaLayout layout = new ReplicaLayout(state, new ClusterStatistics());
    layout.createGroup(ControlGroupPlanner.getVoterCount(members), List.of());
    for (int index = 0; index < partitionCount; index++) {
      SlotRange slots =
          Slots.createRange(
              index * Slots.COUNT / partitionCount, (index + 1) * Slots.COUNT / partitionCount);
      int partitionId = layout.createGroup(replicationFactor, List.of(slots));
      state.assignSlots(
          SlotAssignment.newBuilder().setSlots(slots).setPartitionId(partitionId).build());
    }
    LeaderBalancer.balanceNewPartitions(layout, 1);
    return state.sealChanges();
  }

  /**
   * The id is as random as the disk ids. Deriving it from them lets a cluster whose logs are intact
   * recover from the loss of every metadata copy.
   */
  private static long computeClusterId(ClusterState state) {
    long clusterId = 0;
    for (Member member : state.getMembers()) {
      clusterId = new SplittableRandom(clusterId ^ member.getDiskId()).nextLong();
    }
    return clusterId | 1;
  }
}
