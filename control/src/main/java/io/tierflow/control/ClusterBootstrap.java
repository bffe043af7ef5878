package io.tierflow.control;

import io.tierflow.control.placement.Genesis;
import io.tierflow.control.placement.RefusalException;
import io.tierflow.control.placement.ReplicaLimit;
import io.tierflow.control.state.Groups;
import io.tierflow.control.state.MetadataTable;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Gets a node its first metadata, and answers the probes of others.
 *
 * <p>The lowest initial member creates the cluster once every initial member has answered its nonce
 * as uninitialized. Metadata is never pushed to an uninitialized node: it accepts only the answer
 * to its own current nonce, and changes that nonce when it answers a new nonce of the creator. So
 * after a node has told a wiped creator that there is no cluster, no delayed message can put it
 * into one.
 *
 * <p>Erased initial members that no later member reaches have the inputs of a first start, so the
 * creator also needs an operator's request. See journal/cluster-init.md.
 */
final class ClusterBootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterBootstrap.class);
  private static final int MAX_PROBES_PER_TICK = 64;
  private static final long DOWN_PROBE_INTERVAL_MILLIS = 300;
  private static final long WAIT_LOG_INTERVAL_MILLIS = 10_000;

  /** The command repeats its request, so one that has ended creates no cluster later. */
  private static final long REQUEST_LIFETIME_MILLIS = 2_000;

  private final ControlChannel channel;
  private final MetadataCopy copy;
  private final ControlSettings settings;
  private final Member localMember;
  private final List<Integer> initialNodeIds;
  private final Deque<Integer> probedIds;
  private final Map<Integer, Member> answerByNode = new TreeMap<>();
  private long nonce;
  private long answeredCreatorNonce;
  private boolean clusterExists;
  private long existingClusterId;
  private String creatorObstacle = "";
  private String refusal = "";
  private long nextWaitLogMillis;
  private long nextDownProbeMillis;
  private long requestEndMillis = Long.MIN_VALUE;

  ClusterBootstrap(
      ControlChannel channel, MetadataCopy copy, ControlSettings settings, Member localMember) {
    this.channel = channel;
    this.copy = copy;
    this.settings = settings;
    this.localMember = localMember;
    initialNodeIds = List.copyOf(settings.initialMembers().keySet());
    probedIds = new ArrayDeque<>(initialNodeIds.subList(1, initialNodeIds.size()));
    answerByNode.put(localMember.getNodeId(), localMember);
    nonce = channel.createNonce();
  }

  /** A member of an existing cluster ignores the setting, and may list fewer nodes. */
  void checkReplicationFactor() {
    if (!copy.isInitialized()
        && initialNodeIds.contains(localMember.getNodeId())
        && settings.initialReplicationFactor() > initialNodeIds.size()) {
      throw new IllegalArgumentException(
          "The replication factor (%d) must be at most the number of initial members (%d)"
              .formatted(settings.initialReplicationFactor(), initialNodeIds.size()));
    }
  }

  /** Call while the node has no metadata. */
  void onTick() {
    logWaitReason();
    if (!isCreator()) {
      sendProbe(initialNodeIds.getFirst());
      sendProbe(channel.selectPeer());
      return;
    }
    // Those that have answered too, because an existing cluster may have found them since.
    for (int count = Math.min(probedIds.size(), MAX_PROBES_PER_TICK); count > 0; count--) {
      probedIds.add(probedIds.remove());
      sendProbe(probedIds.getLast());
    }
    createClusterIfAnswered();
  }

  /** Call while the node has no metadata. The request lapses unless it is repeated. */
  void requestCreation() {
    if (isCreator() && !isCreationRequested()) {
      restartRound();
    }
    requestEndMillis = channel.getNowMillis() + REQUEST_LIFETIME_MILLIS;
  }

  private boolean isCreationRequested() {
    return settings.initializesAutomatically() || channel.getNowMillis() < requestEndMillis;
  }

  /** A member may have joined an existing cluster, or changed its disk, since its last answer. */
  private void restartRound() {
    nonce = channel.createNonce();
    answerByNode.keySet().retainAll(Set.of(localMember.getNodeId()));
  }

  /** Returns the id of a cluster that has answered a probe of this node, or 0. */
  long getExistingClusterId() {
    return existingClusterId;
  }

  /** Call while the node has no metadata, for a message of a node that belongs to a cluster. */
  void onClusterContact(int fromNodeId) {
    requestEndMillis = Long.MIN_VALUE;
    sendProbe(fromNodeId);
  }

  /**
   * A member that is down may know no current member: its disk may be empty, or all nodes that it
   * knew may have been replaced. So the control replicas contact it.
   */
  void probeDownMembers() {
    Metadata metadata = copy.getPublished();
    if (channel.getNowMillis() < nextDownProbeMillis || metadata.getIndex() == 0) {
      return;
    }
    nextDownProbeMillis = channel.getNowMillis() + DOWN_PROBE_INTERVAL_MILLIS;
    if (Groups.isHostedBy(metadata.getGroups(Groups.CONTROL_GROUP_ID), localMember.getNodeId())) {
      metadata.getMembersList().stream()
          .filter(member -> member.getState() == Member.State.DOWN)
          .forEach(member -> sendProbe(member.getNodeId()));
    }
  }

  boolean isOwnNonce(long candidate) {
    return candidate == nonce;
  }

  void sendProbe(int nodeId) {
    if (nodeId != localMember.getNodeId()) {
      channel.sendMessage(
          nodeId,
          ControlMessage.newBuilder()
              .setProbe(
                  ControlMessage.Probe.newBuilder()
                      .setNonce(nonce)
                      .setClusterAddress(localMember.getClusterAddress())
                      .setMetadataIndex(copy.getNewest().getIndex())));
    }
  }

  void onProbe(int fromNodeId, ControlMessage.Probe probe) {
    ControlMessage.ProbeReply.Builder reply =
        ControlMessage.ProbeReply.newBuilder()
            .setNonce(probe.getNonce())
            .setInitialized(copy.isInitialized());
    Metadata published = copy.getPublished();
    if (!copy.isInitialized()) {
      if (fromNodeId == initialNodeIds.getFirst()) {
        if (probe.getNonce() != answeredCreatorNonce) {
          answeredCreatorNonce = probe.getNonce();
          nonce = channel.createNonce();
        }
        reply.addAllInitialNodeIds(initialNodeIds).setRequestsCreation(isCreationRequested());
      } else if (isCreator()) {
        reply.setCreationObstacle(describeObstacle());
      }
      reply.setMember(localMember);
    } else if (published.getIndex() > probe.getMetadataIndex()) {
      reply.setRefusal(probe.getMetadataIndex() == 0 ? findRefusal(fromNodeId, probe) : "");
      if (reply.getRefusal().isEmpty()) {
        reply.setSnapshot(published.toBuilder().clearDeployments());
      }
    } else if (channel.getClusterId() != 0
        && probe.getMetadataIndex() > copy.getNewest().getIndex()) {
      sendProbe(fromNodeId);
    }
    channel.sendMessage(
        fromNodeId,
        ControlMessage.newBuilder().setProbeReply(reply.setLeader(channel.getLeader())));
  }

  /** Call while the node has no metadata. */
  void onProbeReply(int fromNodeId, long clusterId, ControlMessage.ProbeReply reply) {
    if (reply.getNonce() != nonce) {
      return;
    }
    if (reply.getInitialized()) {
      clusterExists = true;
      existingClusterId = clusterId == 0 ? existingClusterId : clusterId;
      refusal = reply.getRefusal();
      copy.acceptSnapshot(reply.getSnapshot());
    } else if (fromNodeId == initialNodeIds.getFirst()) {
      creatorObstacle = reply.getCreationObstacle();
    } else if (isCreator() && !reply.getInitialNodeIdsList().equals(initialNodeIds)) {
      refusal =
          "node %d is configured with other initial members than %s"
              .formatted(fromNodeId, initialNodeIds);
    } else if (isCreator() && initialNodeIds.contains(fromNodeId)) {
      answerByNode.put(fromNodeId, reply.getMember());
      if (reply.getRequestsCreation()) {
        requestCreation();
      }
      createClusterIfAnswered();
    }
  }

  /** Returns why this node has no metadata. */
  String describeObstacle() {
    if (!refusal.isEmpty()) {
      return refusal;
    }
    if (copy.isInitialized() || clusterExists) {
      return ("%s has belonged to a cluster, but its metadata is damaged or quarantined, so one of the nodes %s must send a copy."
              + " To give up the cluster's data and create a new one, empty the data directories of all nodes")
          .formatted(clusterExists ? "another node" : "this node", initialNodeIds);
    }
    if (!initialNodeIds.contains(localMember.getNodeId())) {
      return "node %d is none of the initial members %s, and needs 'tierflow node add'"
          .formatted(localMember.getNodeId(), initialNodeIds);
    }
    if (!isCreator()) {
      return creatorObstacle.isEmpty()
          ? "the initial member %d has not answered".formatted(initialNodeIds.getFirst())
          : creatorObstacle;
    }
    List<Integer> unansweredIds =
        initialNodeIds.stream().filter(nodeId -> !answerByNode.containsKey(nodeId)).toList();
    return unansweredIds.isEmpty()
        ? "all initial members are empty. If the cluster is new, run 'tierflow cluster init'"
        : "the initial members %s have not answered".formatted(unansweredIds);
  }

  private boolean isCreator() {
    return localMember.getNodeId() == initialNodeIds.getFirst()
        && !clusterExists
        && !copy.isInitialized();
  }

  /** An existing cluster ignores the initial partition count, so only its creation checks it. */
  private boolean checkReplicaLimit() {
    try {
      ReplicaLimit.checkPartitionCount(
          settings.initialPartitionCount(),
          settings.initialReplicationFactor(),
          initialNodeIds.size());
      return true;
    } catch (RefusalException e) {
      if (settings.initializesAutomatically()) {
        throw new IllegalArgumentException("Cannot create the cluster: " + e.getMessage(), e);
      }
      refusal = String.valueOf(e.getMessage());
      return false;
    }
  }

  private void createClusterIfAnswered() {
    if (isCreationRequested()
        && answerByNode.size() == initialNodeIds.size()
        && checkReplicaLimit()) {
      Metadata genesis =
          Genesis.createMetadata(
              answerByNode.values(),
              settings.initialPartitionCount(),
              settings.initialReplicationFactor());
      LOG.info(
          "Created cluster {} with {} nodes and {} partitions",
          Long.toHexString(genesis.getClusterId()),
          genesis.getMembersCount(),
          settings.initialPartitionCount());
      copy.acceptSnapshot(genesis);
    }
  }

  private String findRefusal(int nodeId, ControlMessage.Probe probe) {
    Member member = MetadataTable.MEMBERS.findRow(copy.getPublished(), nodeId);
    if (member == null) {
      return "node %d is not a member; admit it with `tierflow node add`".formatted(nodeId);
    }
    if (member.getDiskId() == 0 && !member.getClusterAddress().equals(probe.getClusterAddress())) {
      return "node %d was added with the cluster address %s, but advertises %s"
          .formatted(nodeId, member.getClusterAddress(), probe.getClusterAddress());
    }
    return "";
  }

  private void logWaitReason() {
    long nowMillis = channel.getNowMillis();
    if (nowMillis < nextWaitLogMillis) {
      return;
    }
    nextWaitLogMillis = nowMillis + WAIT_LOG_INTERVAL_MILLIS;
    LOG.atLevel(refusal.isEmpty() && !copy.isInitialized() ? Level.INFO : Level.WARN)
        .log("Waiting for a cluster: {}", describeObstacle());
  }
}
