package io.tierflow.cli;

import io.tierflow.node.status.StopCheck;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.Release;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Restarts the nodes of a local cluster with this process's release, while the cluster serves. */
final class LocalRestart {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);

  private final LocalCluster cluster;
  private final AdminClient client;
  private final PrintWriter progress;

  LocalRestart(LocalCluster cluster, AdminClient client, PrintWriter progress) {
    this.cluster = cluster;
    this.client = client;
    this.progress = progress;
  }

  void restartNodes() throws IOException, InterruptedException {
    List<LocalNode> remainingNodes =
        cluster.getNodes().stream()
            .filter(LocalNode::isRunning)
            .collect(Collectors.toCollection(ArrayList::new));
    if (remainingNodes.isEmpty()) {
      throw new CommandException("The cluster is stopped. Start it with 'tierflow local start'");
    }
    checkCluster(client.getClusterView().getMetadata());
    // A node that failed with another release starts first, since the others may need its vote.
    cluster.start();
    while (!remainingNodes.isEmpty()) {
      int firstId = remainingNodes.getFirst().id();
      ClusterView view =
          awaitView(
              "Node " + firstId + " cannot stop",
              current -> StopCheck.findObstacles(current, Set.of(firstId)));
      List<Integer> nodeIds =
          selectNodeIds(view, remainingNodes.stream().map(LocalNode::id).toList());
      progress.println("Restarting nodes " + nodeIds);
      List<LocalNode> nodes = nodeIds.stream().map(cluster::getNode).toList();
      LocalNode.sendSignal("TERM", nodes);
      for (LocalNode node : nodes) {
        node.awaitShutdown();
      }
      cluster.start();
      awaitView(
          "Nodes " + nodeIds + " have not recovered",
          current -> findUnreadyReasons(current, nodeIds));
      remainingNodes.removeAll(nodes);
    }
  }

  private static void checkCluster(Metadata metadata) {
    int level = metadata.getFeatureLevel();
    if (level > FeatureLevels.SUPPORTED.getMax()) {
      throw new CommandException(
          "The cluster was finalized at feature level %d, which release %s does not support"
              .formatted(level, Release.getVersion()));
    }
    if (level < FeatureLevels.SUPPORTED.getMin()) {
      throw new CommandException(
          "Release %s cannot run beside nodes at feature level %d. Finalize the previous upgrade, or use 'tierflow local stop' and 'local start'"
              .formatted(Release.getVersion(), level));
    }
    if (metadata.getReplicationFactor() < 3) {
      throw new CommandException(
          "A rolling restart needs at least 3 replicas, and this cluster has %d. Use 'tierflow local stop' and 'local start'"
              .formatted(metadata.getReplicationFactor()));
    }
  }

  /** Returns the first of {@code remainingIds}, and those of its zone that can stop with it. */
  private static List<Integer> selectNodeIds(ClusterView view, List<Integer> remainingIds) {
    Map<Integer, String> zoneByNodeId =
        view.getMetadata().getMembersList().stream()
            .collect(Collectors.toMap(Member::getNodeId, Member::getZone));
    String zone = zoneByNodeId.getOrDefault(remainingIds.getFirst(), "");
    Set<Integer> selectedIds = new TreeSet<>(remainingIds.subList(0, 1));
    for (int nodeId : remainingIds) {
      if (!zone.isEmpty()
          && zone.equals(zoneByNodeId.get(nodeId))
          && selectedIds.add(nodeId)
          && !StopCheck.findObstacles(view, selectedIds).isEmpty()) {
        selectedIds.remove(nodeId);
      }
    }
    return List.copyOf(selectedIds);
  }

  private static List<String> findUnreadyReasons(ClusterView view, List<Integer> nodeIds) {
    List<String> reasons = new ArrayList<>();
    for (Member member : view.getMetadata().getMembersList()) {
      if (nodeIds.contains(member.getNodeId())) {
        if (!member.getRelease().equals(Release.getVersion())
            || !member.getFeatureLevels().equals(FeatureLevels.SUPPORTED)) {
          reasons.add("the record lacks the release of node " + member.getNodeId());
        } else if (view.getNodesList().stream()
            .noneMatch(node -> node.getNodeId() == member.getNodeId() && isReady(node))) {
          reasons.add("node " + member.getNodeId() + " is warming up or catching up");
        }
      }
    }
    return reasons;
  }

  private static boolean isReady(NodeStatus node) {
    return !node.getWarmingUp()
        && node.getReplicasList().stream()
            .allMatch(replica -> replica.getAdmitted() && replica.getCaughtUp());
  }

  private ClusterView awaitView(String failure, Function<ClusterView, List<String>> findObstacles)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + STEP_TIMEOUT.toNanos();
    while (true) {
      ClusterView view = client.getClusterView();
      List<String> obstacles = findObstacles.apply(view);
      if (obstacles.isEmpty()) {
        return view;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new CommandException(
            "%s after %d s: %s. Check 'tierflow status', and repeat the command"
                .formatted(failure, STEP_TIMEOUT.toSeconds(), String.join("; ", obstacles)));
      }
      Thread.sleep(Operations.POLL_INTERVAL_MILLIS);
    }
  }
}
