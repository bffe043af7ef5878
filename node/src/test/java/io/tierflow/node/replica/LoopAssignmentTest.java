package io.tierflow.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.placement.Genesis;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopAssignmentTest {
  private static final int NO_FAILURE = -1;

  @ParameterizedTest
  @CsvSource({"3,16,2", "3,16,4", "3,16,6", "3,64,2", "5,32,2", "12,64,3", "48,64,2"})
  void loopsLeadEquallyManyGroupsAfterAnyPeerHasFailed(
      int nodeCount, int partitionCount, int loopCount) {
    List<Member> members =
        IntStream.range(0, nodeCount)
            .mapToObj(id -> Member.newBuilder().setNodeId(id).setDiskId(id + 1).build())
            .toList();
    Metadata metadata = Genesis.createMetadata(members, partitionCount, 3);
    List<Integer> loops = IntStream.range(0, loopCount).boxed().toList();

    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      List<Group> groups = findPartitions(metadata, nodeId);
      Map<Integer, Integer> loopByGroupId = new HashMap<>();
      new LoopAssignment(nodeId, metadata)
          .assignGroups(groups.stream().map(Group::getGroupId).toList(), loops, loopByGroupId);

      for (int failedId = NO_FAILURE; failedId < nodeCount; failedId++) {
        int[] leaderCounts = new int[loopCount];
        for (Group group : groups) {
          if (findLeaderId(group, failedId) == nodeId) {
            leaderCounts[loopByGroupId.getOrDefault(group.getGroupId(), -1)]++;
          }
        }
        IntSummaryStatistics counts = IntStream.of(leaderCounts).summaryStatistics();
        assertThat(counts.getMax() - counts.getMin())
            .as("node %d without node %d", nodeId, failedId)
            .isLessThanOrEqualTo(1);
      }
    }
  }

  private static List<Group> findPartitions(Metadata metadata, int nodeId) {
    return metadata.getGroupsList().stream()
        .filter(group -> group.getGroupId() > 0 && getNodeIds(group).contains(nodeId))
        .toList();
  }

  private static int findLeaderId(Group group, int failedId) {
    return getNodeIds(group).stream().filter(id -> id != failedId).findFirst().orElseThrow();
  }

  private static List<Integer> getNodeIds(Group group) {
    return group.getTarget().getReplicasList().stream()
        .map(replica -> replica.getNodeId())
        .toList();
  }
}
