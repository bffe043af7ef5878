package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.protocol.schema.SlotAssignment;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BootstrapTest {
  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "3,3", "4,3", "7,5"})
  void createsOneClusterWithAnOddControlGroup(int nodeCount, int voterCount) {
    TestCluster cluster = TestCluster.startCluster(nodeCount, nodeCount, 4);

    assertThat(cluster.getMetadata().getGroups(0).getCommitted().getReplicasCount())
        .isEqualTo(voterCount);
    assertThat(cluster.getPartitions()).hasSize(4);
    assertThat(cluster.getOperations()).isEmpty();
  }

  @Test
  void createsNoClusterWithMoreReplicasThanANodeCarries() {
    assertThatThrownBy(() -> TestCluster.startCluster(1, 3, 257))
        .hasStackTraceContaining("257 replicas on one node, and the limit is 256");
  }

  @Test
  void waitsForEveryInitialMember() {
    TestCluster cluster = new TestCluster(1, 3, settings -> settings);
    cluster.nodes.subList(0, 2).forEach(TestNode::start);
    cluster.runSeconds(10);
    assertThat(cluster.getMetadata().getIndex()).isZero();

    cluster.nodes.get(2).start();
    cluster.waitUntilSettled();
  }

  @Test
  void refusesNodesWithDifferentInitialMembers() {
    TestCluster cluster = new TestCluster(1, 3, settings -> settings);
    cluster.nodes.get(2).settings =
        ControlSettings.createDefault("node2:1", "", "", Map.of(0, "node0:1", 2, "node2:1"));
    cluster.nodes.forEach(TestNode::start);
    cluster.runSeconds(10);

    assertThat(cluster.getMetadata().getIndex()).isZero();
  }

  @Test
  void survivesACrashOfTheCreatorAtEachFileOperation() {
    for (int operationCount = 0; operationCount < 8; operationCount++) {
      TestCluster cluster = new TestCluster(operationCount, 3, settings -> settings);
      TestNode creator = cluster.nodes.getFirst();
      creator.files.crashAfterOperations(operationCount);
      cluster.nodes.forEach(TestNode::start);
      cluster.waitUntil("the crash", () -> !creator.isAlive(), TestCluster.TIMEOUT);
      creator.start();
      cluster.waitUntilSettled();
    }
  }

  @Test
  void wipedCreatorJoinsWithNewReplicaIdentities() {
    TestCluster cluster = TestCluster.startCluster(2, 3, 4);
    cluster.expectOk(TestCluster.createDeploy("a", ByteString.copyFromUtf8("a")));
    long clusterId = cluster.getMetadata().getClusterId();
    TestNode creator = cluster.nodes.getFirst();
    creator.killProcess();
    creator.wipeDisk();
    creator.start();
    cluster.waitUntilSettled();

    assertThat(creator.metadata.getClusterId()).isEqualTo(clusterId);
    assertThat(creator.metadata.getDeploymentsCount()).isEqualTo(1);
    ReplicaId expected =
        ReplicaId.newBuilder().setDiskId(creator.log.getDiskId()).setEpoch(2).build();
    assertThat(cluster.getMetadata().getGroupsList())
        .allSatisfy(group ->
            assertThat(group.getCommitted().getReplicasList()).contains(expected).hasSize(3));
  }

  @Test
  void lateGenesisOfAWipedCreatorCannotForkTheCluster() {
    TestCluster cluster = new TestCluster(3, 2, settings -> settings);
    TestNode creator = cluster.nodes.getFirst();
    TestNode other = cluster.nodes.getLast();
    boolean[] dropping = {true};
    List<ControlMessage> delayed =
        cluster.dropMessages(message -> message.getProbeReply().hasSnapshot(), () -> dropping[0]);
    cluster.nodes.forEach(TestNode::start);
    cluster.runSeconds(1);
    List<ControlMessage> firstGenesis = List.copyOf(delayed);
    creator.killProcess();
    creator.wipeDisk();
    cluster.checker = new MetadataChecker();
    creator.start();
    cluster.runSeconds(1);

    cluster.replayMessages(creator.id, other, firstGenesis);
    dropping[0] = false;
    cluster.waitUntilSettled();

    assertThat(other.metadata.getClusterId())
        .isEqualTo(creator.metadata.getClusterId())
        .isNotEqualTo(firstGenesis.getFirst().getClusterId());
  }

  @Test
  void restartWithAnotherPartitionCountChangesNoRouting() {
    TestCluster cluster = TestCluster.startCluster(4, 3, 4);
    List<SlotAssignment> slotMap = cluster.getMetadata().getSlotMapList();
    cluster.nodes.forEach(TestNode::killProcess);
    for (TestNode node : cluster.nodes) {
      node.settings = node.settings.withInitialPartitions(9, 1);
      node.start();
    }
    cluster.runSeconds(5);

    assertThat(cluster.isSettled()).isTrue();
    assertThat(cluster.getMetadata().getSlotMapList()).isEqualTo(slotMap);
    assertThat(cluster.getMetadata().getReplicationFactor()).isEqualTo(3);
  }

  @Test
  void rejectsMoreReplicasThanInitialMembers() {
    TestCluster cluster = new TestCluster(1, 2, settings -> settings.withInitialPartitions(1, 3));

    cluster.nodes.getFirst().start();

    assertThatThrownBy(() -> cluster.runSeconds(1))
        .hasStackTraceContaining("replication factor (3)");
  }

  @Test
  void memberRestartsWithFewerSeedsThanReplicas() {
    TestCluster cluster = TestCluster.startCluster(4, 3, 1);
    TestNode node = cluster.nodes.getFirst();
    node.killProcess();
    node.settings =
        ControlSettings.createDefault(
                TestCluster.getAddress(0),
                "grpc:1",
                "http:1",
                Map.of(0, TestCluster.getAddress(0), 1, TestCluster.getAddress(1)))
            .withInitialPartitions(1, 3);

    node.start();

    cluster.runSeconds(5);
    assertThat(node.hasOnlyAdmittedReplicas()).isTrue();
    assertThat(cluster.isSettled()).isTrue();
  }
}
