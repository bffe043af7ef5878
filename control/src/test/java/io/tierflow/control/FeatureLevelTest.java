package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.VersionRange;
import org.junit.jupiter.api.Test;

/** Each node's settings stand for the build that it runs. */
class FeatureLevelTest {
  private final TestCluster cluster = new TestCluster(1, 3, settings -> settings);

  @Test
  void aNewClusterStartsAtTheHighestLevelThatAllMembersSupport() {
    setLevels(cluster.nodes.get(0), 2, 4);
    setLevels(cluster.nodes.get(1), 2, 3);
    setLevels(cluster.nodes.get(2), 3, 5);

    assertThat(cluster.startNodes().getMetadata().getFeatureLevel()).isEqualTo(3);
  }

  @Test
  void aFullStopUpgradeRaisesTheLevelToTheBuildsMinimum() {
    cluster.nodes.forEach(node -> setLevels(node, 0, 0));
    cluster.startNodes().nodes.forEach(TestNode::killProcess);
    cluster.nodes.forEach(node -> setLevels(node, 2, 3));

    cluster.nodes.forEach(TestNode::start);

    waitForLevel(2);
  }

  @Test
  void theLevelRisesOnlyOnRequestAfterEveryMemberIsUpgraded() {
    cluster.nodes.forEach(node -> setLevels(node, 2, 2));
    cluster.startNodes();
    for (TestNode node : cluster.nodes) {
      cluster.expectRefusal(createRaise(3), "node %d has reported".formatted(node.id));
      restartNode(node, 3);
      cluster.waitUntil(
          "the member's levels are recorded",
          () -> cluster.getMetadata().getMembers(node.id).getFeatureLevels().getMax() == 3,
          TestCluster.TIMEOUT);
      cluster.runSeconds(5);
    }
    assertThat(cluster.getMetadata().getFeatureLevel()).isEqualTo(2);

    cluster.expectOk(createRaise(3));

    waitForLevel(3);
    cluster.expectOk(createRaise(3));
    cluster.expectRefusal(createRaise(2), "cannot be lowered");
  }

  @Test
  void aMemberThatIsDownBlocksTheRaiseWhateverItHasReported() {
    cluster.nodes.forEach(node -> setLevels(node, 2, 2));
    cluster.startNodes().nodes.forEach(node -> restartNode(node, 3));
    cluster.runSeconds(10);
    cluster.nodes.getLast().killProcess();
    cluster.runSeconds(10);
    assertThat(cluster.getMetadata().getMembers(2).getFeatureLevels().getMax()).isEqualTo(3);

    cluster.expectRefusal(createRaise(3), "node 2 is down");
  }

  @Test
  void anOlderBuildStopsBeforeItPublishesAHigherLevel() {
    cluster.nodes.forEach(node -> setLevels(node, 2, 3));
    TestNode node = cluster.startNodes().nodes.getLast();

    assertThatThrownBy(
            () -> {
              restartNode(node, 2);
              cluster.runSeconds(5);
            })
        .hasStackTraceContaining("the cluster at feature level 3; its highest level is 2");
  }

  private void waitForLevel(int level) {
    cluster.waitUntil(
        "all nodes have level " + level,
        () -> cluster.nodes.stream().allMatch(node -> node.metadata.getFeatureLevel() == level),
        TestCluster.TIMEOUT);
  }

  private static void restartNode(TestNode node, int maxLevel) {
    node.killProcess();
    setLevels(node, 2, maxLevel);
    node.start();
  }

  private static void setLevels(TestNode node, int min, int max) {
    node.settings =
        node.settings.withFeatureLevels(VersionRange.newBuilder().setMin(min).setMax(max).build());
  }

  private static ControlRequest createRaise(int level) {
    return ControlRequest.newBuilder().setRaiseFeatureLevel(level).build();
  }
}
