package io.tierflow.simulation.cluster;

import io.tierflow.control.ControlSettings;
import io.tierflow.gateway.call.GatewaySettings;
import io.tierflow.node.replica.CoreSettings;
import io.tierflow.partition.host.PartitionSettings;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.raft.api.RaftSettings;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedProcess;
import io.tierflow.storage.log.LogSettings;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The initial shape of a cluster, its hardware and the settings that all its nodes share. */
public record ClusterSettings(
    int nodeCount,
    int partitionCount,
    int replicationFactor,
    int zoneCount,
    Latency networkLatency,
    Latency diskLatency,
    Tuning tuning) {

  /** The settings of the product's components. */
  public record Tuning(
      RaftSettings raft,
      PartitionSettings partition,
      GatewaySettings gateway,
      LogSettings log,
      long replacementDelayMillis,
      long moveBytesPerSecond,
      long hotPartitionDelayMillis,
      int maxPartitionLoopCount,
      long loopPeriodNanos) {}

  /** The product's defaults, for one event loop and a log whose segments suit a disk in memory. */
  public static ClusterSettings createDefault(int nodeCount, int partitionCount) {
    ControlSettings control = ControlSettings.createDefault("", "", "", Map.of(0, ""));
    return new ClusterSettings(
        nodeCount,
        partitionCount,
        3,
        0,
        Latency.ofMicros(100, 500),
        SimulatedProcess.DEFAULT_DISK_LATENCY,
        new Tuning(
            RaftSettings.createDefault(),
            PartitionSettings.createDefault(),
            GatewaySettings.createDefault(),
            new LogSettings(64 << 10, 512 << 10, 64),
            control.replacementDelayMillis(),
            control.moveBytesPerSecond(),
            control.hotPartitionDelayMillis(),
            0,
            0));
  }

  /** Small limits make rare paths common: cache misses, snapshots, overload and replacement. */
  public static ClusterSettings createRandom(RandomGenerator random) {
    int minReplicaCount = Integer.getInteger("simulation.replicas", 3);
    int nodeCount = minReplicaCount + pickValue(random, 0, 0, 0, 1, 1, 2, 3);
    RaftSettings raft =
        RaftSettings.createDefault()
            .withApplyIntervalMillis(pickValue(random, 0, 15, 15, 200))
            .withPreferredLeaderDelayMillis(pickValue(random, 500, 5_000))
            .withEntryCacheBytes(pickValue(random, 0, 4_096, 1 << 20))
            .withSnapshotBytesPerSecond(pickValue(random, 100_000, 64 << 20));
    PartitionSettings partition =
        new PartitionSettings(
            pickValue(random, 0, 8_192, 8 << 20),
            pickValue(random, 8, 40_000, 40_000),
            pickValue(random, 200, 2_000, 128 << 10));
    GatewaySettings defaults = GatewaySettings.createDefault();
    GatewaySettings gateway =
        new GatewaySettings(
            pickValue(random, 100, 1_000, 1_000),
            pickValue(random, 16, 80_000, 80_000),
            defaults.maxPendingBytes(),
            pickValue(random, 2, 64),
            defaults.maxWorkers(),
            pickValue(random, 8, 200_000, 200_000),
            defaults.maxSlowdownMillis());
    int segmentBytes = pickValue(random, 4 << 10, 16 << 10, 64 << 10);
    long retentionBytes = (long) segmentBytes * random.nextInt(1, 6);
    LogSettings log =
        new LogSettings(
            segmentBytes,
            retentionBytes,
            retentionBytes * pickValue(random, 1, 2, 20),
            pickValue(random, 64, 64, 512));
    return new ClusterSettings(
        nodeCount,
        random.nextInt(1, 5),
        nodeCount >= 5 && random.nextInt(3) == 0 ? 5 : minReplicaCount,
        Integer.getInteger("simulation.zones", pickValue(random, 0, 0, 2, 3)),
        Latency.ofMicros(50, pickValue(random, 500, 500, 10_000)),
        Latency.ofMicros(20, pickValue(random, 200, 1_000, 10_000)),
        new Tuning(
            raft,
            partition,
            gateway,
            log,
            pickValue(random, 1_000, 5_000, 300_000),
            pickValue(random, 20_000, 48 << 20),
            pickValue(random, 2_000, 60_000),
            2,
            pickValue(random, 0, 1_000_000, 4_000_000)));
  }

  public ClusterSettings withCatchUpLimits(LogSettings log, long snapshotBytesPerSecond) {
    return new ClusterSettings(
        nodeCount,
        partitionCount,
        replicationFactor,
        zoneCount,
        networkLatency,
        diskLatency,
        new Tuning(
            tuning.raft.withSnapshotBytesPerSecond(snapshotBytesPerSecond),
            tuning.partition,
            tuning.gateway,
            log,
            tuning.replacementDelayMillis,
            tuning.moveBytesPerSecond,
            tuning.hotPartitionDelayMillis,
            tuning.maxPartitionLoopCount,
            tuning.loopPeriodNanos));
  }

  public ClusterSettings withMoveBytesPerSecond(long moveBytesPerSecond) {
    return new ClusterSettings(
        nodeCount,
        partitionCount,
        replicationFactor,
        zoneCount,
        networkLatency,
        diskLatency,
        new Tuning(
            tuning.raft,
            tuning.partition,
            tuning.gateway,
            tuning.log,
            tuning.replacementDelayMillis,
            moveBytesPerSecond,
            tuning.hotPartitionDelayMillis,
            tuning.maxPartitionLoopCount,
            tuning.loopPeriodNanos));
  }

  public ClusterSettings withNodeCount(int count) {
    return new ClusterSettings(
        count, partitionCount, replicationFactor, zoneCount, networkLatency, diskLatency, tuning);
  }

  public ClusterSettings withReplicationFactor(int factor) {
    return new ClusterSettings(
        nodeCount, partitionCount, factor, zoneCount, networkLatency, diskLatency, tuning);
  }

  public ClusterSettings withZoneCount(int count) {
    return new ClusterSettings(
        nodeCount, partitionCount, replicationFactor, count, networkLatency, diskLatency, tuning);
  }

  /** Is empty in a cluster without zones. */
  public String getZone(int nodeId) {
    return zoneCount == 0 ? "" : "zone" + nodeId % zoneCount;
  }

  public static String getClusterAddress(int nodeId) {
    return "node" + nodeId + ":26502";
  }

  /** The nodes of one cluster differ, as machines with different core counts do. */
  int getPartitionLoopCount(int nodeId) {
    return (nodeId + partitionCount) % (tuning.maxPartitionLoopCount + 1);
  }

  CoreSettings createCoreSettings(
      int nodeId, VersionRange featureLevels, boolean initializesAutomatically) {
    Map<Integer, String> initialMembers = new TreeMap<>();
    IntStream.range(0, nodeCount).forEach(id -> initialMembers.put(id, getClusterAddress(id)));
    ControlSettings control =
        ControlSettings.createDefault(
                getClusterAddress(nodeId),
                "node" + nodeId + ":26500",
                "node" + nodeId + ":26501",
                initialMembers)
            .withZone(getZone(nodeId))
            .withAutomaticInit(initializesAutomatically)
            .withFeatureLevels(featureLevels)
            .withInitialPartitions(partitionCount, replicationFactor)
            .withReplacementDelayMillis(tuning.replacementDelayMillis)
            .withMoveBytesPerSecond(tuning.moveBytesPerSecond)
            .withHotPartitionDelayMillis(tuning.hotPartitionDelayMillis);
    return new CoreSettings(tuning.raft, control, tuning.partition, tuning.gateway);
  }

  private static int pickValue(RandomGenerator random, int... values) {
    return values[random.nextInt(values.length)];
  }
}
