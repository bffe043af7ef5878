package io.tierflow.partition;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.partition.host.PartitionObserver;
import io.tierflow.partition.host.PartitionSettings;
import io.tierflow.partition.host.ReportSink;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.AttemptTiming;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.RequestBatch;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SlotCommandBatch;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.Network;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One host that leads partition 1, which starts with all slots, and the empty partition 2. */
final class PartitionFixture implements Network, ReportSink {
  final Scheduler scheduler;
  final Map<Long, Response> responses = new LinkedHashMap<>();
  final Map<Integer, FakeSession> sessions = new TreeMap<>();
  final List<Envelope> handoffMessages = new ArrayList<>();
  final List<SlotCommandBatch> slotCommandBatches = new ArrayList<>();
  final List<Long> unknownCallIds = new ArrayList<>();
  final List<AttemptTiming> timings = new ArrayList<>();
  final List<EngineHost> engineHosts = new ArrayList<>();
  boolean isUpdatingStartEvents;
  final PartitionHost host;
  final SimulatedProcess process;
  double handoffLossProbability;

  private final LoopContext context;
  private final Map<Integer, GroupReport> reports = new TreeMap<>();
  private final Metadata.Builder metadata = Metadata.newBuilder();
  private long lastCallId;

  PartitionFixture(long seed) {
    scheduler = new Scheduler(seed);
    process = new SimulatedProcess(scheduler, 0);
    context = process.createLoopContext(this);
    // No cache and small chunks, so that few records exercise eviction and multi-chunk copies.
    PartitionSettings settings = new PartitionSettings(0, 1000, 64);
    host =
        new PartitionHost(
            context,
            settings,
            FeatureLevels.SUPPORTED,
            this,
            new PartitionObserver() {},
            engineHost -> {
              engineHosts.add(engineHost);
              return new CounterEngine(engineHost, () -> isUpdatingStartEvents, process.getClock());
            });
    metadata.addGroupsBuilder().setGroupId(1).addInitialSlots(Slots.createRange(0, Slots.COUNT));
    metadata.addGroupsBuilder().setGroupId(2);
    host.start();
    host.onMetadata(metadata.build());
    startNewTerm(1);
    startNewTerm(2);
    scheduler.runFor(Duration.ofMillis(100));
  }

  void startNewTerm(int partitionId) {
    FakeSession previous = sessions.get(partitionId);
    if (previous != null) {
      previous.endSession();
    }
    FakeSession session =
        new FakeSession(
            partitionId,
            previous == null ? 1 : previous.getTerm() + 1,
            previous == null ? new SimulatedKeyValueStore() : previous.store,
            context.loop());
    sessions.put(partitionId, session);
    reports.remove(partitionId);
    host.onLeaderHint(
        LeaderHint.newBuilder().setGroupId(partitionId).setTerm(session.getTerm()).build());
    session.start(host);
  }

  long sendMessage(int partitionId, int slot, PublishMessage.Builder message) {
    RequestBatch.Builder batch = RequestBatch.newBuilder().setPartitionId(partitionId);
    batch.addRequestsBuilder().setCallId(++lastCallId).setSlot(slot).setPublishMessage(message);
    sendBatch(batch);
    return lastCallId;
  }

  void sendBatch(RequestBatch.Builder batch) {
    host.onMessage(batch.getPartitionId(), 0, Envelope.newBuilder().setRequests(batch).build());
  }

  long sendMessage(int partitionId, int slot, String name, String key) {
    return sendMessage(
        partitionId, slot, PublishMessage.newBuilder().setName(name).setCorrelationKey(key));
  }

  Response awaitResponse(long callId) {
    scheduler.waitUntil(
        "response " + callId, () -> responses.containsKey(callId), Duration.ofSeconds(5));
    return responses.get(callId);
  }

  void publishDeployment(Deployment.Builder summary) {
    host.onMetadata(metadata.addDeployments(summary).build());
  }

  /** Does what the control leader does with the reported deployments. */
  void publishDeploymentSequences() {
    for (Group.Builder group : metadata.getGroupsBuilderList()) {
      group.setDeploymentSequence(getReport(group.getGroupId()).getDeploymentSequence());
    }
    host.onMetadata(metadata.build());
  }

  void publishReferenceScan(long scanId) {
    metadata.getReferenceScanBuilder().setId(scanId);
    host.onMetadata(metadata.build());
  }

  GroupReport getReport(int partitionId) {
    return reports.get(partitionId);
  }

  void publishFeatureLevel(int level) {
    host.onMetadata(metadata.setFeatureLevel(level).build());
  }

  void publishSlotMap() {
    metadata.addSlotMapBuilder().setSlots(Slots.createRange(0, Slots.COUNT)).setPartitionId(1);
    host.onMetadata(metadata.build());
  }

  void publishCheckpoint(long checkpoint) {
    host.onMetadata(metadata.setCheckpoint(checkpoint).build());
  }

  void publishMove(SlotMove move, SlotMove.Phase phase) {
    host.onMetadata(metadata.clearMoves().addMoves(move.toBuilder().setPhase(phase)).build());
  }

  boolean hasReported(int partitionId, SlotMove move, MoveReport.Step step) {
    return reports
        .getOrDefault(partitionId, GroupReport.getDefaultInstance())
        .getMovesList()
        .stream()
        .anyMatch(report -> report.getEpoch() == move.getEpoch() && report.getStep() == step);
  }

  void awaitReport(int partitionId, SlotMove move, MoveReport.Step step) {
    scheduler.waitUntil(
        step.name(), () -> hasReported(partitionId, move, step), Duration.ofMinutes(2));
  }

  long countSlotRecords(int partitionId) {
    return sessions.get(partitionId).store.getRecords().stream()
        .filter(each -> StorageKeys.getSlotOrNamespace(each.key()) < Slots.COUNT)
        .count();
  }

  void deliverHandoff(Envelope envelope) {
    host.onMessage(envelope.getHandoff().getToPartitionId(), 0, envelope);
  }

  @Override
  public void send(int nodeId, Envelope envelope) {
    envelope
        .getResponses()
        .getResponsesList()
        .forEach(each -> responses.put(each.getCallId(), each));
    unknownCallIds.addAll(envelope.getResponses().getUnknownCallIdsList());
    timings.addAll(envelope.getResponses().getTimingsList());
    if (envelope.hasSlotCommands()) {
      slotCommandBatches.add(envelope.getSlotCommands());
    }
    if (envelope.hasHandoff()) {
      handoffMessages.add(envelope);
      if (scheduler.getRandom().nextDouble() >= handoffLossProbability) {
        context.loop().schedule(500_000, () -> deliverHandoff(envelope));
      }
    }
  }

  @Override
  public void setPeerAddress(int nodeId, String address) {}

  @Override
  public void setClusterId(long clusterId) {}

  @Override
  public void reportGroup(GroupReport report) {
    reports.put(report.getGroupId(), report);
  }

  @Override
  public void withdrawReport(int groupId) {}
}
