package io.tierflow.control.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.ControlStatus;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.Member;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In a layout such as "abca", the character at index i is the zone of node i. */
class ZonePlacementTest {
  private static final long GIBIBYTE = 1L << 30;

  private final ClusterStatistics statistics = new ClusterStatistics();
  private final Set<Integer> deadIds = new TreeSet<>();

  @ParameterizedTest
  @CsvSource({"abcaa, 3", "abcaaaaa, 3", "abcab, 5", "abcda, 5", "ababa, 5", "aaaaa, 5"})
  void controlGroupHasThreeVotersIfOnlyThatSpreadsIt(String layout, int expectedCount) {
    ClusterState state = createState(layout, 1, 3);

    assertThat(getHostIds(state.getGroup(0))).hasSize(expectedCount);
    assertThat(runUntilStable(state)).isZero();
  }

  /** With three zones left, each group must survive the loss of any one. */
  @Test
  void everyGroupIsSpreadAfterRandomAdditionsAndRemovals() throws RefusalException {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      ClusterState state = createState("abc", 4, 3);
      for (int step = 0; step < 12; step++) {
        List<Member> members = List.copyOf(state.getMembers());
        Member member = members.get(random.nextInt(members.size()));
        if (random.nextInt(3) > 0) {
          state.putMember(createMember(10 + step, "aaabc".charAt(random.nextInt(5))));
        } else if (countInZone(members, member.getZone()) > 1) {
          removeNode(state, member.getNodeId(), false);
        }
        runUntilStable(state);

        for (Group group : state.getLiveGroups()) {
          List<Member> hosts = getHostIds(group).stream().map(state::findMember).toList();
          assertThat(hosts)
              .as("seed %d, group %d", seed, group.getGroupId())
              .allMatch(host -> 2 * countInZone(hosts, host.getZone()) < hosts.size());
        }
      }
    }
  }

  @Test
  void controlGroupDoesNotGrowIntoOneZoneWhileANodeIsDown() {
    ClusterState state = createState("abcaa", 1, 3);
    state.putMember(createMember(5, 'b').toBuilder().setState(Member.State.DOWN).build());
    runUntilStable(state);
    assertThat(getHostIds(state.getGroup(0))).hasSize(3);

    state.putMember(createMember(5, 'b'));
    runUntilStable(state);
    assertThat(getHostIds(state.getGroup(0))).hasSize(5);
  }

  @Test
  void removalOfTheLastNodeOfAZoneNeedsTheFlag() throws RefusalException {
    ClusterState state = createState("abcab", 2, 3);
    assertThatThrownBy(() -> removeNode(state, 2, false))
        .hasMessageContaining("would stop groups [0, 1, 2]; add a node to zone 'c'");

    removeNode(state, 2, true);
    runUntilStable(state);
    // Every group depends on one zone already.
    removeNode(state, 3, false);
  }

  @ParameterizedTest
  @CsvSource({"joining, false", "full, false", "failed, false", "joining, true"})
  void removalWaitsUntilItsZoneCanTakeTheReplicas(String successorState, boolean allowsZoneMajority)
      throws RefusalException {
    ClusterState state = createState("abcab", 4, 3);
    state.editHeader().setFeatureLevel(5);
    if (successorState.equals("joining")) {
      Membership.addNode(state, 5, "host:1");
    } else {
      state.putMember(
          createMember(5, 'c').toBuilder()
              .setDiskNearlyFull(successorState.equals("full"))
              .build());
    }
    removeNode(state, 2, false);
    if (successorState.equals("failed")) {
      markDown(state, 5);
    }

    runUntilStable(state);
    assertThat(state.getLiveGroups()).allMatch(group -> getHostIds(group).contains(2));
    assertThat(Membership.findUnmovableGroupIds(state, statistics, 2)).hasSize(5);

    if (allowsZoneMajority) {
      removeNode(state, 2, true);
    } else {
      state.putMember(createMember(5, 'c'));
    }
    runUntilStable(state);
    assertThat(state.getLivePartitions()).noneMatch(group -> getHostIds(group).contains(2));
    assertThat(state.getLiveGroups())
        .allMatch(group -> allowsZoneMajority || getHostIds(group).contains(5));
  }

  @Test
  void removalStoresNoNewFieldBelowFeatureLevel5() throws RefusalException {
    ClusterState state = createState("abcabc", 1, 3);
    state.editHeader().setFeatureLevel(4);

    removeNode(state, 2, false);

    assertThat(state.findMember(2).getKeepsZoneSpread()).isFalse();
  }

  @Test
  void removalIsRefusedWhileTheOtherNodeOfItsZoneIsDown() throws RefusalException {
    ClusterState state = createState("abcabc", 6, 3);
    markDown(state, 5);

    assertThatThrownBy(() -> removeNode(state, 2, false)).hasMessageContaining("zone 'c'");
    removeNode(state, 0, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void survivorsOfAZoneReceiveFewReplicasAtATime(int replicationFactor) {
    ClusterState state = createState("abcabcabc", 90, replicationFactor);
    loseZone(state, "a");

    ReplicaPlanner.planReplicas(state, statistics, deadIds::contains);

    for (Member member : state.getMembers()) {
      int nodeId = member.getNodeId();
      assertThat(state.getLivePartitions())
          .filteredOn(group ->
              getHostIds(group).contains(nodeId)
                  && !Groups.getNodeIds(group.getCommitted()).contains(nodeId))
          .hasSizeLessThanOrEqualTo(4);
    }
    runUntilStable(state);
    assertThat(countReplicas(state, 0)).isZero();
  }

  @Test
  void survivorsOfAZoneStayWithinTheLimitOfReplicas() {
    ClusterState state = createState("abcabc", 400, 3);
    loseZone(state, "a");

    runUntilStable(state);

    assertThat(List.of(1, 2, 4, 5))
        .allMatch(nodeId -> countReplicas(state, nodeId) == ReplicaLimit.MAX_REPLICAS_PER_NODE);
  }

  /** Each node has 20 replicas of 1 GiB, and space for 30. */
  @Test
  void survivorsOfAZoneKeepSpaceToGrowUnlessAnOperatorRemovesIt() throws RefusalException {
    ClusterState state = createState("abcabc", 40, 3);
    for (Group group : state.getLivePartitions()) {
      statistics.offerReport(
          GroupReport.newBuilder().setGroupId(group.getGroupId()).setStateBytes(GIBIBYTE).build());
    }
    loseZone(state, "a");

    runUntilStable(state);
    assertThat(List.of(1, 2, 4, 5)).allMatch(nodeId -> countReplicas(state, nodeId) == 24);

    removeNode(state, 0, true);
    runUntilStable(state);
    assertThat(state.findMember(0)).isNull();
  }

  private void removeNode(ClusterState state, int nodeId, boolean allowsZoneMajority)
      throws RefusalException {
    Membership.evacuateNode(state, statistics, nodeId, Member.Intent.REMOVE, allowsZoneMajority);
  }

  private void loseZone(ClusterState state, String zone) {
    state.getMembers().stream()
        .filter(member -> member.getZone().equals(zone))
        .forEach(member -> deadIds.add(member.getNodeId()));
    deadIds.forEach(nodeId -> markDown(state, nodeId));
  }

  private static void markDown(ClusterState state, int nodeId) {
    state.putMember(state.findMember(nodeId).toBuilder().setState(Member.State.DOWN).build());
  }

  private int runUntilStable(ClusterState state) {
    return InstantGroups.runUntilStable(state, statistics, deadIds, () -> reportDisks(state));
  }

  /** Of each disk, 4 GiB are reserved. */
  private void reportDisks(ClusterState state) {
    for (Member member : state.getMembers()) {
      long usedBytes =
          countReplicas(state, member.getNodeId()) * statistics.getReport(1).getStateBytes();
      statistics.putDisk(
          ControlStatus.Disk.newBuilder()
              .setNodeId(member.getNodeId())
              .setTotalBytes(100 * GIBIBYTE)
              .setUsableBytes(34 * GIBIBYTE - usedBytes)
              .build());
    }
  }

  private static long countReplicas(ClusterState state, int nodeId) {
    return state.getLivePartitions().stream()
        .filter(group -> getHostIds(group).contains(nodeId))
        .count();
  }

  private static long countInZone(List<Member> members, String zone) {
    return members.stream().filter(member -> member.getZone().equals(zone)).count();
  }

  private static List<Integer> getHostIds(Group group) {
    return Groups.getNodeIds(group.getTarget());
  }

  private static ClusterState createState(
      String layout, int partitionCount, int replicationFactor) {
    List<Member> members =
        IntStream.range(0, layout.length())
            .mapToObj(id -> createMember(id, layout.charAt(id)))
            .toList();
    return new ClusterState(Genesis.createMetadata(members, partitionCount, replicationFactor));
  }

  private static Member createMember(int nodeId, char zone) {
    return Member.newBuilder()
        .setNodeId(nodeId)
        .setDiskId(nodeId + 1)
        .setZone(String.valueOf(zone))
        .build();
  }
}
