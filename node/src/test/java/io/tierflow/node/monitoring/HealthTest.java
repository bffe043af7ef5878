package io.tierflow.node.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.core.GatewayStats;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.NodeHealth;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthTest {
  /** Partition 1 owns the slots, and partition 2 none. */
  @ParameterizedTest
  @CsvSource({"0, DOWN, false", "1, DOWN, false", "2, UP, false", "2, DOWN, true"})
  void startWaitsForEachGroupExceptAnEmptyPartitionWithANodeDown(
      int leaderlessGroupId, Member.State peerState, boolean expectsReady) {
    Metadata.Builder metadata = Metadata.newBuilder();
    metadata.addMembersBuilder().setNodeId(1).setState(peerState);
    metadata.addSlotMapBuilder().setPartitionId(1);
    for (int groupId = 0; groupId <= 2; groupId++) {
      metadata
          .addGroupsBuilder()
          .setGroupId(groupId)
          .getTargetBuilder()
          .addReplicasBuilder()
          .setNodeId(1);
    }
    Health health = new Health();

    health.onSample(
        new NodeSample(
            System.nanoTime(),
            metadata.build(),
            List.of(),
            List.of(leaderlessGroupId),
            List.of(),
            Map.of(),
            new GatewayStats(0, 0, 0, 0, 0, 0, 0, 0, 0),
            Set.of(),
            true,
            true,
            false,
            NodeHealth.HEALTHY,
            0));

    assertThat(health.findReadinessFailure())
        .isEqualTo(
            expectsReady
                ? null
                : "The replica of group %d has not caught up with a leader"
                    .formatted(leaderlessGroupId));
  }
}
