package io.tierflow.partition;

import io.tierflow.engine.CostlyWorkSchedule;
import io.tierflow.engine.Engine;
import io.tierflow.engine.EngineHost;
import io.tierflow.partition.index.IndexTracker;
import io.tierflow.protocol.RoutingTable;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.BatchTrigger;
import io.tierflow.runtime.CopyThrottle;
import io.tierflow.runtime.LoopContext;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** What the partition leaders of one event loop share. Confined to that loop. */
final class PartitionEnvironment {
  final LoopContext context;
  final PartitionSettings settings;
  final ReportSink reportSink;
  final PartitionObserver observer;
  final Function<EngineHost, Engine> engineFactory;
  final RoutingTable routingTable = new RoutingTable();
  final RecordLoader recordLoader;
  final ComputationQueue computations;
  final CongestionMonitor congestion = new CongestionMonitor();
  final CostlyWorkSchedule costlyWork = new CostlyWorkSchedule();
  final LoadBudget loadBudget = new LoadBudget();
  final CopyThrottle copyThrottle = new CopyThrottle();

  final InstallationBudget installationBudget = new InstallationBudget();
  final IndexTracker indexTracker;

  /** Scans of indexes must not take all cores from the waiting requests. */
  final ScanQueue indexScans = new ScanQueue(2);

  final ScanQueue searchScans = new ScanQueue(1);

  /** One trigger for all partitions, so that they share each fsync and each write to a peer. */
  final BatchTrigger proposalTrigger;

  Metadata metadata = Metadata.getDefaultInstance();
  boolean diskNearlyFull;
  long rewriteDiskBytes = Long.MAX_VALUE;
  Map<Integer, Long> peerRewriteDiskBytesByNode = Map.of();

  /** The uncompressed size of all proposed entries that are not yet applied. */
  long unappliedBytes;

  private final BitSet partitionsWithFullReplica = new BitSet();
  private Set<Integer> nearlyFullNodeIds = Set.of();

  PartitionEnvironment(
      LoopContext context,
      PartitionSettings settings,
      ReportSink reportSink,
      PartitionObserver observer,
      Function<EngineHost, Engine> engineFactory,
      Runnable proposeBatches) {
    this.context = context;
    this.settings = settings;
    this.reportSink = reportSink;
    this.observer = observer;
    this.engineFactory = engineFactory;
    this.indexTracker = new IndexTracker(context);
    this.computations = new ComputationQueue(context);
    this.recordLoader = new RecordLoader(context);
    this.proposalTrigger = new BatchTrigger(context.loop(), 0, proposeBatches);
  }

  void setMetadata(Metadata updated) {
    metadata = updated;
    updatePartitionsWithFullReplica();
  }

  void setNearlyFullNodeIds(Set<Integer> nodeIds) {
    nearlyFullNodeIds = nodeIds;
    updatePartitionsWithFullReplica();
  }

  private void updatePartitionsWithFullReplica() {
    partitionsWithFullReplica.clear();
    metadata.getGroupsList().stream()
        .filter(group ->
            group.getTarget().getReplicasList().stream()
                .anyMatch(replica -> nearlyFullNodeIds.contains(replica.getNodeId())))
        .forEach(group -> partitionsWithFullReplica.set(group.getGroupId()));
  }

  /** A follower stores all that its leader accepts, so its disk counts as much as the leader's. */
  boolean hasNearlyFullDisk(int partitionId) {
    return diskNearlyFull || partitionsWithFullReplica.get(partitionId);
  }

  /**
   * Returns the least space for optional rewrites among the nodes of the partition's replicas. An
   * unreachable node has none, since it would store the rewritten records on its return.
   */
  long getRewriteDiskBytes(int partitionId) {
    return metadata.getGroupsList().stream()
        .filter(group -> group.getGroupId() == partitionId)
        .flatMap(group -> group.getTarget().getReplicasList().stream())
        .filter(replica -> replica.getNodeId() != context.nodeId())
        .mapToLong(replica -> peerRewriteDiskBytesByNode.getOrDefault(replica.getNodeId(), -1L))
        .reduce(rewriteDiskBytes, Math::min);
  }

  long getMonotonicMillis() {
    return context.loop().getMonotonicNanos() / 1_000_000;
  }

  /** Drops the message if no leader is known; every sender resends. */
  void sendToLeader(int partitionId, Envelope envelope) {
    LeaderHint leader = routingTable.getLeader(partitionId);
    if (leader != null) {
      context.network().send(leader.getNodeId(), envelope);
    }
  }
}
