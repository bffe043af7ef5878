package io.tierflow.control;

import io.tierflow.control.placement.ResizeCoordinator;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.schema.Member;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The configuration of one node's control plane.
 *
 * @param localMember the zone of this node and the addresses that it advertises
 * @param initialMembers node id to cluster address, in id order. These nodes create the cluster and
 *     are the seeds afterwards. A node that is not among them waits for {@code node add}.
 * @param initialPartitionCount used only when the cluster is created
 * @param initialReplicationFactor used only when the cluster is created
 * @param replacementDelayMillis how long a node is down before its replicas are rebuilt elsewhere
 * @param moveBytesPerSecond the rate limit of all slot moves that write to one node
 * @param hotPartitionDelayMillis how long a partition is overloaded before slots leave it
 * @param discoveryMillis how long empty initial members wait to be contacted by an existing cluster
 */
public record ControlSettings(
    Member localMember,
    Map<Integer, String> initialMembers,
    int initialPartitionCount,
    int initialReplicationFactor,
    long replacementDelayMillis,
    long moveBytesPerSecond,
    long hotPartitionDelayMillis,
    long discoveryMillis) {
  public static final int MAX_PARTITION_COUNT = ResizeCoordinator.MAX_PARTITION_COUNT;

  public ControlSettings {
    requirePositive("initialMembers.size", initialMembers.size());
    requirePositive("initialPartitionCount", initialPartitionCount);
    requirePositive("initialReplicationFactor", initialReplicationFactor);
    requirePositive("replacementDelayMillis", replacementDelayMillis);
    requirePositive("moveBytesPerSecond", moveBytesPerSecond);
    requirePositive("hotPartitionDelayMillis", hotPartitionDelayMillis);
    if (initialPartitionCount > MAX_PARTITION_COUNT) {
      throw new IllegalArgumentException(
          "initialPartitionCount (%d) must be at most %d"
              .formatted(initialPartitionCount, MAX_PARTITION_COUNT));
    }
    initialMembers = Collections.unmodifiableMap(new TreeMap<>(initialMembers));
  }

  /** Each address is the HOST:PORT at which other nodes and clients reach this node. */
  public static ControlSettings createDefault(
      String clusterAddress,
      String grpcAddress,
      String httpAddress,
      Map<Integer, String> initialMembers) {
    Member localMember =
        Member.newBuilder()
            .setClusterAddress(clusterAddress)
            .setGrpcAddress(grpcAddress)
            .setHttpAddress(httpAddress)
            .setFeatureLevels(FeatureLevels.SUPPORTED)
            .build();
    return new ControlSettings(
        localMember,
        initialMembers,
        4,
        Math.min(3, initialMembers.size()),
        300_000,
        48 << 20,
        60_000,
        0);
  }

  public ControlSettings withZone(String zone) {
    return new ControlSettings(
        localMember.toBuilder().setZone(zone).build(),
        initialMembers,
        initialPartitionCount,
        initialReplicationFactor,
        replacementDelayMillis,
        moveBytesPerSecond,
        hotPartitionDelayMillis,
        discoveryMillis);
  }

  public ControlSettings withInitialPartitions(int partitionCount, int replicationFactor) {
    return new ControlSettings(
        localMember,
        initialMembers,
        partitionCount,
        replicationFactor,
        replacementDelayMillis,
        moveBytesPerSecond,
        hotPartitionDelayMillis,
        discoveryMillis);
  }

  public ControlSettings withReplacementDelayMillis(long delayMillis) {
    return new ControlSettings(
        localMember,
        initialMembers,
        initialPartitionCount,
        initialReplicationFactor,
        delayMillis,
        moveBytesPerSecond,
        hotPartitionDelayMillis,
        discoveryMillis);
  }

  public ControlSettings withMoveBytesPerSecond(long bytesPerSecond) {
    return new ControlSettings(
        localMember,
        initialMembers,
        initialPartitionCount,
        initialReplicationFactor,
        replacementDelayMillis,
        bytesPerSecond,
        hotPartitionDelayMillis,
        discoveryMillis);
  }

  public ControlSettings withHotPartitionDelayMillis(long delayMillis) {
    return new ControlSettings(
        localMember,
        initialMembers,
        initialPartitionCount,
        initialReplicationFactor,
        replacementDelayMillis,
        moveBytesPerSecond,
        delayMillis,
        discoveryMillis);
  }

  public ControlSettings withDiscoveryMillis(long millis) {
    return new ControlSettings(
        localMember,
        initialMembers,
        initialPartitionCount,
        initialReplicationFactor,
        replacementDelayMillis,
        moveBytesPerSecond,
        hotPartitionDelayMillis,
        millis);
  }

  private static void requirePositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException("%s (%d) must be positive".formatted(name, value));
    }
  }
}
