package io.tierflow.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.NodeHealth;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderBalancerTest {
  private ElectingGroups groups = new ElectingGroups(1, 48, 64);

  @ParameterizedTest
  @EnumSource(names = {"COLD", "DEGRADED", "RECOVERING"})
  void noUnhealthyNodeLeavesAnotherWithAThirdLeadership(NodeHealth health) {
    for (int nodeId = 0; nodeId < 48; nodeId++) {
      groups.statistics.putHealth(nodeId, health);
      assertThat(groups.balanceLeaders()).as("transfers").isLessThanOrEqualTo(2);
      assertThat(groups.countMaxLeaderships()).isEqualTo(2);

      groups.statistics.putHealth(nodeId, NodeHealth.HEALTHY);
      assertThat(groups.balanceLeaders()).as("transfers").isLessThanOrEqualTo(2);
      assertThat(groups.countMaxLeaderships()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoZonesShareTheLeadershipsEquallyUntilTheThirdReturns(int zoneIndex) {
    groups.setZoneState(zoneIndex, Member.State.DOWN);
    groups.electLeaders();
    assertThat(groups.countMaxLeaderships()).isGreaterThan(2);

    groups.balanceLeaders();
    assertThat(groups.countMaxLeaderships()).isEqualTo(2);

    groups.setZoneState(zoneIndex, Member.State.UP);
    groups.balanceLeaders();
    assertThat(groups.countMaxLeaderships()).isEqualTo(2);
    assertThat(Set.copyOf(groups.listLeaderIds())).hasSize(48);
  }

  @Test
  void changingSetOfSixSlowNodesCausesFewTransfers() {
    int transferCount = 0;
    List<Integer> slowIds = new SplittableRandom(1).ints(200, 0, 48).boxed().toList();
    for (int index = 0; index < slowIds.size(); index++) {
      groups.statistics.putHealth(slowIds.get(Math.max(0, index - 6)), NodeHealth.HEALTHY);
      groups.statistics.putHealth(slowIds.get(index), NodeHealth.DEGRADED);
      transferCount += groups.balanceLeaders();
    }

    assertThat(transferCount).isLessThan(2 * slowIds.size());
  }

  @Test
  void nearlyEqualSurvivorsOfThreeNodesKeepTheirLeaderships() {
    for (long seed = 1; groups.countMaxLeaderships() != 9; seed++) {
      groups = new ElectingGroups(seed, 3, 16);
      groups.statistics.putHealth(0, NodeHealth.COLD);
      groups.electLeaders();
    }

    assertThat(groups.balanceLeaders()).isZero();
  }

  @Test
  void nothingMovesUntilEveryNodeHasReportedToANewControlLeader() {
    groups.setZoneState(0, Member.State.DOWN);
    groups.statistics.setSuspectedNodeIds(Set.of(1));

    assertThat(groups.balanceLeaders()).isZero();
  }
}
