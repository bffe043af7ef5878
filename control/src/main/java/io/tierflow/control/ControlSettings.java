package io.tierflow.control;

import io.tierflow.control.placement.ReplicaLimit;
import io.tierflow.control.placement.ResizeCoordinator;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.Release;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.VersionRange;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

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
 * @param initializesAutomatically whether empty initial members need no {@code cluster init}
 */
public record ControlSettings(
    Member localMember,
    Map<Integer, String> initialMembers,
    int initialPartitionCount,
    int initialReplicationFactor,
    long replacementDelayMillis,
    long moveBytesPerSecond,
    long hotPartitionDelayMillis,
    boolean initializesAutomatically) {
  public static final int MAX_PARTITION_COUNT = ResizeCoordinator.MAX_PARTITION_COUNT;
  public static final int MAX_REPLICAS_PER_NODE = ReplicaLimit.MAX_REPLICAS_PER_NODE;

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
            .setRelease(Release.getVersion())
            .build();
    return new ControlSettings(
        localMember,
        initialMembers,
        4,
        Math.min(3, initialMembers.size()),
        300_000,
        48 << 20,
        60_000,
        false);
  }

  public ControlSettings withZone(String zone) {
    return copyWith(copy -> copy.member = localMember.toBuilder().setZone(zone).build());
  }

  /** Lets a test stand in for another build. */
  public ControlSettings withFeatureLevels(VersionRange levels) {
    return copyWith(copy -> copy.member = localMember.toBuilder().setFeatureLevels(levels).build());
  }

  /** See {@link Member#getIsStandalone}. */
  public ControlSettings withStandalone(boolean isStandalone) {
    if (isStandalone && initialMembers.size() > 1) {
      throw new IllegalArgumentException(
          "standalone requires one node in members, but there are " + initialMembers.size());
    }
    return copyWith(
        copy -> copy.member = localMember.toBuilder().setIsStandalone(isStandalone).build());
  }

  public ControlSettings withInitialPartitions(int partitionCount, int replicationFactor) {
    return copyWith(copy -> {
      copy.partitionCount = partitionCount;
      copy.replicationFactor = replicationFactor;
    });
  }

  public ControlSettings withReplacementDelayMillis(long delayMillis) {
    return copyWith(copy -> copy.replacementDelay = delayMillis);
  }

  public ControlSettings withMoveBytesPerSecond(long bytesPerSecond) {
    return copyWith(copy -> copy.moveRate = bytesPerSecond);
  }

  public ControlSettings withHotPartitionDelayMillis(long delayMillis) {
    return copyWith(copy -> copy.hotPartitionDelay = delayMillis);
  }

  public ControlSettings withAutomaticInit(boolean isAutomatic) {
    return copyWith(copy -> copy.isInitAutomatic = isAutomatic);
  }

  private ControlSettings copyWith(Consumer<MutableCopy> change) {
    MutableCopy copy = new MutableCopy();
    change.accept(copy);
    return new ControlSettings(
        copy.member,
        initialMembers,
        copy.partitionCount,
        copy.replicationFactor,
        copy.replacementDelay,
        copy.moveRate,
        copy.hotPartitionDelay,
        copy.isInitAutomatic);
  }

  private final class MutableCopy {
    Member member = localMember;
    int partitionCount = initialPartitionCount;
    int replicationFactor = initialReplicationFactor;
    long replacementDelay = replacementDelayMillis;
    long moveRate = moveBytesPerSecond;
    long hotPartitionDelay = hotPartitionDelayMillis;
    boolean isInitAutomatic = initializesAutomatically;
  }

  private static void requirePositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException("%s (%d) must be positive".formatted(name, value));
    }
  }
}
