package io.tierflow.gateway.routing;

import static io.tierflow.gateway.routing.RoutingFailures.DISK_FULL;
import static io.tierflow.gateway.routing.RoutingFailures.NOT_JOINED;
import static io.tierflow.gateway.routing.RoutingFailures.OVERLOADED;
import static io.tierflow.gateway.routing.RoutingFailures.UNKNOWN;
import static io.tierflow.gateway.routing.RoutingFailures.UNREACHABLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.call.ResultCallback;
import io.tierflow.protocol.CallIds;
import io.tierflow.protocol.DroppedGroups;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.RoutingTable;
import io.tierflow.protocol.schema.AttemptTiming;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestId;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.ResponseBatch;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends each call to the leader of its slot's partition until it is answered or times out. */
public final class RequestRouter {
  public static final long TICK_NANOS = MILLISECONDS.toNanos(50);
  private static final int MAX_RESEND_DOUBLINGS = 2;

  /** Until then a gateway without a slot map holds calls. Later, other nodes serve them sooner. */
  private static final long JOIN_TIMEOUT_NANOS = 5_000_000_000L;

  private final CoreContext context;
  private final long startNanos;
  private final Consumer<PartitionChannel> linkListener;
  private @Nullable CallResult clusterRefusal;
  private BitSet droppedGroupIds = new BitSet();
  private final RoutingTable routingTable = new RoutingTable();
  private final Map<Integer, PartitionChannel> channels = new TreeMap<>();

  /** By call number, in submission order. */
  private final Map<Long, Call> calls = new LinkedHashMap<>();

  private final CallBudget pending = new CallBudget();
  private final LargeCallQueue largeCalls;

  /** Large calls whose partition did not serve at their turn, so that they block no others. */
  private final LargeCallQueue leaderlessLargeCalls;

  private final DeadlineTimer tickTimer;
  private final Consumer<Call> lateCallHandler = this::refuseLateCall;

  /** The clock of the partition that answered last, for partitions that have not answered yet. */
  private PartitionClock latestClock = new PartitionClock();

  private long lastCallNumber;

  /** {@code linkListener} learns of each channel that is new, or whose link may have changed. */
  public RequestRouter(CoreContext context, Consumer<PartitionChannel> linkListener) {
    this.context = context;
    this.linkListener = linkListener;
    startNanos = context.getNanos();
    largeCalls =
        new LargeCallQueue(
            context,
            this::admitCall,
            this::findFallbackQueue,
            _ -> true,
            _ -> 0,
            context.gates::setRefusingLargeCalls);
    leaderlessLargeCalls =
        new LargeCallQueue(
            context, this::admitCall, _ -> null, this::isServing, this::getPartitionId, _ -> {});
    tickTimer = new DeadlineTimer(context, this::checkTimeouts);
  }

  public int getCallCount() {
    return calls.size() + largeCalls.getWaitingCount() + leaderlessLargeCalls.getWaitingCount();
  }

  /** A slot map assigns all slots, so slot 0 shows whether there is one. */
  public boolean isJoinOverdue() {
    return getPartitionId(0) == RoutingTable.UNKNOWN_PARTITION
        && context.getNanos() - startNanos > JOIN_TIMEOUT_NANOS;
  }

  public boolean isServing(int slot) {
    return getChannelOfSlot(slot).link.isServing();
  }

  private @Nullable LargeCallQueue findFallbackQueue(int slot) {
    return isServing(slot) ? null : leaderlessLargeCalls;
  }

  public int getPartitionId(int slot) {
    return routingTable.getPartitionId(slot);
  }

  public @Nullable LeaderHint getLeader(int partitionId) {
    return routingTable.getLeader(partitionId);
  }

  /** Starts a client's call, or refuses it at once. */
  public void submitCall(Request request, long timeoutMillis, ResultCallback callback) {
    if (Requests.estimateHeapBytes(request) >= LargeCallQueue.MIN_CALL_BYTES
        && Priority.getPriority(request) != Priority.COMPLETION) {
      largeCalls.submitCall(request, timeoutMillis, callback);
    } else {
      admitCall(request, timeoutMillis, callback);
    }
  }

  private void admitCall(Request request, long timeoutMillis, ResultCallback callback) {
    context.submittedCallCount++;
    Call call = createCall(request, timeoutMillis, callback);
    if (call.sizeBytes < LargeCallQueue.MIN_CALL_BYTES) {
      largeCalls.recordSmallCall(call.submittedNanos);
    }
    if (clusterRefusal != null || isJoinOverdue()) {
      context.unavailableCallCount++;
      CallResult refusal = Objects.requireNonNullElse(clusterRefusal, NOT_JOINED);
      context.deferCallback(() -> callback.accept(refusal));
    } else if (call.channel.link.isUnreachable()) {
      context.unavailableCallCount++;
      context.deferCallback(() -> callback.accept(UNREACHABLE));
    } else if (call.channel.admitCall(call) && hasMemoryFor(call, request)) {
      addCall(call);
    } else {
      context.refusedCallCount++;
      call.channel.recordRefusal(call);
      call.channel.updateGate(pending, call.submittedNanos);
      context.deferCallback(() -> callback.accept(OVERLOADED));
    }
  }

  /** Starts a call that is exempt from overload control. The caller bounds their number. */
  public void startCall(Request request, long timeoutMillis, ResultCallback callback) {
    addCall(createCall(request, timeoutMillis, callback));
  }

  private boolean hasMemoryFor(Call call, Request request) {
    boolean addsResultWait = request.getCreateInstance().getStoreResult();
    return pending.hasCapacity(call.channel.calls.pending, call.priority, context.settings)
        && !(addsResultWait && calls.size() >= context.settings.maxPendingCalls() / 2);
  }

  private Call createCall(Request request, long timeoutMillis, ResultCallback callback) {
    long number = ++lastCallNumber;
    Request.Builder builder = request.toBuilder();
    if (!request.hasRequestId() && !isIdempotent(request)) {
      builder.setRequestId(RequestId.newBuilder().setHigh(context.incarnation).setLow(number));
    }
    long retryMillis =
        request.hasAwaitResult() ? timeoutMillis : Math.min(timeoutMillis, Limits.MAX_RETRY_MILLIS);
    long nowNanos = context.getNanos();
    return new Call(
        number,
        builder,
        Requests.estimateHeapBytes(request),
        nowNanos,
        nowNanos + MILLISECONDS.toNanos(retryMillis),
        callback,
        getChannelOfSlot(request.getSlot()));
  }

  private void addCall(Call call) {
    calls.put(call.number, call);
    if (!call.isResultWait()) {
      pending.addCall(call);
    }
    call.channel.calls.addCall(call);
    tickTimer.runWithin(TICK_NANOS);
  }

  private static boolean isIdempotent(Request request) {
    return switch (request.getCommandCase()) {
      case AWAIT_RESULT,
          RETURN_JOB,
          GET_INSTANCE,
          GET_USER_TASK,
          GET_DEPLOYMENT_SEQUENCE,
          QUERY_BATCH,
          FIND_INSTANCES,
          CONFIRM_HIT,
          LIST_MESSAGES,
          LIST_INCIDENTS,
          LIST_USER_TASKS ->
          true;
      case UPDATE_JOB ->
          !request.getUpdateJob().hasRetries() && !request.getUpdateJob().hasTimeoutMillis();
      default -> false;
    };
  }

  public void flushChannels() {
    long nowNanos = context.getNanos();
    long fallbackMillis =
        latestClock.hasSample()
            ? latestClock.getMillis(nowNanos)
            : context.node.loop().getWallClockMillis();
    for (PartitionChannel channel : List.copyOf(context.activeChannels)) {
      channel.flushRequests(nowNanos, fallbackMillis, lateCallHandler);
      channel.updateGate(pending, nowNanos);
      if (channel.link.isAwaitingAnswer()) {
        tickTimer.runWithin(TICK_NANOS);
      }
    }
    context.activeChannels.removeIf(PartitionChannel::deactivateIfIdle);
  }

  public void mergeMetadata(Metadata metadata) {
    boolean hasChanged = routingTable.mergeMetadata(metadata);
    droppedGroupIds = DroppedGroups.findIds(metadata);
    clusterRefusal = RoutingFailures.findClusterRefusal(metadata);
    for (Group group : metadata.getGroupsList()) {
      if (group.getGroupId() != RoutingTable.UNKNOWN_PARTITION) {
        mergeGroup(group);
      }
    }
    for (int partitionId : List.copyOf(channels.keySet())) {
      if (isDropped(partitionId) && !getChannel(partitionId).link.isRetired()) {
        mergeGroup(DroppedGroups.createRecord(partitionId));
      }
    }
    if (hasChanged) {
      rerouteCalls();
    }
  }

  private boolean isDropped(int partitionId) {
    return partitionId > RoutingTable.UNKNOWN_PARTITION && droppedGroupIds.get(partitionId);
  }

  private void mergeGroup(Group group) {
    PartitionChannel channel = getChannel(group.getGroupId());
    boolean wasRetired = channel.link.isRetired();
    channel.link.setGroup(group);
    if (!adoptLeader(channel) && wasRetired != group.getRetired()) {
      linkListener.accept(channel);
    }
  }

  public void mergeLeaderHint(LeaderHint hint) {
    if (hint.getGroupId() == RoutingTable.UNKNOWN_PARTITION || hint.getTerm() == 0) {
      return;
    }
    routingTable.mergeLeader(hint);
    PartitionChannel channel = getChannel(hint.getGroupId());
    if (!adoptLeader(channel) && hint.getTerm() == channel.link.getTerm()) {
      // A follower can name a leader before that leader's engine runs and announces itself.
      resumeLink(channel);
    }
  }

  /** Call when the node becomes ready. Its clients' calls are no new demand for the partitions. */
  public void expectReturningClients() {
    channels.values().forEach(PartitionChannel::expectReturningClients);
  }

  public void handleConnectionReset(int nodeId) {
    context.recordFailover();
    for (PartitionChannel channel : channels.values()) {
      if (channel.link.isLeader(nodeId)) {
        channel.abandonAttempts();
        suspendLink(channel);
      }
    }
  }

  public void handleResponses(int fromNodeId, ResponseBatch batch) {
    PartitionChannel channel = getChannel(batch.getPartitionId());
    long nowNanos = context.getNanos();
    channel.link.recordAnswer(fromNodeId);
    long maxAgeMillis = channel.clock.getAgeMillis(batch.getPartitionTimeMillis(), nowNanos);
    if (batch.getPartitionTimeMillis() != 0) {
      channel.clock.addSample(batch.getPartitionTimeMillis(), batch.getTimeOffsetsList(), nowNanos);
      latestClock = channel.clock;
    }
    boolean isEngineAnswer = batch.getPartitionTimeMillis() != 0 || batch.getResponsesCount() > 0;
    boolean isStaleProbeAnswer = false;
    int callCountBefore = calls.size();
    boolean hasSlotMoved = false;
    recordTimings(batch, nowNanos);
    // Refusals come before the hint: an attempt that was refused must not count as abandoned.
    for (Response response : batch.getResponsesList()) {
      if (response.getStatus() == Response.Status.NOT_LEADER) {
        isEngineAnswer = false;
        isStaleProbeAnswer = response.getCallId() == LeaderLink.PROBE_CALL_ID;
      }
      if (response.getSlotOwner().getPartitionId() != RoutingTable.UNKNOWN_PARTITION) {
        hasSlotMoved |= routingTable.mergeSlotOwner(response.getSlotOwner());
      }
      Call call = calls.get(CallIds.getCallNumber(response.getCallId()));
      if (call != null) {
        channel.clock.addRoundTrip(
            batch.getPartitionTimeMillis(), call.getStartNanos(response.getCallId()));
        handleResponse(call, response, maxAgeMillis, nowNanos);
      }
    }
    for (long callId : batch.getUnknownCallIdsList()) {
      Call call = calls.get(CallIds.getCallNumber(callId));
      if (call != null && call.isInFlight && call.getLatestCallId() == callId) {
        repeatLostCall(call);
      }
    }
    routingTable.mergeLeader(batch.getLeader());
    if (!adoptLeader(channel) && channel.link.isLeader(fromNodeId)) {
      if (isEngineAnswer) {
        resumeLink(channel);
      } else if (!isStaleProbeAnswer) {
        suspendLink(channel);
      }
    }
    if (batch.getCredit() > 0 && channel.link.isLeader(fromNodeId)) {
      channel.calls.setCredit(batch.getCredit(), nowNanos);
    }
    channel.finishBatch(callCountBefore - calls.size(), nowNanos);
    channel.updateGate(pending, nowNanos);
    if (hasSlotMoved) {
      rerouteCalls();
    }
  }

  private void recordTimings(ResponseBatch batch, long nowNanos) {
    for (AttemptTiming timing : batch.getTimingsList()) {
      Call call = calls.get(CallIds.getCallNumber(timing.getCallId()));
      if (call != null && call.getLatestCallId() == timing.getCallId()) {
        call.sample = new CallSample(timing, call.sentNanos, nowNanos);
      }
    }
  }

  private void handleResponse(Call call, Response response, long maxAgeMillis, long nowNanos) {
    Response.Status status =
        response.getStatus() == Response.Status.OK
                && call.isLateAnswer(response.getCallId(), maxAgeMillis, nowNanos)
            ? Response.Status.INTERRUPTED
            : response.getStatus();
    Outcome outcome = getFinalOutcome(status);
    if (outcome == null) {
      if (call.isInFlight && response.getCallId() == call.getLatestCallId()) {
        switch (status) {
          case HELD -> {
            if (response.getKey() != 0) {
              call.awaitedInstanceKey = response.getKey();
            }
            if (response.getIsRunningSteps()) {
              call.channel.calls.startLimits.recordHold(call);
            }
            call.channel.calls.holdCall(call);
          }
          case INTERRUPTED -> {
            call.delayNextAttempt(nowNanos);
            repeatLostCall(call);
          }
          default -> handleRefusal(call, status, nowNanos);
        }
      }
    } else if (outcome == Outcome.OK || call.isFinalRejection(response.getCallId())) {
      call.channel.calls.startLimits.recordAnswer(call, nowNanos);
      // A failure is not recorded, so it says nothing about an attempt that went unanswered.
      finishCall(
          call,
          outcome == Outcome.INTERNAL && call.mayBeApplied()
              ? UNKNOWN
              : new CallResult(outcome, response));
    }
  }

  /** The attempt in flight will get no response, and may have been executed. */
  private static void repeatLostCall(Call call) {
    call.lostAttemptCount++;
    call.abandonAttempt();
    call.channel.calls.requeueCall(call);
  }

  /** Sending {@code call} would only take the leader's time from calls that can still succeed. */
  private void refuseLateCall(Call call) {
    if (call.channel.calls.getBacklogCount() > 0 || context.getNanos() < call.deadlineNanos) {
      call.refusalOutcome = Outcome.OVERLOADED;
      context.refusedCallCount++;
      call.channel.recordRefusal(call);
    }
    expireCall(call);
  }

  /** Returns null for a refusal. */
  private static @Nullable Outcome getFinalOutcome(Response.Status status) {
    return switch (status) {
      case OK -> Outcome.OK;
      case INVALID_ARGUMENT -> Outcome.INVALID_ARGUMENT;
      case NOT_FOUND -> Outcome.NOT_FOUND;
      case ALREADY_EXISTS -> Outcome.ALREADY_EXISTS;
      case FAILED_PRECONDITION -> Outcome.FAILED_PRECONDITION;
      case INTERNAL -> Outcome.INTERNAL;
      // A status of a newer build does not show whether the command was applied.
      case UNRECOGNIZED -> Outcome.UNKNOWN;
      default -> null;
    };
  }

  private void handleRefusal(Call call, Response.Status status, long nowNanos) {
    if (status == Response.Status.DISK_FULL && !call.mayBeApplied()) {
      context.refusedCallCount++;
      boolean hasKey = call.getRequest().getRequestId().getClientSupplied();
      finishCall(call, hasKey ? RoutingFailures.DISK_FULL_WITH_KEY : DISK_FULL);
    } else if (status == Response.Status.REQUEST_EXPIRED && call.mayBeApplied()) {
      finishCall(call, UNKNOWN);
    } else {
      if (status == Response.Status.REQUEST_EXPIRED) {
        call.discardIssueTime();
      }
      call.refusalOutcome =
          status == Response.Status.OVERLOADED ? Outcome.OVERLOADED : Outcome.UNAVAILABLE;
      // After NOT_LEADER the link is suspended or has a new leader, which paces the next attempt.
      if (status != Response.Status.NOT_LEADER) {
        call.delayNextAttempt(nowNanos);
      }
      call.channel.calls.requeueCall(call);
    }
  }

  private void finishCall(Call call, CallResult result) {
    calls.remove(call.number);
    call.channel.calls.removeCall(call);
    if (!call.isResultWait()) {
      pending.removeCall(call);
    }
    long nowNanos = context.getNanos();
    long latencyNanos = nowNanos - call.submittedNanos;
    context.callObserver.onCallFinished(call.getCommand(), result.outcome(), latencyNanos);
    if (call.sample != null && !call.isResultWait()) {
      context.callObserver.onCallSampled(
          latencyNanos, call.sample.splitLatency(call.submittedNanos, nowNanos));
    }
    context.unavailableCallCount += result.outcome() == Outcome.UNAVAILABLE ? 1 : 0;
    context.unknownOutcomeCount += result.outcome() == Outcome.UNKNOWN ? 1 : 0;
    context.deferCallback(() -> call.callback.accept(result));
  }

  /** Returns whether the routing table has a newer leader than the channel had. */
  private boolean adoptLeader(PartitionChannel channel) {
    LeaderHint leader = routingTable.getLeader(channel.partitionId);
    if (leader == null || leader.getTerm() <= channel.link.getTerm()) {
      return false;
    }
    channel.abandonAttempts();
    channel.link.setLeader(leader);
    channel.calls.inheritCredit(context.getNanos());
    context.recordFailover();
    notifyLinkChange(channel);
    return true;
  }

  private void resumeLink(PartitionChannel channel) {
    boolean wasServing = channel.link.isServing();
    channel.link.resumeSending();
    if (!wasServing) {
      notifyLinkChange(channel);
    }
  }

  private void suspendLink(PartitionChannel channel) {
    if (channel.link.isServing()) {
      channel.link.suspendSending();
      notifyLinkChange(channel);
    }
  }

  private void notifyLinkChange(PartitionChannel channel) {
    linkListener.accept(channel);
    channel.requestFlush();
  }

  private void rerouteCalls() {
    context.gates.assignSlots(slot -> getChannelOfSlot(slot).gate);
    for (Call call : calls.values()) {
      if (routingTable.getPartitionId(call.getSlot()) != call.channel.partitionId) {
        if (call.isInFlight) {
          call.abandonAttempt();
        }
        call.channel.calls.removeCall(call);
        call.channel = getChannelOfSlot(call.getSlot());
        call.channel.calls.addCall(call);
      }
    }
  }

  private void checkTimeouts() {
    long nowNanos = context.getNanos();
    long resendNanos = MILLISECONDS.toNanos(context.settings.resendTimeoutMillis());
    for (Call call : List.copyOf(calls.values())) {
      if (nowNanos >= call.deadlineNanos) {
        expireCall(call);
      } else if (nowNanos - call.submittedNanos >= TICK_NANOS && call.isCancelled()) {
        // A client that sends a request and closes its connection at once is normally served.
        if (call.isInFlight) {
          call.channel.cancelAttempt(call);
        }
        expireCall(call);
      } else if (call.isInFlight
          && call.channel.link.isServing()
          && nowNanos - call.lastContactNanos
              >= resendNanos << Math.min(call.lostAttemptCount, MAX_RESEND_DOUBLINGS)) {
        // A repeat would add to the load of a leader that is only slow.
        call.lastContactNanos = nowNanos;
        call.channel.queryCall(call);
      }
    }
    context.gates.starvedSlots.setTime(nowNanos);
    boolean isAwaitingAnswer = false;
    for (PartitionChannel channel : channels.values()) {
      if (channel.link.isSilent()) {
        // Attempts stay in flight: if the leader is only slow, repeating them would double its
        // load.
        suspendLink(channel);
      }
      isAwaitingAnswer |= channel.link.isAwaitingAnswer();
      channel.calls.startLimits.removeIdleLimits(nowNanos);
      channel.gate.decayTransitCount();
      channel.updateGate(pending, nowNanos);
    }
    if (isAwaitingAnswer || !calls.isEmpty() || context.gates.hasCongestion()) {
      tickTimer.runWithin(TICK_NANOS);
    }
  }

  public void expireCalls() {
    largeCalls.refuseWaitingCalls();
    leaderlessLargeCalls.refuseWaitingCalls();
    List.copyOf(calls.values()).forEach(this::expireCall);
  }

  private void expireCall(Call call) {
    if (call.isInFlight) {
      call.abandonAttempt();
    }
    if (call.mayBeApplied()) {
      finishCall(call, RoutingFailures.createUnknownOutcome(call));
    } else if (call.refusalOutcome == Outcome.OVERLOADED) {
      finishCall(call, OVERLOADED);
    } else {
      finishCall(call, RoutingFailures.createUnavailable(call.awaitedInstanceKey));
    }
  }

  /** The channel of UNKNOWN_PARTITION never has a leader. It holds calls until metadata arrives. */
  private PartitionChannel getChannelOfSlot(int slot) {
    return getChannel(routingTable.getPartitionId(slot));
  }

  private PartitionChannel getChannel(int partitionId) {
    PartitionChannel channel = channels.get(partitionId);
    if (channel == null) {
      channel = new PartitionChannel(context, partitionId);
      channels.put(partitionId, channel);
      if (isDropped(partitionId)) {
        channel.link.setGroup(DroppedGroups.createRecord(partitionId));
      }
      if (partitionId != RoutingTable.UNKNOWN_PARTITION) {
        linkListener.accept(channel);
      }
    }
    return channel;
  }
}
