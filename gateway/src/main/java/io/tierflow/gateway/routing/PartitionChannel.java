package io.tierflow.gateway.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.routing.AdmissionGates.Admission;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.RequestBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All traffic to one partition, and its batching. */
public final class PartitionChannel {
  /** The calls that may wait for credit during an overload, as a fraction of the credit. */
  private static final double MAX_OVERLOAD_BACKLOG = 0.4;

  /** The same for a call to a starved slot. */
  private static final double MAX_STARVED_BACKLOG = 1;

  public final int partitionId;
  public final LeaderLink link;
  public final PartitionClock clock = new PartitionClock();
  final CallQueue calls;
  final AdmissionGates.Gate gate;

  /** Whether job demand is registered here, so that a lost leader must be looked for. */
  public boolean hasJobSession;

  private final CoreContext context;
  private final OverloadDetector overload;
  private final List<Long> queriedCallIds = new ArrayList<>();
  private final List<Long> cancelledCallIds = new ArrayList<>();
  private @Nullable JobDemand demand;
  private boolean isActive;

  PartitionChannel(CoreContext context, int partitionId) {
    this.context = context;
    this.partitionId = partitionId;
    link = new LeaderLink(context, partitionId, this::hasWork);
    calls = new CallQueue(context, this::requestFlush);
    gate = context.gates.new Gate(link::isUnreachable);
    overload = new OverloadDetector(context.settings.maxSlowdownMillis(), context.getNanos());
    activateChannel();
  }

  /** Includes this channel in the next flush, and in all that follow until it is idle. */
  void requestFlush() {
    activateChannel();
    context.requestFlush();
  }

  /**
   * Call after a flush. Returns true if later flushes can skip this channel until it asks again.
   */
  boolean deactivateIfIdle() {
    isActive =
        !(link.isServing() || link.isRetired())
            || link.isAwaitingAnswer()
            || calls.pending.callCount > 0
            || !calls.isEmpty()
            || gate.isCongested();
    return !isActive;
  }

  private void activateChannel() {
    if (!isActive) {
      isActive = true;
      context.activeChannels.add(this);
    }
  }

  /** Job demand alone does not probe a new partition, whose first leader the metadata will name. */
  private boolean hasWork() {
    return (hasJobSession && link.getTerm() > 0) || !calls.isEmpty();
  }

  /** Returns false if {@code call} must be refused, because it would wait too long. */
  boolean admitCall(Call call) {
    // Searches have their own concurrency limit, and say nothing about the partition's capacity.
    if (call.isSearch()) {
      return !overload.isOverloaded(call.submittedNanos) || !calls.isAtConcurrencyLimit(call);
    }
    overload.recordArrivals(1);
    // Completions are bounded by the jobs handed out, and refusing one wastes finished work.
    if (call.priority == Priority.COMPLETION) {
      return true;
    }
    gate.recordArrival();
    if (!calls.startLimits.admitCall(call, calls.getCredit())) {
      return false;
    }
    boolean hasTime = estimateWaitNanos() <= call.deadlineNanos - call.submittedNanos;
    if (!overload.isOverloaded(call.submittedNanos)) {
      return hasTime;
    }
    StarvedSlots starvedSlots = context.gates.starvedSlots;
    boolean isStarved =
        call.priority == Priority.NORMAL && gate.oldestRefusal.mayUseReserve(call.getSlot());
    int freeCount =
        isStarved
            ? countReservePositions()
            : countSharedPositions(call.priority, MAX_OVERLOAD_BACKLOG);
    if (isStarved && freeCount == 0) {
      gate.oldestRefusal.recordFullReserve(call.getSlot());
    }
    if (freeCount == 0 || calls.isAtConcurrencyLimit(call)) {
      overload.extendOverload(call.submittedNanos);
    } else if (hasTime || isStarved) {
      starvedSlots.recordAdmission(call.getSlot());
      return true;
    }
    return false;
  }

  void expectReturningClients() {
    overload.expectReturningClients(context.getNanos());
  }

  /** Call for each refusal, also before an overload has been detected. */
  void recordRefusal(Call call) {
    if (call.priority == Priority.NORMAL) {
      context.gates.starvedSlots.recordRefusal(call.getSlot());
    }
  }

  /** Publishes what {@link #admitCall} and the gateway's budget {@code pending} would decide. */
  void updateGate(CallBudget pending, long nowNanos) {
    boolean isOverloaded = overload.isOverloaded(nowNanos);
    int refusalCount = gate.takeRefusalCount();
    overload.recordArrivals(refusalCount);
    if (isOverloaded && refusalCount > 0) {
      overload.extendOverload(nowNanos);
    }
    if (isOverloaded) {
      // The router does not tick while it has no call.
      context.gates.starvedSlots.setTime(nowNanos);
    }
    gate.setAdmission(
        isOverloaded || (link.isServing() ? calls.getBacklogCount() > 0 : calls.hasQueuedCalls())
            ? new Admission(
                true,
                isOverloaded,
                countGatePermits(Priority.NORMAL, false, isOverloaded, pending),
                countGatePermits(Priority.CREATION, false, isOverloaded, pending),
                countGatePermits(Priority.NORMAL, true, isOverloaded, pending),
                isOverloaded ? calls.findLimitedSlot() : -1,
                NANOSECONDS.toMillis(estimateWaitNanos()))
            : Admission.OPEN);
  }

  /** The gate closes early, so that a call that has passed it is rarely refused. */
  private int countGatePermits(
      Priority priority, boolean isStarved, boolean isOverloaded, CallBudget pending) {
    if (!pending.hasCapacity(calls.pending, priority, context.settings)) {
      return 0;
    }
    if (!isOverloaded) {
      return context.settings.maxPendingCalls();
    }
    // With a smaller reserve here, the calls that pass no gate would take all of it.
    return isStarved
        ? countReservePositions()
        : countSharedPositions(priority, MAX_OVERLOAD_BACKLOG / 2);
  }

  private int countReservePositions() {
    return countFreePositions(Priority.NORMAL, MAX_STARVED_BACKLOG);
  }

  /**
   * While starved slots are refused, no other call may wait, and a creation needs an idle leader.
   */
  private int countSharedPositions(Priority priority, double backlogPerCredit) {
    if (!gate.oldestRefusal.isReserveExhausted()) {
      return countFreePositions(priority, backlogPerCredit);
    }
    return priority == Priority.CREATION && calls.getLoadCount() > 0
        ? 0
        : countFreePositions(priority, 0);
  }

  private int countFreePositions(Priority priority, double backlogPerCredit) {
    int maxCount = (int) Math.ceil(calls.getCredit() * (1 + backlogPerCredit * priority.share));
    return Math.max(0, maxCount - calls.getLoadCount());
  }

  private long estimateWaitNanos() {
    return link.isServing() ? overload.estimateWaitNanos(calls.getLoadCount()) : 0;
  }

  /** Asks the leader whether it still has the attempt in flight. */
  void queryCall(Call call) {
    queriedCallIds.add(call.getLatestCallId());
    context.requestFlush();
  }

  /** Tells the leader that nobody waits for the attempt in flight. */
  void cancelAttempt(Call call) {
    if (link.isServing()) {
      cancelledCallIds.add(call.getLatestCallId());
      context.requestFlush();
    }
  }

  /** Gives up the attempts in flight, and queues their calls again. */
  void abandonAttempts() {
    queriedCallIds.clear();
    calls.abandonAttempts();
  }

  /** Call after the responses of one batch, of which {@code finishedCount} ended their calls. */
  void finishBatch(int finishedCount, long nowNanos) {
    if (finishedCount > 0) {
      overload.recordAnswers(
          finishedCount, calls.getBacklogCount(), context.hasRecentFailover(nowNanos), nowNanos);
    }
    if (calls.isAwaitingResponse() && link.isServing()) {
      link.expectAnswer();
    }
    if (calls.hasQueuedCalls()) {
      context.requestFlush();
    }
  }

  /** The demand leaves with the next flush. */
  public void setDemand(JobDemand newDemand) {
    demand = newDemand;
    activateChannel();
  }

  /**
   * Sends what is due, and stamps first attempts with their slot's time, or {@code fallbackMillis}
   * if it is unknown.
   *
   * @param onTooLate ends a call that can no longer be served before its deadline
   */
  void flushRequests(long nowNanos, long fallbackMillis, Consumer<Call> onTooLate) {
    if (!link.isServing()) {
      link.probeReplicas();
      return;
    }
    boolean hasNotice = demand != null || !queriedCallIds.isEmpty() || !cancelledCallIds.isEmpty();
    if (!hasNotice && !calls.hasQueuedCalls()) {
      return;
    }
    RequestBatch.Builder batch = takeNotices();
    long batchBytes = 0;
    for (Call call :
        calls.takeDueCalls(nowNanos, overload.isDroppingBacklog(nowNanos), onTooLate)) {
      if (batchBytes > Limits.BATCH_BYTES) {
        link.sendToLeader(batch);
        batch = link.createBatch();
        batchBytes = 0;
      }
      if (!call.isResultWait()) {
        link.expectAnswer();
        context.resentCallCount += call.hasAttempts() ? 1 : 0;
      }
      long timeMillis =
          clock.hasSample() ? clock.getSlotMillis(call.getSlot(), nowNanos) : fallbackMillis;
      batch.addRequests(call.startAttempt(timeMillis));
      batch.addTimeoutsMillis(call.getTimeoutMillis(nowNanos));
      batchBytes += call.sizeBytes;
    }
    if (batch.getRequestsCount() > 0 || hasNotice) {
      link.sendToLeader(batch);
    }
  }

  /** Starts a batch with everything that is not a request. */
  private RequestBatch.Builder takeNotices() {
    RequestBatch.Builder batch =
        link.createBatch()
            .addAllQueriedCallIds(queriedCallIds)
            .addAllCancelledCallIds(cancelledCallIds);
    queriedCallIds.clear();
    cancelledCallIds.clear();
    if (demand != null) {
      batch.setJobDemand(demand);
      if (demand.getRequestSync()) {
        link.expectAnswer();
      }
      demand = null;
    }
    return batch;
  }
}
