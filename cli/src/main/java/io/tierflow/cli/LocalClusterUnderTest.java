package io.tierflow.cli;

import io.tierflow.loadtest.chaos.ClusterStatus;
import io.tierflow.loadtest.chaos.ClusterUnderTest;
import io.tierflow.node.config.Setting;
import io.tierflow.node.status.StatusDocument;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ClusterViewRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies the faults of {@code tierflow chaos} to a local cluster. */
public final class LocalClusterUnderTest implements ClusterUnderTest {
  private final LocalCluster cluster;
  private final Map<Integer, RepeatedPauses> pausesByNodeId = new HashMap<>();
  private final Map<Integer, List<Integer>> originalCoresByNodeId = new HashMap<>();
  private final Set<Integer> failedNodeIds = new TreeSet<>();
  private @Nullable AdminClient client;

  public LocalClusterUnderTest(LocalCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public List<String> getAddresses() {
    return cluster.getAddresses();
  }

  @Override
  public ClusterStatus readStatus() throws IOException {
    try {
      ClusterView view =
          getClient()
              .getClusterView(
                  ClusterViewRequest.newBuilder().addAllSkippedNodeIds(failedNodeIds).build());
      return ClusterStatus.parseJson(StatusDocument.renderJson(view).toString());
    } catch (CommandException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
  }

  @Override
  public void killNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    stopNodes("KILL", nodeIds);
  }

  @Override
  public void terminateNode(int nodeId) throws IOException, InterruptedException {
    stopNodes("TERM", List.of(nodeId));
  }

  @Override
  public void pauseNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    nodeIds.forEach(nodeId -> setFailed(nodeId, true));
    LocalNode.sendSignal("STOP", nodeIds.stream().map(cluster::getNode).toList());
  }

  @Override
  public void halveCores(int nodeId) throws IOException, InterruptedException {
    List<Integer> cores = CoreAffinity.readCores(getPid(nodeId));
    if (cores.size() < 2) {
      throw new IOException("node %d has only core %s to lose".formatted(nodeId, cores));
    }

    originalCoresByNodeId.put(nodeId, cores);
    CoreAffinity.setCores(getPid(nodeId), cores.subList(0, cores.size() / 2));
  }

  @Override
  public void restoreCores(int nodeId) throws IOException, InterruptedException {
    List<Integer> cores = originalCoresByNodeId.remove(nodeId);
    if (cores != null) {
      CoreAffinity.setCores(getPid(nodeId), cores);
    }
  }

  @Override
  public void slowDownNode(int nodeId) {
    setFailed(nodeId, true);
    pausesByNodeId.computeIfAbsent(nodeId, id -> new RepeatedPauses(cluster.getNode(id))).start();
  }

  @Override
  public void resumeNode(int nodeId) throws IOException, InterruptedException {
    RepeatedPauses pauses = pausesByNodeId.remove(nodeId);
    if (pauses != null) {
      pauses.stop();
    }
    LocalNode.sendSignal("CONT", List.of(cluster.getNode(nodeId)));
    setFailed(nodeId, false);
  }

  @Override
  public void startNode(int nodeId) throws IOException {
    cluster.startNode(cluster.getNode(nodeId));
    setFailed(nodeId, false);
  }

  @Override
  public void wipeDataDirectory(int nodeId) throws IOException {
    Directories.deleteTree(cluster.getNode(nodeId).getDataDirectory());
  }

  @Override
  public void saveDataDirectory(int nodeId) throws IOException {
    Directories.copyTree(cluster.getNode(nodeId).getDataDirectory(), getSavedDirectory(nodeId));
  }

  @Override
  public void restoreDataDirectory(int nodeId) throws IOException {
    Directories.copyTree(getSavedDirectory(nodeId), cluster.getNode(nodeId).getDataDirectory());
  }

  @Override
  public void resizePartitions(int partitionCount) {
    getClient().submitOperation(Operations.createResize(partitionCount, false));
  }

  @Override
  public int addNode() throws IOException {
    LocalNode node = cluster.createNode();
    cluster.startNode(node);
    getClient()
        .submitOperation(
            Operations.createAddNode(
                node.id(), node.readConfig().getAdvertisedAddress(Setting.CLUSTER_PORT)));
    return node.id();
  }

  @Override
  public void removeNode(int nodeId) throws IOException {
    getClient().submitOperation(Operations.createRemoveNode(nodeId));
    Files.delete(cluster.getNode(nodeId).getConfigFile());
  }

  @Override
  public Duration getCpuTime() {
    return cluster.getNodes().stream()
        .flatMap(node ->
            node.findProcess().flatMap(process -> process.info().totalCpuDuration()).stream())
        .reduce(Duration.ZERO, Duration::plus);
  }

  private void stopNodes(String signal, List<Integer> nodeIds)
      throws IOException, InterruptedException {
    List<LocalNode> nodes = nodeIds.stream().map(cluster::getNode).toList();
    LocalNode.sendSignal(signal, nodes);
    for (LocalNode node : nodes) {
      setFailed(node.id(), true);
      node.awaitExit();
    }
  }

  private long getPid(int nodeId) throws IOException {
    return cluster
        .getNode(nodeId)
        .findProcess()
        .orElseThrow(() -> new IOException("node " + nodeId + " is not running"))
        .pid();
  }

  private Path getSavedDirectory(int nodeId) {
    return cluster.getNode(nodeId).directory().resolve("saved-data");
  }

  private void setFailed(int nodeId, boolean failed) {
    if (failed) {
      failedNodeIds.add(nodeId);
    } else {
      failedNodeIds.remove(nodeId);
    }
    if (client != null) {
      client.close();
      client = null;
    }
  }

  private AdminClient getClient() {
    if (client == null) {
      client =
          new AdminClient(
              cluster.getNodes().stream()
                  .filter(node -> !failedNodeIds.contains(node.id()))
                  .map(LocalNode::getGrpcAddress)
                  .toList(),
              cluster.readCredentials());
    }
    return client;
  }
}
