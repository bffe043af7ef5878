package io.tierflow.loadtest.fake;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.tierflow.loadtest.chaos.ClusterStatus;
import io.tierflow.loadtest.chaos.ClusterUnderTest;
import io.tierflow.loadtest.fake.FakeEngine.Defect;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gateways on loopback ports that share one engine. The lowest running node leads every group. */
public final class FakeCluster implements ClusterUnderTest, AutoCloseable {
  private static final class Node {
    int id;
    int port;
    FakeGateway gateway;
    Server server;
    int remainingColdStatusCount;

    boolean isUp() {
      return !server.isShutdown() && !gateway.isSilent;
    }
  }

  /** A restarted node is cold in this many statuses. */
  private static final int COLD_STATUS_COUNT = 10;

  private static final int ZONE_COUNT = 3;

  private final FakeEngine engine;
  private final List<Node> nodes = new ArrayList<>();
  private final List<String> operations = new ArrayList<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private int nextNodeId;
  private int partitionCount = 2;
  private int leader;
  private int term = 1;

  public FakeCluster(int nodeCount, Defect defect) throws IOException {
    engine = new FakeEngine(defect);
    for (int index = 0; index < nodeCount; index++) {
      addNode();
    }
    operations.clear();
    timer.scheduleWithFixedDelay(
        () -> {
          synchronized (engine) {
            engine.expireLeases();
          }
        },
        100,
        100,
        TimeUnit.MILLISECONDS);
  }

  public FakeEngine getEngine() {
    return engine;
  }

  /** Returns the faults and repairs so far, in order. */
  public List<String> getOperations() {
    return operations;
  }

  private Node recordOperation(String name, int nodeId) {
    operations.add(name + " " + nodeId);
    return nodes.stream().filter(node -> node.id == nodeId).findAny().orElseThrow();
  }

  @Override
  public List<String> getAddresses() {
    return nodes.stream().map(node -> "127.0.0.1:" + node.port).toList();
  }

  @Override
  public ClusterStatus readStatus() throws IOException {
    int lowestId = nodes.stream().filter(Node::isUp).findFirst().orElseThrow(IOException::new).id;
    term += lowestId == leader ? 0 : 1;
    leader = lowestId;
    String partition =
        """
        {"id": %d, "replicas": %s, "recordedLeader": %d, "recordedTerm": %d,
         "engines": [{"node": %3$d, "term": %4$d}]}\
        """;
    List<Integer> nodeIds = nodes.stream().map(node -> node.id).toList();
    return ClusterStatus.parseJson(
        "{\"control\": {\"leader\": %d, \"term\": %d}, \"nodes\": [%s], \"partitions\": [%s]}"
            .formatted(
                leader,
                term,
                nodes.stream()
                    .map(node ->
                        "{\"id\": %d, \"zone\": \"%d\", \"state\": \"%s\", \"health\": \"%s\"}"
                            .formatted(
                                node.id,
                                node.id % ZONE_COUNT,
                                node.isUp() ? "UP" : "DOWN",
                                node.remainingColdStatusCount-- > 0 ? "COLD" : "HEALTHY"))
                    .collect(Collectors.joining(",")),
                IntStream.rangeClosed(1, partitionCount)
                    .mapToObj(id -> partition.formatted(id, nodeIds, leader, term))
                    .collect(Collectors.joining(","))));
  }

  @Override
  public void killNodes(List<Integer> nodeIds) throws InterruptedException {
    for (int nodeId : nodeIds) {
      boolean hasColdSurvivor =
          nodes.stream().anyMatch(node -> node.id != nodeId && node.remainingColdStatusCount > 0);
      stopServer(recordOperation(hasColdSurvivor ? "kill beside a cold node" : "kill", nodeId));
    }
  }

  @Override
  public void terminateNode(int nodeId) throws InterruptedException {
    stopServer(recordOperation("terminate", nodeId));
  }

  /** First withholds responses for a moment, so that some applied commands are retried. */
  private static void stopServer(Node node) throws InterruptedException {
    node.gateway.isSilent = true;
    Thread.sleep(30);
    node.server.shutdownNow().awaitTermination();
  }

  @Override
  public void pauseNodes(List<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> recordOperation("pause", nodeId).gateway.isSilent = true);
  }

  @Override
  public void halveCores(int nodeId) {
    recordOperation("halve", nodeId);
  }

  @Override
  public void restoreCores(int nodeId) {
    recordOperation("double", nodeId);
  }

  @Override
  public void slowDownNode(int nodeId) {
    recordOperation("slow", nodeId).gateway.isSilent = true;
  }

  @Override
  public void resumeNode(int nodeId) {
    recordOperation("resume", nodeId).gateway.isSilent = false;
  }

  @Override
  public void startNode(int nodeId) throws IOException {
    Node node = recordOperation("start", nodeId);
    node.remainingColdStatusCount = COLD_STATUS_COUNT;
    startServer(node);
  }

  private void startServer(Node node) throws IOException {
    node.gateway = new FakeGateway(engine);
    node.server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", node.port))
            .directExecutor()
            .addService(node.gateway)
            .intercept(node.gateway)
            .build()
            .start();
    node.port = node.server.getPort();
  }

  @Override
  public void wipeDataDirectory(int nodeId) {
    recordOperation("wipe", nodeId);
  }

  @Override
  public void saveDataDirectory(int nodeId) {
    recordOperation("save", nodeId);
  }

  @Override
  public void restoreDataDirectory(int nodeId) {
    recordOperation("restore", nodeId);
  }

  @Override
  public void resizePartitions(int partitionCount) {
    operations.add("resize " + partitionCount);
    this.partitionCount = partitionCount;
  }

  @Override
  public int addNode() throws IOException {
    Node node = new Node();
    node.id = nextNodeId++;
    nodes.add(node);
    startServer(recordOperation("add", node.id));
    return node.id;
  }

  @Override
  public void removeNode(int nodeId) {
    nodes.remove(recordOperation("remove", nodeId));
  }

  @Override
  public Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    nodes.forEach(node -> node.server.shutdownNow());
  }
}
