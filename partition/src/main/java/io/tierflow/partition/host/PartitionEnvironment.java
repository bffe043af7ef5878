package io.tierflow.partition.host;

import io.tierflow.archive.ArchiveAccess;
import io.tierflow.engine.api.CostlyWorkSchedule;
import io.tierflow.engine.api.Engine;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.partition.index.IndexTracker;
import io.tierflow.protocol.CutNotices;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.RoutingTable;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.BatchTrigger;
import io.tierflow.runtime.CopyThrottle;
import io.tierflow.runtime.LoopContext;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** What the partition leaders of one event loop share. Confined to that loop. */
public final class PartitionEnvironment {
  public final LoopContext context;
  public final PartitionSettings settings;

  /** The levels at which this node can run. */
  public final VersionRange featureLevels;

  public final ReportSink reportSink;
  public final PartitionObserver observer;
  public final Function<EngineHost, Engine> engineFactory;
  public final RoutingTable routingTable = new RoutingTable();
  public final RecordLoader recordLoader;
  final ComputationQueue computations;
  public final CongestionMonitor congestion = new CongestionMonitor();
  public final CostlyWorkSchedule costlyWork = new CostlyWorkSchedule();
  public final LoadBudget loadBudget = new LoadBudget();
  public final CopyThrottle copyThrottle = new CopyThrottle();

  /** All partitions install each deployment, so they would otherwise hold one copy each. */
  public final ByteBudget installationBudget = new ByteBudget(Limits.MAX_PAYLOAD_BYTES);

  /** For the objects of the archive, and those that a restore has not applied yet. */
  public final ByteBudget archiveBudget = new ByteBudget(16 << 20);

  /** For the objects of a backup's bases, whose store may hang while that of the archive works. */
  public final ByteBudget backupBudget = new ByteBudget(16 << 20);

  public final IndexTracker indexTracker;

  /** Scans of indexes must not take all cores from the waiting requests. */
  public final ScanQueue indexScans;

  /** The first scans of acquired slots. Calls of the previous leader or owner wait for them. */
  public final ScanQueue recoveryScans;

  public final ScanQueue searchScans;

  /** One trigger for all partitions, so that they share each fsync and each write to a peer. */
  public final BatchTrigger proposalTrigger;

  public Metadata metadata = Metadata.getDefaultInstance();
  public boolean diskNearlyFull;
  public boolean diskExhausted;
  public long rewriteDiskBytes = Long.MAX_VALUE;
  public Map<Integer, Long> peerRewriteDiskBytesByNode = Map.of();

  /** The uncompressed size of all proposed entries that are not yet applied. */
  public long unappliedBytes;

  public ArchiveAccess archives = ArchiveAccess.NONE;
  public BooleanSupplier hasLease = () -> false;
  public CutNotices cutNotices = new CutNotices();

  /** The size of the committed mutations that wait for their upload into a backup. */
  public long backupBacklogBytes;

  private BitSet partitionsWithFullReplica = new BitSet();
  private BitSet partitionsWithExhaustedReplica = new BitSet();
  private Set<Integer> nearlyFullNodeIds = Set.of();
  private Set<Integer> exhaustedNodeIds = Set.of();

  public PartitionEnvironment(
      LoopContext context,
      PartitionSettings settings,
      VersionRange featureLevels,
      ReportSink reportSink,
      PartitionObserver observer,
      Function<EngineHost, Engine> engineFactory,
      Runnable proposeBatches) {
    this.context = context;
    this.settings = settings;
    this.featureLevels = featureLevels;
    this.reportSink = reportSink;
    this.observer = observer;
    this.engineFactory = engineFactory;
    this.indexTracker = new IndexTracker(context);
    this.computations = new ComputationQueue(context);
    this.indexScans = new ScanQueue(context, 2);
    this.recoveryScans = new ScanQueue(context, 2);
    this.searchScans = new ScanQueue(context, 1);
    this.recordLoader = new RecordLoader(context);
    this.proposalTrigger = new BatchTrigger(context.loop(), 0, proposeBatches);
  }

  public void setMetadata(Metadata updated) {
    metadata = updated;
    updatePartitionsWithFullReplica();
  }

  public void setNearlyFullNodeIds(Set<Integer> nodeIds, Set<Integer> exhaustedIds) {
    nearlyFullNodeIds = nodeIds;
    exhaustedNodeIds = exhaustedIds;
    updatePartitionsWithFullReplica();
  }

  private void updatePartitionsWithFullReplica() {
    partitionsWithFullReplica = findPartitionsWithReplicaOn(nearlyFullNodeIds);
    partitionsWithExhaustedReplica = findPartitionsWithReplicaOn(exhaustedNodeIds);
  }

  private BitSet findPartitionsWithReplicaOn(Set<Integer> nodeIds) {
    BitSet partitionIds = new BitSet();
    metadata.getGroupsList().stream()
        .filter(group ->
            group.getTarget().getReplicasList().stream()
                .anyMatch(replica -> nodeIds.contains(replica.getNodeId())))
        .forEach(group -> partitionIds.set(group.getGroupId()));
    return partitionIds;
  }

  /** A follower stores all that its leader accepts, so its disk counts as much as the leader's. */
  public boolean hasNearlyFullDisk(int partitionId) {
    return diskNearlyFull || partitionsWithFullReplica.get(partitionId);
  }

  public boolean hasExhaustedDisk(int partitionId) {
    return diskExhausted || partitionsWithExhaustedReplica.get(partitionId);
  }

  /**
   * Returns the least space for optional rewrites among the nodes of the partition's replicas. An
   * unreachable node has none, since it would store the rewritten records on its return.
   */
  public long getRewriteDiskBytes(int partitionId) {
    return metadata.getGroupsList().stream()
        .filter(group -> group.getGroupId() == partitionId)
        .flatMap(group -> group.getTarget().getReplicasList().stream())
        .filter(replica -> replica.getNodeId() != context.nodeId())
        .mapToLong(replica -> peerRewriteDiskBytesByNode.getOrDefault(replica.getNodeId(), -1L))
        .reduce(rewriteDiskBytes, Math::min);
  }

  public long getMonotonicMillis() {
    return context.loop().getMonotonicNanos() / 1_000_000;
  }

  /** Drops the message if no leader is known; every sender resends. */
  public void sendToLeader(int partitionId, Envelope envelope) {
    LeaderHint leader = routingTable.getLeader(partitionId);
    if (leader != null) {
      context.network().send(leader.getNodeId(), envelope);
    }
  }
}
