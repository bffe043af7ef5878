package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tierflow.control.placement.Genesis;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetadataCopyTest {
  private static final ByteString LARGE_CONTENT = ByteString.copyFrom(new byte[700_000]);

  @Test
  void publishesTheStoredCopyWithoutAnyOtherNode() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 2);
    cluster.expectOk(TestCluster.createDeploy("a", LARGE_CONTENT));
    TestNode node = cluster.nodes.getLast();
    Metadata before = node.metadata;
    cluster.nodes.forEach(TestNode::killProcess);
    node.metadata = Metadata.getDefaultInstance();
    node.start();
    cluster.runSeconds(1);

    assertThat(node.metadata.getIndex()).isGreaterThanOrEqualTo(before.getIndex());
    assertThat(node.metadata.getDeploymentsList()).isEqualTo(before.getDeploymentsList());
  }

  @ParameterizedTest
  @CsvSource({"1,metadata", "1,deployment-2", "3,metadata", "3,deployment-2"})
  void fetchesADamagedFileAgain(int nodeCount, String fileName) {
    TestCluster cluster = TestCluster.startCluster(2, nodeCount, 2);
    List.of("a", "b", "c", "d")
        .forEach(id -> cluster.expectOk(TestCluster.createDeploy(id, LARGE_CONTENT)));
    Metadata before = cluster.getMetadata();
    TestNode node = cluster.nodes.getFirst();
    node.killProcess();
    node.files.flipBit(fileName, 20, 3);
    node.metadata = Metadata.getDefaultInstance();
    node.start();
    cluster.waitUntilSettled();

    assertThat(node.metadata.getClusterId()).isEqualTo(before.getClusterId());
    assertThat(node.metadata.getDeploymentsList()).isEqualTo(before.getDeploymentsList());
    assertThat(new MetadataFiles(node.files).loadContents().deployments()).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "1, false", "3, false"})
  void fetchesADeploymentAgainThatIsDamagedWhileTheNodeRuns(int nodeCount, boolean isReadable) {
    TestCluster cluster = TestCluster.startCluster(2, nodeCount, 2);
    cluster.expectOk(TestCluster.createDeploy("a", LARGE_CONTENT));
    cluster.runSeconds(1);
    TestNode node = cluster.nodes.getFirst();
    DeploymentReader reader = node.control.getDeploymentReader();
    if (isReadable) {
      node.files.flipBit(MetadataFiles.getDeploymentFile(1), 20, 3);
    } else {
      node.files.makeUnreadable(MetadataFiles.getDeploymentFile(1));
    }
    assertThat(reader.readDeployment(1)).isNull();

    cluster.runSeconds(5);

    assertThat(reader.readDeployment(1).getResources(0).getContent()).isEqualTo(LARGE_CONTENT);
  }

  @Test
  void treatsADamagedGenesisAsAbsent() {
    TestCluster cluster = TestCluster.startCluster(2, 1, 1);
    TestNode node = cluster.nodes.getFirst();
    node.killProcess();
    node.files.deleteFile(MetadataFiles.SNAPSHOT_FILE);
    MetadataFiles files = new MetadataFiles(node.files);
    Metadata genesis = Metadata.newBuilder().setIndex(1).setClusterId(7).build();
    files.saveSnapshot(genesis);
    assertThat(files.loadContents().snapshot()).isEqualTo(genesis);

    node.files.flipBit(MetadataFiles.GENESIS_FILE, 9, 3);

    assertThat(files.loadContents().initialized()).isFalse();
  }

  @Test
  void catchesUpBySnapshotAfterALongAbsence() {
    TestCluster cluster = TestCluster.startCluster(3, 4, 2);
    TestNode node = cluster.nodes.getFirst();
    node.killProcess();
    for (int index = 0; index < 150; index++) {
      cluster.expectOk(TestCluster.createDeploy("p" + index, ByteString.copyFromUtf8("content")));
    }
    node.start();
    cluster.waitUntilSettled();

    assertThat(node.metadata.getDeploymentsCount()).isEqualTo(150);
  }

  @Test
  void writesEachDeploymentOnce() {
    TestCluster cluster = TestCluster.startCluster(4, 1, 1);
    TestNode node = cluster.nodes.getFirst();
    cluster.expectOk(TestCluster.createDeploy("a", LARGE_CONTENT));
    node.files.deleteFile(MetadataFiles.getDeploymentFile(1));
    cluster.expectOk(TestCluster.createDeploy("b", LARGE_CONTENT));

    assertThat(node.files.listFiles()).containsExactly("deployment-2", "metadata", "processes");
    assertThat(node.files.getWrittenSize(MetadataFiles.SNAPSHOT_FILE)).isLessThan(1_000);
  }

  @Test
  void checkerRejectsAForkAndARegression() {
    Metadata genesis =
        Genesis.createMetadata(List.of(Member.newBuilder().setDiskId(1).build()), 2, 1);
    Metadata.Builder led = genesis.toBuilder().setIndex(2);
    led.getGroupsBuilder(1).setLeaderTerm(5);
    MetadataChecker checker = new MetadataChecker();
    checker.checkVersion(genesis, led.build());

    assertThatThrownBy(() -> checker.checkVersion(genesis, genesis.toBuilder().setIndex(2).build()))
        .hasMessageContaining("one version per index");
    assertThatThrownBy(
            () -> checker.checkVersion(led.build(), genesis.toBuilder().setIndex(3).build()))
        .hasMessageContaining("leader term");
    assertThatThrownBy(() ->
            checker.checkVersion(genesis, genesis.toBuilder().setIndex(4).removeSlotMap(1).build()))
        .hasMessageContaining("slot map end");
  }

  @Test
  void checkerRejectsADroppedGroupThatWasNotRetired() {
    Metadata.Builder grown =
        Genesis.createMetadata(List.of(Member.newBuilder().setDiskId(1).build()), 1, 1).toBuilder();
    grown.addGroupsBuilder().setGroupId(2).setRetired(true);
    grown.addGroupsBuilder().setGroupId(3);
    grown.addGroupsBuilder().setGroupId(4);
    Metadata previous = grown.setIndex(2).build();
    MetadataChecker checker = new MetadataChecker();
    checker.checkVersion(Metadata.getDefaultInstance(), previous);
    checker.checkVersion(previous, previous.toBuilder().setIndex(3).removeGroups(2).build());

    assertThatThrownBy(() ->
            checker.checkVersion(
                previous, previous.toBuilder().setIndex(4).removeGroups(3).build()))
        .hasMessageContaining("only retired groups are dropped");
    assertThatThrownBy(() ->
            checker.checkVersion(
                previous, previous.toBuilder().setIndex(5).removeGroups(4).build()))
        .hasMessageContaining("record of group 4");
  }
}
