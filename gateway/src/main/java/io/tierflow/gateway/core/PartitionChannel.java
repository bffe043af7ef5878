package io.tierflow.gateway.core;

import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.RequestBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All traffic to one partition, and its batching. */
final class PartitionChannel {
  final int partitionId;
  final LeaderLink link;
  final PartitionClock clock = new PartitionClock();
  final CallQueue calls;
  final OverloadDetector overload;

  /** Whether job demand is registered here, so that a lost leader must be looked for. */
  boolean hasJobSession;

  private final CoreContext context;
  private final List<Long> queriedCallIds = new ArrayList<>();
  private final List<Long> cancelledCallIds = new ArrayList<>();
  private @Nullable JobDemand demand;

  PartitionChannel(CoreContext context, int partitionId) {
    this.context = context;
    this.partitionId = partitionId;
    link = new LeaderLink(context, partitionId, this::hasWork);
    calls = new CallQueue(context);
    overload = new OverloadDetector(context.getNanos());
  }

  /** Job demand alone does not probe a new partition, whose first leader the metadata will name. */
  private boolean hasWork() {
    return (hasJobSession && link.getTerm() > 0) || !calls.isEmpty();
  }

  /** Returns false if {@code call} must be refused, because it would wait too long. */
  boolean admitCall(Call call) {
    if (call.priority != Priority.SEARCH) {
      overload.recordArrival();
    }
    // Completions are bounded by the jobs handed out, and refusing one wastes finished work.
    if (call.priority == Priority.COMPLETION) {
      return true;
    }
    if (overload.isOverloaded() && !calls.hasCreditFor(call)) {
      overload.recordRefusal();
      return false;
    }
    return !link.isServing()
        || overload.canServeWithin(calls.getLoadCount(), call.deadlineNanos - call.submittedNanos);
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
      // After a failover the backlog is expected, and the dead node's clients add to the demand.
      int backlogCount = context.hasRecentFailover(nowNanos) ? 0 : calls.getBacklogCount();
      overload.recordAnswers(finishedCount, backlogCount, nowNanos);
    }
    if (calls.isAwaitingResponse() && link.isServing()) {
      link.expectAnswer();
    }
    if (calls.hasQueuedCalls()) {
      context.requestFlush();
    }
  }

  /** The demand leaves with the next flush. */
  void setDemand(JobDemand newDemand) {
    demand = newDemand;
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
    for (Call call : calls.takeDueCalls(nowNanos, onTooLate)) {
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
