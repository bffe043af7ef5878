package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Deployment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class DeploymentTest {
  private static final ByteString FIRST = ByteString.copyFromUtf8("first");
  private static final ByteString SECOND = ByteString.copyFromUtf8("second");

  @Test
  void responseWaitsForEveryPartitionAndTheOwnCopy() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 4);
    TestNode node = cluster.nodes.getLast();
    cluster.ledger.stalledPartitionIds.add(3);
    List<ControlResponse> responses =
        cluster.submitAsync(node, TestCluster.createDeploy("a", FIRST));
    cluster.runSeconds(5);
    assertThat(responses).isEmpty();

    cluster.ledger.stalledPartitionIds.clear();
    assertThat(cluster.waitForResponse(responses).getDeployment().getSequence()).isEqualTo(1);
    assertThat(node.metadata.getDeployments(0).getResources(0).getContent()).isEmpty();
    assertThat(node.control.getDeploymentReader().readDeployment(1).getResources(0).getContent())
        .isEqualTo(FIRST);
  }

  @Test
  void aRepeatedDeletionAlsoWaitsForEveryPartition() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 4);
    cluster.expectOk(TestCluster.createDeploy("a", FIRST));
    cluster.ledger.stalledPartitionIds.add(3);
    ControlRequest deletion = ControlRequest.newBuilder().setDeleteDefinitionKey(2).build();

    List<ControlResponse> first = cluster.submitAsync(cluster.nodes.getFirst(), deletion);
    cluster.runSeconds(2);
    List<ControlResponse> second = cluster.submitAsync(cluster.nodes.getLast(), deletion);
    cluster.runSeconds(2);

    assertThat(List.of(first, second)).allMatch(List::isEmpty);
    cluster.ledger.stalledPartitionIds.clear();
    assertThat(cluster.waitForResponse(first).getStatus()).isEqualTo(ControlResponse.Status.OK);
    assertThat(cluster.waitForResponse(second).getStatus())
        .isEqualTo(ControlResponse.Status.NOT_FOUND);
  }

  @Test
  void aRepeatWithAnIdempotencyIdGetsTheFirstResponseForAnHour() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 1);
    ControlRequest deploy =
        TestCluster.createDeploy("a", FIRST).toBuilder().setIdempotencyId(-1).build();
    ControlRequest deletion =
        ControlRequest.newBuilder().setDeleteDefinitionKey(2).setIdempotencyId(2).build();
    ControlResponse deployed = cluster.submitRequest(deploy);
    cluster.expectOk(TestCluster.createDeploy("a", SECOND));
    cluster.expectOk(deletion);
    TestNode leader = cluster.getLeader(0);
    leader.killProcess();
    leader.start();
    cluster.runSeconds(3_590);

    assertThat(cluster.submitRequest(deploy)).isEqualTo(deployed);
    cluster.expectOk(deletion);

    cluster.runSeconds(60);
    assertThat(getVersions(cluster.submitRequest(deploy).getDeployment())).containsExactly(3);
    assertThat(cluster.submitRequest(deletion).getStatus())
        .isEqualTo(ControlResponse.Status.NOT_FOUND);
  }

  @Test
  void aDeletedDefinitionWithoutInstancesLeavesTheDisk() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 1);
    cluster.expectOk(TestCluster.createDeploy("a", FIRST));
    cluster.expectOk(TestCluster.createDeploy("a", SECOND));
    cluster.expectOk(TestCluster.createDeploy("a", FIRST));
    cluster.expectOk(ControlRequest.newBuilder().setDeleteDefinitionKey(4).build());
    cluster.runSeconds(60);

    Deployment stored = cluster.nodes.getFirst().control.getDeploymentReader().readDeployment(2);
    assertThat(stored.getResources(0).getContent()).as("the stored contents").isEmpty();
  }

  @Test
  void scansThatFindReferencesBackOffTo100TimesTheirDuration() {
    TestCluster cluster = startClusterWithReferencedDeletion(Duration.ofSeconds(50));

    for (int expectedSeconds : List.of(500, 1_000, 2_000, 4_000, 5_000, 5_000)) {
      assertNextScanAfter(cluster, expectedSeconds);
    }
  }

  @Test
  void aFurtherDeletionWaitsFor10TimesTheScanDuration() {
    TestCluster cluster = startClusterWithReferencedDeletion(Duration.ofSeconds(400));
    cluster.expectOk(TestCluster.createDeploy("a", SECOND));
    long definitionKey =
        cluster
            .nodes
            .getFirst()
            .metadata
            .getDeploymentsList()
            .getLast()
            .getResources(0)
            .getProcesses(0)
            .getDefinitionKey();
    cluster.expectOk(ControlRequest.newBuilder().setDeleteDefinitionKey(definitionKey).build());

    assertNextScanAfter(cluster, 4_000);
  }

  @Test
  void aNewControlLeaderKeepsTheScanDelay() {
    TestCluster cluster = startClusterWithReferencedDeletion(Duration.ofSeconds(50));
    TestNode leader = cluster.getLeader(0);
    leader.killProcess();
    leader.start();

    assertNextScanAfter(cluster, 500);
  }

  @Test
  void theScanDelayElapsesAcrossControlLeaders() {
    TestCluster cluster = startClusterWithReferencedDeletion(Duration.ofSeconds(50));
    assertNextScanAfter(cluster, 500);
    for (int failoverCount = 0; failoverCount < 3; failoverCount++) {
      cluster.runSeconds(130);
      TestNode leader = cluster.getLeader(0);
      leader.killProcess();
      leader.start();
    }

    assertNextScanAfter(cluster, 1_000 - 3 * 120);
  }

  /** Returns once the first scan has found the reference. */
  private static TestCluster startClusterWithReferencedDeletion(Duration scanDuration) {
    TestCluster cluster = TestCluster.startCluster(1, 3, 1);
    cluster.ledger.scanDurationMillis = scanDuration.toMillis();
    cluster.ledger.referencedDefinitionKeys.add(2L);
    cluster.expectOk(TestCluster.createDeploy("a", FIRST));
    cluster.expectOk(ControlRequest.newBuilder().setDeleteDefinitionKey(2).build());
    cluster.scheduler.waitUntil(
        "the first scan", () -> cluster.ledger.lastScanId != 0, Duration.ofSeconds(10));
    return cluster;
  }

  private static void assertNextScanAfter(TestCluster cluster, int expectedSeconds) {
    long scanId = cluster.ledger.lastScanId;
    cluster.runSeconds(expectedSeconds - 10);
    assertThat(cluster.ledger.lastScanId)
        .as("a scan before the delay has elapsed")
        .isEqualTo(scanId);
    cluster.scheduler.waitUntil(
        "the next scan",
        () -> cluster.ledger.lastScanId > scanId,
        Duration.ofSeconds(expectedSeconds / 10));
  }

  @Test
  void aNearlyFullDiskRefusesOnlyNewVersions() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 1);
    cluster.expectOk(TestCluster.createDeploy("a", FIRST));
    cluster.nodes.getFirst().control.setDiskNearlyFull(true);
    cluster.runSeconds(3);

    ControlResponse refusal = cluster.submitRequest(TestCluster.createDeploy("a", SECOND));
    assertThat(refusal.getStatus()).isEqualTo(ControlResponse.Status.OVERLOADED);
    assertThat(refusal.getErrorMessage()).contains("disk of node 0 is nearly full");
    cluster.expectOk(TestCluster.createDeploy("a", FIRST));
    cluster.expectOk(ControlRequest.newBuilder().setDeleteDefinitionKey(2).build());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void eachCallAppliesOnceUnderFaults(long seed) {
    TestCluster cluster = TestCluster.startCluster(seed, 6, 2);
    cluster.enableNetworkFaults();
    List<List<ControlResponse>> calls = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      calls.add(
          cluster.submitAsync(
              cluster.nodes.getLast(),
              TestCluster.createDeploy("a", ByteString.copyFromUtf8("content" + index))));
      cluster.scheduler.runFor(Duration.ofMillis(70));
      if (index % 10 == 9) {
        TestNode leader = cluster.getLeader(0);
        leader.killProcess();
        leader.start();
      }
    }
    List<Integer> versions =
        calls.stream()
            .flatMap(call -> getVersions(cluster.waitForResponse(call).getDeployment()).stream())
            .toList();
    cluster.runSeconds(5);

    assertThat(versions).hasSize(30).doesNotHaveDuplicates();
    assertThat(cluster.getMetadata().getDeploymentsCount()).isEqualTo(30);
  }

  @Test
  void lateCallOfAnEarlierProcessIsIgnored() {
    TestCluster cluster = TestCluster.startCluster(2, 4, 2);
    TestNode node = cluster.nodes.getLast();
    List<ControlMessage> calls = cluster.captureMessages(node.id, ControlMessage::hasCall);
    cluster.expectOk(TestCluster.createDeploy("a", FIRST));
    node.killProcess();
    node.start();
    cluster.expectOk(TestCluster.createDeploy("a", SECOND));

    cluster.replayMessages(node.id, cluster.getLeader(0), calls);
    cluster.runSeconds(2);

    assertThat(cluster.getMetadata().getDeploymentsCount()).isEqualTo(2);
  }

  @Test
  void timesOutWithoutAQuorumAndBoundsPendingCalls() {
    TestCluster cluster = TestCluster.startCluster(3, 3, 1);
    cluster.nodes.subList(0, 2).forEach(TestNode::killProcess);
    ControlRequest request = TestCluster.createDeploy("a", FIRST);
    List<List<ControlResponse>> calls =
        IntStream.rangeClosed(0, CallClient.MAX_PENDING_CALLS)
            .mapToObj(_ -> cluster.submitAsync(cluster.nodes.getLast(), request))
            .toList();

    assertThat(cluster.waitForResponse(calls.getLast()).getStatus())
        .isEqualTo(ControlResponse.Status.OVERLOADED);
    assertThat(cluster.waitForResponse(calls.getFirst()).getStatus())
        .isEqualTo(ControlResponse.Status.TIMEOUT);
  }

  private static List<Integer> getVersions(Deployment deployment) {
    return deployment.getResourcesList().stream()
        .map(resource -> resource.getProcesses(0).getVersion())
        .toList();
  }
}
