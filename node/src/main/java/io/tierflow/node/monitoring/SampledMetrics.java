package io.tierflow.node.monitoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.tierflow.control.state.Groups;
import io.tierflow.control.state.Zones;
import io.tierflow.engine.api.BacklogEstimate;
import io.tierflow.gateway.call.GatewayStats;
import io.tierflow.partition.EngineStatus;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.schema.BackupState;
import io.tierflow.protocol.schema.EventConsumerRecord;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.raft.api.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** The meters that are read from a {@link NodeSample}. Confined to the monitoring thread. */
final class SampledMetrics {
  private static final int MAX_JOB_TYPE_COUNT = 100;

  private final MeterRegistry registry;
  private final Counter elections;
  private final List<Runnable> rowUpdates = new ArrayList<>();
  private Map<Integer, Long> electionCountByGroup = Map.of();
  private NodeSample sample;

  SampledMetrics(MeterRegistry registry, NodeSample firstSample) {
    this.registry = registry;
    sample = firstSample;
    elections = registry.counter("tierflow.elections");
    addGatewayCounter("refusals", GatewayStats::refusedCallCount);
    addGatewayCounter("resends", GatewayStats::resentCallCount);
    addGatewayCounter("jobs.delivered", GatewayStats::deliveredJobCount);
    addGauge("pending.requests", node -> node.gateway().pendingCallCount());
    addGauge(
        "purge.watermark.timestamp.seconds",
        node -> node.metadata().getPurgeWatermarkMillis() / 1e3);
    addGauge("health", node -> node.health().getNumber());
    addGauge("delay.seconds", node -> (double) node.delayNanos() / 1e9);
    addGauge(
        "zone.dependent.groups",
        node ->
            Zones.findDependentGroupIds(node.metadata()).values().stream()
                .flatMap(List::stream)
                .distinct()
                .count());
    addBackupGauges();
    addGauge("workers", node -> node.gateway().workerCount());
    addGauge("resize.planned.slots", node -> node.metadata().getResize().getTotalSlotCount());
    addGauge("resize.moved.slots", node -> node.metadata().getResize().getMovedSlotCount());
    addGauge("resize.moved.bytes", node -> (double) node.metadata().getResize().getMovedBytes());
    addRows(
        "deployment.lag",
        node -> node.metadata().getGroupsList().stream().filter(Groups::isLivePartition).toList(),
        "partition",
        Group::getGroupId,
        group -> (double) (sample.metadata().getDeploymentCount() - group.getDeploymentSequence()));
    addEngineGauge("engine.term", engine -> (double) engine.term());
    addEngineGauge("engine.slots", EngineStatus::slotCount);
    addEngineGauge("engine.queued.commands", EngineStatus::queuedCommandCount);
    addEngineGauge("engine.work.failing", engine -> engine.recentFailure().isEmpty() ? 0 : 1);
    addEngineGauge("engine.outbox.wait.seconds", engine -> engine.longestOutboxWaitMillis() / 1e3);
    addEngineGauge("job.backlog", engine -> (double) engine.jobBacklogCount());
    addEngineGauge(
        "leader.record.lag.seconds",
        engine -> sample.recordLagSeconds().getOrDefault(engine.partitionId(), 0.0));
    addHistoryAndJobTypeMeters();
    addReplicaGauge("replica.admitted", replica -> replica.admitted() ? 1 : 0);
    addReplicaGauge(
        "replica.unapplied.entries",
        replica -> (double) (replica.commitIndex() - replica.appliedIndex()));
    addMemberGauge(
        "member.up",
        member ->
            member.getState() == Member.State.DOWN
                    || !sample.reachableNodeIds().contains(member.getNodeId())
                ? 0
                : 1);
    addMemberGauge(
        "member.disk.nearly.full",
        member -> sample.nearlyFullNodeIds().contains(member.getNodeId()) ? 1 : 0);
  }

  private void addHistoryAndJobTypeMeters() {
    addRows(
        "job.type.backlog",
        SampledMetrics::listJobBacklogs,
        "type",
        Map.Entry::getKey,
        type -> (double) type.getValue().count());
    addRows(
        "job.type.oldest.timestamp.seconds",
        SampledMetrics::listJobBacklogs,
        "type",
        Map.Entry::getKey,
        type -> type.getValue().sinceMillis() / 1e3);
    addRows(
        "event.consumer.advance.timestamp.seconds",
        node -> node.metadata().getHistory().getConsumersList(),
        "consumer",
        EventConsumerRecord::getName,
        consumer -> consumer.getAdvanceMillis() / 1e3);
    addGauge(
        "event.retained.bytes",
        node ->
            node.metadata().getHistory().getSegmentsList().stream()
                .mapToDouble(segment -> (double) segment.getSizeBytes())
                .sum());
  }

  /** Returns the types with the most waiting jobs in the partitions that the node leads. */
  private static List<Map.Entry<String, BacklogEstimate>> listJobBacklogs(NodeSample node) {
    Map<String, BacklogEstimate> totals = new HashMap<>();
    for (EngineStatus engine : node.engines()) {
      engine
          .jobBacklogByType()
          .forEach((type, backlog) -> totals.merge(type, backlog, BacklogEstimate::addBacklog));
    }
    return totals.entrySet().stream()
        .sorted(Comparator.comparingLong(type -> -type.getValue().count()))
        .limit(MAX_JOB_TYPE_COUNT)
        .toList();
  }

  void updateMeters(NodeSample newSample) {
    sample = newSample;
    rowUpdates.forEach(Runnable::run);
    // A replica's count restarts when it is deleted and created again.
    Map<Integer, Long> counts = new HashMap<>();
    for (ReplicaStatus replica : sample.replicas()) {
      long previousCount = electionCountByGroup.getOrDefault(replica.groupId(), 0L);
      elections.increment((double) Math.max(0, replica.electionCount() - previousCount));
      counts.put(replica.groupId(), replica.electionCount());
    }
    electionCountByGroup = counts;
  }

  private void addGatewayCounter(String name, ToDoubleFunction<GatewayStats> value) {
    FunctionCounter.builder("tierflow." + name, this, _ -> value.applyAsDouble(sample.gateway()))
        .register(registry);
  }

  private void addBackupGauges() {
    addGauge(
        "backup.restorable.timestamp.seconds",
        node -> node.metadata().getBackups().getRestorableMillis() / 1e3);
    addGauge(
        "backup.interval.seconds",
        node -> node.metadata().getBackups().getSchedule().getIntervalMillis() / 1e3);
    addGauge(
        "archive.interval.seconds",
        node -> {
          BackupState backups = node.metadata().getBackups();
          return backups.hasArchive()
              ? backups.getSchedule().getArchive().getIntervalMillis() / 1e3
              : 0;
        });
    addGauge(
        "standby.state.timestamp.seconds",
        node -> {
          Restore restore = node.metadata().getRestore();
          return restore.hasStandby() && Restores.isInProgress(restore)
              ? restore.getStandby().getLoadedMillis() / 1e3
              : -1;
        });
    addGauge("restoring", node -> Restores.isPausing(node.metadata().getRestore()) ? 1 : 0);
    addGauge("lease.missing", node -> node.lacksLease() ? 1 : 0);
    addGauge("fenced", node -> node.metadata().getBackups().getSuccessorClusterId() == 0 ? 0 : 1);
    addGauge(
        "backup.failed",
        node ->
            node.metadata().getBackups().getEndedList().stream()
                .limit(1)
                .filter(backup -> !backup.getFailure().isEmpty())
                .count());
  }

  private void addGauge(String name, ToDoubleFunction<NodeSample> value) {
    Gauge.builder("tierflow." + name, () -> value.applyAsDouble(sample)).register(registry);
  }

  private void addEngineGauge(String name, ToDoubleFunction<EngineStatus> value) {
    addRows(name, NodeSample::engines, "partition", EngineStatus::partitionId, value);
  }

  private void addReplicaGauge(String name, ToDoubleFunction<ReplicaStatus> value) {
    addRows(name, NodeSample::replicas, "group", ReplicaStatus::groupId, value);
  }

  private void addMemberGauge(String name, ToDoubleFunction<Member> value) {
    addRows(name, node -> node.metadata().getMembersList(), "node", Member::getNodeId, value);
  }

  private <T> void addRows(
      String name,
      Function<NodeSample, List<T>> items,
      String label,
      Function<T, Object> id,
      ToDoubleFunction<T> value) {
    MultiGauge gauge = MultiGauge.builder("tierflow." + name).register(registry);
    rowUpdates.add(() -> {
      List<MultiGauge.Row<?>> rows = new ArrayList<>();
      for (T item : items.apply(sample)) {
        rows.add(
            MultiGauge.Row.of(
                Tags.of(label, id.apply(item).toString()), value.applyAsDouble(item)));
      }
      gauge.register(rows, true);
    });
  }
}
