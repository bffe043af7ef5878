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
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a node its first metadata, and answers the probes of others.
 *
 * <p>The lowest initial member creates the cluster once every initial member has answered its nonce
 * as uninitialized. Metadata is never pushed to an uninitialized node: it accepts only the answer
 * to its own current nonce, and changes that nonce when it answers a new nonce of the creator. So
 * after a node has told a wiped creator that there is no cluster, no delayed message can put it
 * into one.
 *
 * <p>The initial members may all be empty while a cluster of later members exists. That cluster
 * probes its members that are down, and the creator leaves it {@code discoveryMillis} to do so.
 */
final class ClusterBootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterBootstrap.class);
  private static final int MAX_PROBES_PER_TICK = 64;
  private static final long DOWN_PROBE_INTERVAL_MILLIS = 300;
  private static final long WAIT_LOG_INTERVAL_MILLIS = 10_000;

  private final ControlChannel channel;
  private final MetadataCopy copy;
  private final ControlSettings settings;
  private final Member localMember;
  private final List<Integer> initialNodeIds;
  private final Deque<Integer> probedIds;
  private final Set<Integer> unansweredIds;
  private final Map<Integer, Member> answerByNode = new TreeMap<>();
  private long nonce;
  private long answeredCreatorNonce;
  private boolean clusterExists;
  private String refusal = "";
  private long nextWaitLogMillis;
  private long nextDownProbeMillis;

  /** When the creator last learnt of a member, or had a reason to suspect an existing cluster. */
  private long discoveryStartMillis;

  ClusterBootstrap(
      ControlChannel channel, MetadataCopy copy, ControlSettings settings, Member localMember) {
    this.channel = channel;
    this.copy = copy;
    this.settings = settings;
    this.localMember = localMember;
    initialNodeIds = List.copyOf(settings.initialMembers().keySet());
    probedIds = new ArrayDeque<>(initialNodeIds.subList(1, initialNodeIds.size()));
    unansweredIds = new TreeSet<>(probedIds);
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

  void startDiscovery() {
    discoveryStartMillis = channel.getNowMillis();
  }

  /** Call while the node has no metadata, for a message of a node that belongs to a cluster. */
  void onClusterContact(int fromNodeId) {
    startDiscovery();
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
        reply.addAllInitialNodeIds(initialNodeIds);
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
  void onProbeReply(int fromNodeId, ControlMessage.ProbeReply reply) {
    if (reply.getNonce() != nonce) {
      return;
    }
    if (reply.getInitialized()) {
      clusterExists = true;
      refusal = reply.getRefusal();
      copy.acceptSnapshot(reply.getSnapshot());
    } else if (isCreator() && !reply.getInitialNodeIdsList().equals(initialNodeIds)) {
      refusal =
          "node %d is configured with other initial members than %s"
              .formatted(fromNodeId, initialNodeIds);
    } else if (isCreator() && unansweredIds.remove(fromNodeId)) {
      startDiscovery();
      answerByNode.put(fromNodeId, reply.getMember());
      createClusterIfAnswered();
    }
  }

  private boolean isCreator() {
    return localMember.getNodeId() == initialNodeIds.getFirst()
        && !clusterExists
        && !copy.isInitialized();
  }

  /** An existing cluster ignores the initial partition count, so only its creation checks it. */
  private void checkReplicaLimit() {
    try {
      ReplicaLimit.checkPartitionCount(
          settings.initialPartitionCount(),
          settings.initialReplicationFactor(),
          initialNodeIds.size());
    } catch (RefusalException e) {
      throw new IllegalArgumentException("Cannot create the cluster: " + e.getMessage(), e);
    }
  }

  private void createClusterIfAnswered() {
    if (unansweredIds.isEmpty()
        && channel.getNowMillis() - discoveryStartMillis >= settings.discoveryMillis()) {
      checkReplicaLimit();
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
    if (!refusal.isEmpty()) {
      LOG.warn("Waiting to join the cluster: {}", refusal);
    } else if (copy.isInitialized()) {
      LOG.warn(
          "The local metadata is damaged or quarantined; waiting for a copy from one of the nodes {}."
              + " To give up the cluster's data and create a new one, empty the data directories of all nodes",
          initialNodeIds);
    } else if (isCreator() && unansweredIds.isEmpty()) {
      LOG.info("Creating a cluster, unless an existing one contacts this node first");
    } else if (isCreator()) {
      LOG.info("Waiting for the initial members {} to create the cluster", unansweredIds);
    } else {
      LOG.info("Waiting for the metadata from one of the nodes {}", initialNodeIds);
    }
  }
}
