package io.tierflow.gateway.api;

import com.google.common.net.HostAndPort;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.BrokerInfo;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.Partition;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyResponse;
import io.tierflow.gateway.call.ClusterHealth;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Describes the cluster in Zeebe's terms. */
final class Topologies {
  /** The Zeebe API that the gateway implements. Clients parse it as a semantic version. */
  private static final String API_VERSION = "8.9.0";

  private Topologies() {}

  /**
   * Call on the core's loop. Returns null before the first slot map, during the warm-up or a stop,
   * and in a total outage. The health checks of clients treat any list of brokers as healthy.
   */
  static @Nullable TopologyResponse describeCluster(GatewayCore core) {
    Metadata metadata = core.getRoutingMetadata();
    ClusterHealth health = core.getClusterHealth();
    if (core.isWarmingUp()
        || core.isJobDeliveryStopped()
        || metadata.getSlotMapList().stream()
            .noneMatch(owner -> health.hasEngine(owner.getPartitionId()))) {
      return null;
    }
    TopologyResponse.Builder topology =
        TopologyResponse.newBuilder()
            .setClusterSize(metadata.getMembersCount())
            .setReplicationFactor(metadata.getReplicationFactor())
            .setGatewayVersion(API_VERSION)
            .setClusterId(Long.toHexString(metadata.getClusterId()));
    Map<Integer, List<Partition>> partitionsByNodeId = new HashMap<>();
    for (Group group : metadata.getGroupsList()) {
      if (group.getGroupId() == 0 || group.getRetired()) {
        continue;
      }
      topology.setPartitionsCount(topology.getPartitionsCount() + 1);
      boolean hasEngine = health.hasEngine(group.getGroupId());
      LeaderHint leader = hasEngine ? core.getLeader(group.getGroupId()) : null;
      Assignment assignment =
          group.getCommitted().getReplicasCount() > 0 ? group.getCommitted() : group.getTarget();
      for (ReplicaId replica : assignment.getReplicasList()) {
        boolean isLeader = leader != null && leader.getNodeId() == replica.getNodeId();
        partitionsByNodeId
            .computeIfAbsent(replica.getNodeId(), nodeId -> new ArrayList<>())
            .add(
                Partition.newBuilder()
                    .setPartitionId(group.getGroupId())
                    .setRole(
                        isLeader
                            ? Partition.PartitionBrokerRole.LEADER
                            : Partition.PartitionBrokerRole.FOLLOWER)
                    .setHealth(
                        hasEngine
                            ? Partition.PartitionBrokerHealth.HEALTHY
                            : Partition.PartitionBrokerHealth.UNHEALTHY)
                    .build());
      }
    }
    for (Member member : metadata.getMembersList()) {
      topology.addBrokers(
          describeMember(
              member, health, partitionsByNodeId.getOrDefault(member.getNodeId(), List.of())));
    }
    return topology.build();
  }

  private static BrokerInfo describeMember(
      Member member, ClusterHealth health, List<Partition> partitions) {
    HostAndPort address = HostAndPort.fromString(member.getGrpcAddress());
    BrokerInfo.Builder broker =
        BrokerInfo.newBuilder()
            .setNodeId(member.getNodeId())
            .setHost(address.getHost())
            .setPort(address.getPortOrDefault(0))
            .setVersion(API_VERSION)
            .addAllPartitions(partitions);
    if (member.getState() == Member.State.DOWN || !health.isNodeReachable(member.getNodeId())) {
      for (Partition.Builder partition : broker.getPartitionsBuilderList()) {
        partition.setHealth(Partition.PartitionBrokerHealth.DEAD);
      }
    }
    return broker.build();
  }
}
