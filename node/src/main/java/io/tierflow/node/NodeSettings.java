package io.tierflow.node;

import com.sun.management.OperatingSystemMXBean;
import io.tierflow.control.ControlSettings;
import io.tierflow.control.StoredMetadata;
import io.tierflow.engine.api.EngineSettings;
import io.tierflow.gateway.call.GatewaySettings;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.PostgresDatabase;
import io.tierflow.node.config.ConfigException;
import io.tierflow.node.config.NodeConfig;
import io.tierflow.node.config.Setting;
import io.tierflow.node.health.HealthSettings;
import io.tierflow.node.replica.CoreSettings;
import io.tierflow.node.security.NodeSecurity;
import io.tierflow.partition.host.PartitionSettings;
import io.tierflow.raft.api.RaftSettings;
import io.tierflow.runtime.FileStore;
import io.tierflow.storage.SoleReplicas;
import io.tierflow.storage.StorageSettings;
import io.tierflow.storage.log.LogSettings;
import io.tierflow.storage.state.StateSettings;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The validated settings of all components of one node. */
record NodeSettings(
    int nodeId,
    Path dataDirectory,
    String host,
    int grpcPort,
    int httpPort,
    int clusterPort,
    Duration warmUpDuration,
    Duration shutdownGrace,
    int partitionLoopCount,
    Duration minLoopPeriod,
    CoreSettings core,
    StorageSettings storage,
    @Nullable Database searchDatabase,
    @Nullable NodeSecurity security) {
  private static final long MIN_STATE_MEMORY_BYTES = 16 << 20;
  private static final long MAX_DEFAULT_STATE_MEMORY_BYTES = 1 << 30;

  /** With longer ones, the delays of a probe would count as those of a degraded node. */
  private static final long MAX_LOOP_PERIOD_MILLIS = 10;

  static NodeSettings create(NodeConfig config) {
    return new NodeSettings(
        config.getNodeId(),
        Path.of(config.getString(Setting.DATA_DIR)),
        config.getString(Setting.HOST),
        config.getPort(Setting.GRPC_PORT),
        config.getPort(Setting.HTTP_PORT),
        config.getPort(Setting.CLUSTER_PORT),
        config.getDuration(Setting.WARM_UP, 0),
        config.getDuration(Setting.SHUTDOWN_GRACE, 0),
        getPartitionLoopCount(config),
        config.getDuration(Setting.MIN_LOOP_PERIOD, 0, MAX_LOOP_PERIOD_MILLIS),
        new CoreSettings(
            createRaftSettings(config),
            createControlSettings(config),
            PartitionSettings.createDefault(),
            GatewaySettings.createDefault()
                .withMaxSlowdownMillis(config.getDuration(Setting.MAX_SLOWDOWN, 0).toMillis()),
            HealthSettings.create(
                createRaftSettings(config), config.getDuration(Setting.DEGRADED_DELAY, 1)),
            new EngineSettings(
                config.isSet(Setting.FAILED_NODE_LEASE)
                    ? config.getDuration(Setting.FAILED_NODE_LEASE, 4_000).toMillis()
                    : 0,
                config.getInt(Setting.CYCLE_WORK_LIMIT, 10_000, Integer.MAX_VALUE))),
        createStorageSettings(config),
        createSearchDatabase(config),
        NodeSecurity.load(config));
  }

  /** Without a stored copy of the metadata, the settings of a new cluster decide. */
  SoleReplicas findSoleReplicas(Optional<FileStore> metadataFiles) {
    return metadataFiles
        .flatMap(files -> StoredMetadata.findSoleGroupIds(files, nodeId))
        .map(SoleReplicas::ofGroups)
        .orElse(
            core.control().initialReplicationFactor() == 1 ? SoleReplicas.ALL : SoleReplicas.NONE);
  }

  private static @Nullable Database createSearchDatabase(NodeConfig config) {
    try {
      return config.isSet(Setting.SEARCH_DATABASE)
          ? new PostgresDatabase(config.getString(Setting.SEARCH_DATABASE))
          : null;
    } catch (IllegalArgumentException e) {
      throw new ConfigException("search-database is invalid. " + e.getMessage());
    }
  }

  private static int getPartitionLoopCount(NodeConfig config) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    return config.isSet(Setting.PARTITION_LOOPS)
        ? config.getInt(Setting.PARTITION_LOOPS, 0, 64)
        : Math.min(coreCount < 4 ? coreCount - 1 : coreCount, 8);
  }

  /** The heap gets the same share. The rest is for buffers, the JVM and the page cache. */
  static long getStateMemoryBytes(NodeConfig config, long totalMemoryBytes) {
    return config.isSet(Setting.STATE_MEMORY)
        ? config.getBytes(Setting.STATE_MEMORY, MIN_STATE_MEMORY_BYTES)
        : Math.clamp(totalMemoryBytes / 4, MIN_STATE_MEMORY_BYTES, MAX_DEFAULT_STATE_MEMORY_BYTES);
  }

  /** Returns the memory limit of this process's cgroup, or else the machine's memory. */
  private static long getTotalMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  private static RaftSettings createRaftSettings(NodeConfig config) {
    long electionTimeoutMillis = config.getDuration(Setting.ELECTION_TIMEOUT, 90).toMillis();
    return RaftSettings.createDefault()
        .withTimeouts(electionTimeoutMillis / 9, electionTimeoutMillis)
        .withSnapshotBytesPerSecond(config.getBytes(Setting.SNAPSHOT_RATE, 1 << 10))
        .withPlainRestarts(config.getBoolean(Setting.PLAIN_RESTARTS));
  }

  private static ControlSettings createControlSettings(NodeConfig config) {
    Map<Integer, String> members = config.getMembers();
    int replicationFactor =
        config.isSet(Setting.REPLICAS)
            ? config.getInt(Setting.REPLICAS, 1, Integer.MAX_VALUE)
            : Math.min(3, members.size());
    return ControlSettings.createDefault(
            config.getAdvertisedAddress(Setting.CLUSTER_PORT),
            config.getAdvertisedAddress(Setting.GRPC_PORT),
            config.getAdvertisedAddress(Setting.HTTP_PORT),
            members)
        .withAutomaticInit(config.getBoolean(Setting.AUTO_INIT))
        .withStandalone(config.getBoolean(Setting.STANDALONE))
        .withZone(config.getString(Setting.ZONE))
        .withInitialPartitions(
            config.getInt(Setting.PARTITIONS, 1, ControlSettings.MAX_PARTITION_COUNT),
            replicationFactor)
        .withReplacementDelayMillis(config.getDuration(Setting.REPLACE_AFTER, 1000).toMillis())
        .withMoveBytesPerSecond(config.getBytes(Setting.MOVE_RATE, 1 << 10));
  }

  private static StorageSettings createStorageSettings(NodeConfig config) {
    LogSettings log = LogSettings.DEFAULT;
    return new StorageSettings(
        log.withMaxBytes(config.getBytes(Setting.LOG_RETENTION, log.segmentBytes())),
        new StateSettings(
            getStateMemoryBytes(config, getTotalMemoryBytes()),
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8),
            config.getBytes(Setting.MIN_FREE_DISK, 0)),
        config.getBytes(Setting.VERIFY_RATE, 1 << 10),
        config.isSet(Setting.TOKEN_DIR)
            ? Path.of(config.getString(Setting.TOKEN_DIR))
            : StorageSettings.getDefaultTokenDirectory());
  }
}
