package io.tierflow.partition.command;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Engine;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.api.Transaction;
import io.tierflow.partition.command.OpenCalls.OpenCall;
import io.tierflow.partition.commit.AttemptSample;
import io.tierflow.partition.host.PartitionEnvironment;
import io.tierflow.protocol.CallIds;
import io.tierflow.protocol.RequestKinds;
import io.tierflow.protocol.RoutingTable;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestBatch;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.ResponseBatch;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotCommand;
import io.tierflow.protocol.schema.SlotCommandBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns requests and slot commands into scheduled commands, or refuses them on arrival. */
public final class RequestIntake {
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  /**
   * Slot commands finish accepted work, so requests that poll for that work must not displace them.
   */
  private static final int SLOT_COMMAND_QUEUE_SHARE_PERCENT = 200;

  /** A shorter queue drains before senders repeat, so identifying commands would only cost time. */
  private static final int MIN_QUEUED_COUNT_FOR_MERGING = 128;

  /**
   * A result up to this size writes about as much as its step. It passes an exhausted disk, so that
   * instances still end and free space.
   */
  private static final int MAX_SMALL_RESULT_BYTES = 1 << 10;

  private record SlotCommandId(int slot, Object identity) {}

  private final Set<SlotCommandId> queuedSlotCommandIds = new HashSet<>();
  private final PartitionState state;
  private final Engine engine;
  private final SlotLoadCounter loadCounter;

  public RequestIntake(PartitionState state, Engine engine, SlotLoadCounter loadCounter) {
    this.state = state;
    this.engine = engine;
    this.loadCounter = loadCounter;
  }

  public void acceptRequests(int fromNodeId, RequestBatch batch) {
    GatewayId gateway = new GatewayId(fromNodeId, batch.getGatewayIncarnation());
    if (batch.hasJobDemand()) {
      engine.updateJobDemand(gateway, batch.getJobDemand());
    }
    List<Response> refusals = new ArrayList<>(0);
    long nowMillis = state.environment.getMonotonicMillis();
    for (int index = 0; index < batch.getRequestsCount(); index++) {
      Request request = batch.getRequests(index);
      int timeoutMillis =
          index < batch.getTimeoutsMillisCount() ? batch.getTimeoutsMillis(index) : 0;
      long deadlineMillis = timeoutMillis == 0 ? Long.MAX_VALUE : nowMillis + timeoutMillis;
      if (state.openCalls.tryMergeRepeat(gateway, request, deadlineMillis)) {
        continue;
      }
      Response.Status refusal = findRefusal(request);
      if (refusal == null) {
        loadCounter.countCommand(request.getSlot());
        OpenCall call = state.openCalls.addCall(gateway, request, deadlineMillis);
        state.scheduler.submitCommand(
            CallIds.isSampled(request.getCallId())
                ? new SampledCommand(call)
                : new RequestCommand(call));
      } else {
        refusals.add(createResponse(request, refusal).build());
      }
    }
    batch.getCancelledCallIdsList().forEach(callId -> state.openCalls.cancelCall(gateway, callId));
    for (long callId : batch.getQueriedCallIdsList()) {
      if (!state.openCalls.isOpen(gateway, callId) && !engine.isHoldingCall(gateway, callId)) {
        // As an effect, this follows a response that still waits for its commit.
        state.pipeline.openEffects().addUnknownCall(gateway, callId);
      }
    }
    if (!refusals.isEmpty()) {
      // These refusals depend on no workflow state, so they need no quorum round.
      sendRefusals(state.environment, fromNodeId, batch, state.leader, refusals);
    }
  }

  /**
   * Accepts or drops the batch as a whole, so the queue can exceed its limit by one batch. Senders
   * repeat commands in the same order, and dropping only the tail would starve a command on which
   * the earlier ones wait. A copy of a queued command is dropped, or else a queue delay above the
   * senders' timeout would lengthen the queue.
   */
  public void acceptSlotCommands(int fromNodeId, SlotCommandBatch batch) {
    long nowMillis = state.environment.getMonotonicMillis();
    state.pipeline.slotCommandDelays.recordDelay(batch.getQueueDelayMillis(), nowMillis);
    if (!exceedsQueueShare(SLOT_COMMAND_QUEUE_SHARE_PERCENT)) {
      for (SlotCommand command : batch.getCommandsList()) {
        SlotCommandId id =
            state.scheduler.getCommandCount() < MIN_QUEUED_COUNT_FOR_MERGING
                ? null
                : new SlotCommandId(
                    command.getSlot(), engine.identifySlotCommand(command.getPayload()));
        if (id == null || queuedSlotCommandIds.add(id)) {
          loadCounter.countCommand(command.getSlot());
          state.scheduler.submitCommand(new RemoteSlotCommand(fromNodeId, command, id));
        }
      }
    }
  }

  public static Response.Builder createResponse(Request request, Response.Status status) {
    return Response.newBuilder().setCallId(request.getCallId()).setStatus(status);
  }

  public static void sendRefusals(
      PartitionEnvironment environment,
      int gatewayNodeId,
      RequestBatch requests,
      @Nullable LeaderHint leader,
      List<Response> refusals) {
    ResponseBatch.Builder batch =
        ResponseBatch.newBuilder()
            .setPartitionId(requests.getPartitionId())
            .setGatewayIncarnation(requests.getGatewayIncarnation())
            .addAllResponses(refusals);
    if (leader != null) {
      batch.setLeader(leader);
    }
    environment
        .context
        .network()
        .send(gatewayNodeId, Envelope.newBuilder().setResponses(batch).build());
  }

  /** New instances are refused first, and commands that finish work last. */
  private Response.@Nullable Status findRefusal(Request request) {
    int queueSharePercent =
        switch (request.getCommandCase()) {
          case CREATE_INSTANCE -> 50;
          case PUBLISH_MESSAGE, BROADCAST_SIGNAL -> 75;
          default -> 100;
        };
    // A retry may only be asking for its stored result.
    if (lacksDiskSpace(request) && !request.getIsRetry()) {
      return Response.Status.DISK_FULL;
    }
    return exceedsQueueShare(queueSharePercent) ? Response.Status.OVERLOADED : null;
  }

  /** Cancellations need no space, since they may be the only way to free some. */
  private boolean lacksDiskSpace(Request request) {
    return switch (request.getCommandCase()) {
      case CREATE_INSTANCE, PUBLISH_MESSAGE, BROADCAST_SIGNAL ->
          state.environment.hasNearlyFullDisk(state.getPartitionId());
      case COMPLETE_JOB,
          FAIL_JOB,
          THROW_ERROR,
          SET_VARIABLES,
          COMPLETE_USER_TASK,
          MODIFY_INSTANCE ->
          hasExhaustedDisk() && request.getSerializedSize() > MAX_SMALL_RESULT_BYTES;
      // The claim precedes all of a poll's writes. Its answer can hold any partition's jobs, which
      // return after each timeout while their results are refused.
      case STORE_POLL_RESULT -> request.getStorePollResult().hasClaim() && hasExhaustedDisk();
      default -> false;
    };
  }

  private boolean hasExhaustedDisk() {
    return state.environment.hasExhaustedDisk(state.getPartitionId());
  }

  private boolean exceedsQueueShare(int percent) {
    long maxCount = state.environment.settings.maxQueuedCommands();
    return state.scheduler.getCommandCount() * 100L >= maxCount * percent
        || state.scheduler.getCommandBytes() * 100 >= MAX_QUEUED_BYTES * percent;
  }

  /** The result reflects uncommitted releases, so it may leave only as an effect. */
  private @Nullable SlotAssignment findOtherOwner(int slot) {
    SlotAssignment recorded = state.directory.getAssignment(slot);
    SlotAssignment routed = state.environment.routingTable.getSlotOwner(slot);
    SlotAssignment newest = recorded.getEpoch() > routed.getEpoch() ? recorded : routed;
    int ownerId = newest.getPartitionId();
    return ownerId == RoutingTable.UNKNOWN_PARTITION || ownerId == state.getPartitionId()
        ? null
        : newest;
  }

  private class RequestCommand extends Command {
    final OpenCall call;

    RequestCommand(OpenCall call) {
      Request request = call.getRequest();
      super(
          request.getSlot(),
          request.hasPublishMessage() ? request.getPublishMessage().getCorrelationKey() : null,
          request.getSerializedSize());
      this.call = call;
    }

    @Override
    boolean isAbandoned() {
      return call.isAbandoned(state.scheduler.getRunStartMillis());
    }

    @Override
    void onDequeued() {
      state.openCalls.dequeueCall(call);
    }

    @Override
    protected void executeCommand(Transaction transaction) {
      if (RequestKinds.isSearch(call.getRequest())) {
        transaction.runAfterSuccess(() -> state.openCalls.addSearch(call));
      }
      engine.executeRequest(call.gateway, call.getRequest(), transaction);
    }

    @Override
    public boolean isTask() {
      return false;
    }

    @Override
    public boolean hasCaller() {
      return true;
    }

    @Override
    protected void onFailure(RuntimeException failure) {
      sendResponse(
          createResponse(call.getRequest(), Response.Status.INTERNAL)
              .setErrorMessage("The command failed and was not applied: " + failure.getMessage()));
    }

    @Override
    void onSlotNotOwned() {
      Response.Builder response = createResponse(call.getRequest(), Response.Status.SLOT_NOT_OWNED);
      SlotAssignment owner = findOtherOwner(slot);
      sendResponse(owner == null ? response : response.setSlotOwner(owner));
    }

    private void sendResponse(Response.Builder response) {
      state.pipeline.openEffects().addResponse(call.gateway, response.build());
    }
  }

  private final class SampledCommand extends RequestCommand {
    private final long arrivalNanos = getNanos();
    private long startNanos;
    private boolean hasStarted;

    SampledCommand(OpenCall call) {
      super(call);
    }

    @Override
    protected void executeCommand(Transaction transaction) {
      if (!hasStarted) {
        hasStarted = true;
        startNanos = getNanos();
      }
      super.executeCommand(transaction);
    }

    @Override
    void onDequeued() {
      super.onDequeued();
      if (hasStarted) {
        long callId = call.getRequest().getCallId();
        state.pipeline.addSample(
            new AttemptSample(call.gateway, callId, arrivalNanos, startNanos, getNanos()));
      }
    }
  }

  private long getNanos() {
    return state.environment.context.loop().getMonotonicNanos();
  }

  private final class RemoteSlotCommand extends Command {
    private final int fromNodeId;
    private final ByteString payload;
    private final @Nullable SlotCommandId id;
    private final long arrivalNanos = getNanos();

    RemoteSlotCommand(int fromNodeId, SlotCommand command, @Nullable SlotCommandId id) {
      super(command.getSlot(), command.getSlot(), command.getPayload().size());
      this.fromNodeId = fromNodeId;
      this.payload = command.getPayload();
      this.id = id;
    }

    @Override
    void onDequeued() {
      long nowMillis = state.scheduler.getRunStartMillis();
      state.pipeline.slotCommandDelays.recordLocalDelay(
          Math.clamp(nowMillis - arrivalNanos / 1_000_000, 0, Integer.MAX_VALUE), nowMillis);
      if (id != null) {
        queuedSlotCommandIds.remove(id);
      }
    }

    @Override
    public boolean isTask() {
      return false;
    }

    @Override
    protected void executeCommand(Transaction transaction) {
      engine.executeSlotCommand(payload, (getNanos() - arrivalNanos) / 1_000_000, transaction);
    }

    @Override
    protected void onFailure(RuntimeException failure) {
      engine.onSlotCommandFailed(slot, payload, failure);
    }

    @Override
    void onSlotNotOwned() {
      SlotAssignment owner = findOtherOwner(slot);
      if (owner != null) {
        Envelope hint = Envelope.newBuilder().setSlotOwner(owner).build();
        state.runAfterCommit(() -> state.environment.context.network().send(fromNodeId, hint));
      }
    }
  }
}
