package io.tierflow.partition.commit;

import io.tierflow.engine.api.GatewayId;
import io.tierflow.partition.host.PartitionEnvironment;
import io.tierflow.protocol.CausalContext;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.RoutingTable;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.ResponseBatch;
import io.tierflow.protocol.schema.SlotCommand;
import io.tierflow.protocol.schema.SlotCommandBatch;
import io.tierflow.runtime.SmallMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntBinaryOperator;
import java.util.function.Supplier;

/** The effects that wait for one commit. */
public final class EffectBatch {
  /** The part of a gateway's effects that goes into one envelope. */
  private static final class GatewayEffects {
    final GatewayId gateway;
    final ResponseBatch.Builder batch = ResponseBatch.newBuilder();
    int sizeBytes;

    GatewayEffects(GatewayId gateway) {
      this.gateway = gateway;
    }
  }

  private record JobEventSource(GatewayId gateway, Supplier<List<JobEvent>> events) {}

  private record ExpiringResponse(ResponseBatch.Builder batch, int index, long deadlineMillis) {}

  private final List<ExpiringResponse> expiringResponses = new ArrayList<>();
  private final List<JobEventSource> jobEventSources = new ArrayList<>();
  private final List<GatewayEffects> gatewayEffects = new ArrayList<>();
  private final SmallMap<GatewayId, GatewayEffects> lastEffectsByGateway = new SmallMap<>();
  private final List<SlotCommand> slotCommands = new ArrayList<>();
  private final List<Runnable> actions = new ArrayList<>();
  private final List<AttemptSample> samples = new ArrayList<>(0);

  public void addResponse(GatewayId gateway, Response response) {
    reserveBytes(gateway, response.getSerializedSize()).addResponses(response);
  }

  /** After the monotonic time {@code deadlineMillis}, the status is {@code INTERRUPTED} instead. */
  public void addExpiringResponse(GatewayId gateway, Response response, long deadlineMillis) {
    ResponseBatch.Builder batch = reserveBytes(gateway, response.getSerializedSize());
    expiringResponses.add(new ExpiringResponse(batch, batch.getResponsesCount(), deadlineMillis));
    batch.addResponses(response);
  }

  public void addUnknownCall(GatewayId gateway, long callId) {
    reserveBytes(gateway, Long.BYTES).addUnknownCallIds(callId);
  }

  public void addJobEventSource(GatewayId gateway, Supplier<List<JobEvent>> events) {
    jobEventSources.add(new JobEventSource(gateway, events));
  }

  public void addSlotCommand(SlotCommand command) {
    slotCommands.add(command);
  }

  public void addAction(Runnable action) {
    actions.add(action);
  }

  void addSample(AttemptSample sample) {
    samples.add(sample);
  }

  /** A timing joins an existing envelope, so sampling adds no message and no commit. */
  void attachTimings(long proposalNanos, long commitNanos) {
    for (AttemptSample sample : samples) {
      GatewayEffects effects = lastEffectsByGateway.findValue(sample.gateway());
      if (effects != null) {
        effects.batch.addTimings(sample.toTiming(proposalNanos, commitNanos));
      }
    }
  }

  boolean isEmpty() {
    return gatewayEffects.isEmpty()
        && jobEventSources.isEmpty()
        && slotCommands.isEmpty()
        && actions.isEmpty();
  }

  /** {@code grantCredit} takes a gateway's node id and its number of responses. */
  public void releaseEffects(
      PartitionEnvironment environment,
      LeaderHint leader,
      PartitionCounters counters,
      int queueDelayMillis,
      IntBinaryOperator grantCredit) {
    interruptExpiredResponses(environment.getMonotonicMillis());
    for (JobEventSource source : jobEventSources) {
      for (JobEvent event : source.events().get()) {
        reserveBytes(source.gateway(), event.getSerializedSize()).addJobEvents(event);
      }
    }
    if (counters.isSealed) {
      // The standby's final cut may lack their causes.
      gatewayEffects.clear();
    }
    for (GatewayEffects effects : gatewayEffects) {
      effects
          .batch
          .setPartitionId(leader.getGroupId())
          .setGatewayIncarnation(effects.gateway.incarnation())
          .setLeader(leader)
          .setCredit(
              grantCredit.applyAsInt(effects.gateway.nodeId(), effects.batch.getResponsesCount()))
          .setPartitionTimeMillis(counters.timeMillis)
          .addAllTimeOffsets(counters.timeOffsets.ranges());
      environment
          .context
          .network()
          .send(
              effects.gateway.nodeId(),
              counters.causalContext.createEnvelope().setResponses(effects.batch).build());
    }
    if (!slotCommands.isEmpty()) {
      sendSlotCommands(
          environment,
          counters.causalContext,
          counters.causalContext.getFeatureLevel() >= 5 ? queueDelayMillis : 0);
    }
    actions.forEach(Runnable::run);
  }

  private void interruptExpiredResponses(long nowMillis) {
    for (ExpiringResponse response : expiringResponses) {
      if (nowMillis > response.deadlineMillis()) {
        long callId = response.batch().getResponses(response.index()).getCallId();
        response
            .batch()
            .setResponses(
                response.index(),
                Response.newBuilder().setCallId(callId).setStatus(Response.Status.INTERRUPTED));
      }
    }
  }

  private ResponseBatch.Builder reserveBytes(GatewayId gateway, int sizeBytes) {
    GatewayEffects effects = lastEffectsByGateway.findValue(gateway);
    if (effects == null || effects.sizeBytes > Limits.BATCH_BYTES) {
      effects = new GatewayEffects(gateway);
      gatewayEffects.add(effects);
      lastEffectsByGateway.removeKey(gateway);
      lastEffectsByGateway.addEntry(gateway, effects);
    }
    effects.sizeBytes += sizeBytes;
    return effects.batch;
  }

  private void sendSlotCommands(
      PartitionEnvironment environment, CausalContext causalContext, int queueDelayMillis) {
    Map<Integer, List<SlotCommand>> commandsByPartition = new TreeMap<>();
    for (SlotCommand command : slotCommands) {
      int partitionId = environment.routingTable.getPartitionId(command.getSlot());
      if (partitionId != RoutingTable.UNKNOWN_PARTITION) {
        commandsByPartition.computeIfAbsent(partitionId, _ -> new ArrayList<>()).add(command);
      }
    }
    commandsByPartition.forEach((partitionId, commands) -> {
      for (int start = 0; start < commands.size(); ) {
        SlotCommandBatch.Builder batch =
            SlotCommandBatch.newBuilder()
                .setPartitionId(partitionId)
                .setQueueDelayMillis(queueDelayMillis);
        for (int bytes = 0; start < commands.size() && bytes <= Limits.BATCH_BYTES; start++) {
          batch.addCommands(commands.get(start));
          bytes += commands.get(start).getSerializedSize();
        }
        environment.sendToLeader(
            partitionId, causalContext.createEnvelope().setSlotCommands(batch).build());
      }
    });
  }
}
