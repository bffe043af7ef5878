package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A cluster of {@link TestNode}s on one seeded scheduler. */
final class TestCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  final Scheduler scheduler;
  final SimulatedNetwork network;
  final PartitionLedger ledger;
  final List<TestNode> nodes = new ArrayList<>();
  final Map<Integer, LeaderHint> leaderByGroup = new TreeMap<>();
  MetadataChecker checker = new MetadataChecker();

  private final Map<Integer, String> initialMembers = new TreeMap<>();
  private final UnaryOperator<ControlSettings> customizer;

  TestCluster(long seed, int nodeCount, UnaryOperator<ControlSettings> customizer) {
    this.customizer = customizer;
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler);
    network.setAddressRequired(true);
    ledger = new PartitionLedger(scheduler);
    IntStream.range(0, nodeCount).forEach(id -> initialMembers.put(id, getAddress(id)));
    IntStream.range(0, nodeCount).forEach(_ -> createNode());
  }

  static TestCluster startCluster(long seed, int nodeCount, int partitionCount) {
    return new TestCluster(
            seed,
            nodeCount,
            settings -> settings.withInitialPartitions(partitionCount, Math.min(3, nodeCount)))
        .startNodes();
  }

  static String getAddress(int nodeId) {
    return "node" + nodeId + ":1";
  }

  static ControlRequest createDeploy(String processId, ByteString content) {
    ControlRequest.Builder request = ControlRequest.newBuilder();
    request
        .getDeployBuilder()
        .addResourcesBuilder()
        .setName(processId + ".bpmn")
        .setContent(content)
        .addProcessesBuilder()
        .setProcessId(processId);
    return request.build();
  }

  static ControlRequest createResize(int partitionCount) {
    return ControlRequest.newBuilder()
        .setResize(ControlRequest.Resize.newBuilder().setPartitionCount(partitionCount))
        .build();
  }

  static ControlRequest createAddNode(int nodeId, String address) {
    return ControlRequest.newBuilder()
        .setAddNode(
            ControlRequest.AddNode.newBuilder().setNodeId(nodeId).setClusterAddress(address))
        .build();
  }

  TestNode createNode() {
    int id = nodes.size();
    nodes.add(
        new TestNode(
            this,
            id,
            customizer.apply(
                ControlSettings.createDefault(getAddress(id), "grpc:1", "http:1", initialMembers)
                    .withAutomaticInit(true))));
    return nodes.getLast();
  }

  /** A group tolerates the loss of a node only once its replicas are admitted. */
  TestCluster startNodes() {
    nodes.forEach(TestNode::start);
    waitUntilSettled();
    waitUntil(
        "admission", () -> nodes.stream().allMatch(TestNode::hasOnlyAdmittedReplicas), TIMEOUT);
    ledger.loadGenesis(getMetadata());
    return this;
  }

  List<TestNode> getLiveNodes() {
    return nodes.stream().filter(TestNode::isAlive).toList();
  }

  /** Returns the newest copy on a live node. */
  Metadata getMetadata() {
    return getLiveNodes().stream()
        .map(node -> node.metadata)
        .max(Comparator.comparingLong(Metadata::getIndex))
        .orElseThrow();
  }

  List<Group> getPartitions() {
    return getMetadata().getGroupsList().stream().filter(Groups::isLivePartition).toList();
  }

  TestNode getLeader(int groupId) {
    return nodes.get(leaderByGroup.get(groupId).getNodeId());
  }

  /** Returns whether every live node's record names the actual, live leader of every group. */
  boolean isRecordCurrent() {
    return getLiveNodes().stream()
        .allMatch(node ->
            node.metadata.getIndex() > 0
                && node.metadata.getGroupsList().stream()
                    .allMatch(group ->
                        group.getRetired()
                            || (Groups.getLeader(group)
                                    .equals(leaderByGroup.get(group.getGroupId()))
                                && getLeader(group.getGroupId()).isAlive())));
  }

  boolean isSettled() {
    Metadata metadata = getMetadata();
    return isRecordCurrent()
        && !metadata.hasResize()
        && metadata.getMovesCount() == 0
        && metadata.getMembersList().stream()
            .allMatch(member ->
                !nodes.get(member.getNodeId()).isAlive()
                    || (member.getState() != Member.State.DOWN
                        && member.getDiskId() == nodes.get(member.getNodeId()).log.getDiskId()))
        && metadata.getGroupsList().stream()
            .allMatch(group -> group.getRetired() || Groups.isSettled(group));
  }

  void waitUntilSettled() {
    waitUntil("the cluster has settled", this::isSettled, TIMEOUT);
  }

  /** Returns the simulated milliseconds that it waited. */
  long waitUntil(String description, BooleanSupplier condition, Duration timeout) {
    long waitedMillis = 0;
    for (; !condition.getAsBoolean(); waitedMillis += 10) {
      assertThat(waitedMillis)
          .as("milliseconds until %s", description)
          .isLessThan(timeout.toMillis());
      scheduler.runFor(Duration.ofMillis(10));
    }
    return waitedMillis;
  }

  void runSeconds(long seconds) {
    scheduler.runFor(Duration.ofSeconds(seconds));
  }

  /** Returns a list that receives the response. */
  List<ControlResponse> submitAsync(TestNode node, ControlRequest request) {
    List<ControlResponse> responses = new ArrayList<>();
    node.process.runTask(() -> node.control.submitRequest(request, 30_000, responses::add));
    return responses;
  }

  ControlResponse waitForResponse(List<ControlResponse> responses) {
    scheduler.waitUntil("the response", () -> !responses.isEmpty(), TIMEOUT);
    return responses.getFirst();
  }

  ControlResponse submitRequest(ControlRequest request) {
    return waitForResponse(submitAsync(getLiveNodes().getLast(), request));
  }

  ControlResponse expectOk(ControlRequest request) {
    ControlResponse response = submitRequest(request);
    assertThat(response.getStatus())
        .as(response.getErrorMessage())
        .isEqualTo(ControlResponse.Status.OK);
    return response;
  }

  void expectRefusal(ControlRequest request, String reason) {
    ControlResponse response = submitRequest(request);
    assertThat(response.getStatus()).isEqualTo(ControlResponse.Status.REFUSED);
    assertThat(response.getErrorMessage()).contains(reason);
  }

  List<ControlOperation> getOperations() {
    return expectOk(
            ControlRequest.newBuilder()
                .setGetStatus(ControlRequest.GetStatus.getDefaultInstance())
                .build())
        .getControlStatus()
        .getOperationsList();
  }

  void enableNetworkFaults() {
    network.setLossProbability(0.03);
    network.setDuplicateProbability(0.05);
    network.setReordering(0.05, Latency.ofMillis(1, 3_000));
  }

  /** Returns a list that collects the matching control messages, which are dropped. */
  List<ControlMessage> dropMessages(Predicate<ControlMessage> matcher, BooleanSupplier enabled) {
    List<ControlMessage> dropped = new ArrayList<>();
    network.addFilter((_, _, envelope) -> {
      if (!enabled.getAsBoolean()
          || !envelope.hasControl()
          || !matcher.test(envelope.getControl())) {
        return SimulatedNetwork.Filter.PASS;
      }
      dropped.add(envelope.getControl());
      return SimulatedNetwork.Filter.DROP;
    });
    return dropped;
  }

  /** Returns a list that collects the matching control messages that a node sends to others. */
  List<ControlMessage> captureMessages(int senderId, Predicate<ControlMessage> matcher) {
    List<ControlMessage> captured = new ArrayList<>();
    network.addFilter((fromNodeId, _, envelope) -> {
      if (fromNodeId == senderId && envelope.hasControl() && matcher.test(envelope.getControl())) {
        captured.add(envelope.getControl());
      }
      return SimulatedNetwork.Filter.PASS;
    });
    return captured;
  }

  void replayMessages(int senderId, TestNode receiver, List<ControlMessage> messages) {
    assertThat(messages).isNotEmpty();
    List.copyOf(messages)
        .forEach(message ->
            receiver.process.runTask(() -> receiver.control.onMessage(senderId, message)));
  }
}
