package io.tierflow.gateway.core;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.RequestBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls of one partition, queued or in flight, and their batching. */
final class PartitionChannel {
  /** The window paces the backlog of a failover, so that it does not overflow the new leader. */
  private static final int MAX_WINDOW_CALLS = 4096;

  private static final int MIN_WINDOW_CALLS = 64;
  private static final long WINDOW_BYTES = 8 << 20;

  /** Without a pause, many gateways keep an overloaded leader busy with refusing their calls. */
  private static final long OVERLOAD_PAUSE_NANOS = 100_000_000;

  /** The calls in flight for one slot, from all gateways together. */
  private static final int MAX_CLUSTER_CALLS_PER_SLOT = 2048;

  private static final int MIN_CALLS_PER_SLOT = 64;
  private static final int MAX_SEARCHES = 8;

  /** The key of the searches' concurrency limit. All other keys are slots. */
  private static final int SEARCH_LIMIT_KEY = -1;

  final int partitionId;
  final LeaderLink link;
  final PartitionClock clock = new PartitionClock();
  final AdaptiveLimit adaptiveLimit;

  /** Queued and in-flight calls, without result waits. */
  final CallBudget pending = new CallBudget();

  /** Whether job demand is registered here, so that a lost leader must be looked for. */
  boolean hasJobSession;

  private final CoreContext context;
  private final DeadlineTimer backoffTimer;
  private final NavigableSet<Call> queued =
      new TreeSet<>(Comparator.comparingLong((Call call) -> call.number));
  private final Set<Call> inFlight = new LinkedHashSet<>();

  /** In-flight calls that the leader can answer by itself, without searches. */
  private final CallBudget window = new CallBudget();

  private final Map<Integer, ConcurrencyLimit> concurrencyLimits = new HashMap<>();
  private final List<Long> queriedCallIds = new ArrayList<>();
  private final List<Long> cancelledCallIds = new ArrayList<>();

  private int heldCallCount;
  private long pausedUntilNanos;
  private int windowCalls = MAX_WINDOW_CALLS;
  private @Nullable JobDemand demand;

  PartitionChannel(CoreContext context, int partitionId) {
    this.context = context;
    this.partitionId = partitionId;
    link = new LeaderLink(context, partitionId, this::hasWork);
    adaptiveLimit = new AdaptiveLimit(context.settings.targetLatencyMillis());
    backoffTimer = new DeadlineTimer(context, context::requestFlush);
  }

  /** Job demand alone does not probe a new partition, whose first leader the metadata will name. */
  private boolean hasWork() {
    return (hasJobSession && link.getTerm() > 0) || !queued.isEmpty() || !inFlight.isEmpty();
  }

  void addCall(Call call) {
    call.channel = this;
    call.notBeforeNanos = 0;
    if (!call.isResultWait()) {
      pending.addCall(call);
    }
    queued.add(call);
    context.requestFlush();
  }

  void removeCall(Call call) {
    if (call.isInFlight) {
      endAttempt(call);
    } else if (queued.remove(call)) {
      // It may have been released from its limit, whose free capacity another call can now use.
      queueWaitingCall(call);
    } else {
      requireNonNull(concurrencyLimits.get(getLimitKey(call))).removeWaiting(call);
    }
    if (!call.isResultWait()) {
      pending.removeCall(call);
    }
  }

  /** Returns the calls that have never been sent, except those that overload control exempts. */
  List<Call> listRefusableCalls() {
    return Stream.concat(
            queued.stream(),
            concurrencyLimits.values().stream().flatMap(ConcurrencyLimit::streamWaiting))
        .filter(call ->
            !call.hasAttempts()
                && !call.isResultWait()
                && call.getPriority() != Priority.COMPLETION)
        .toList();
  }

  /** Queues an in-flight call again, at its position in submission order. */
  void requeueCall(Call call) {
    endAttempt(call);
    queued.add(call);
    context.requestFlush();
  }

  /** The attempt stays in flight, but waits for another slot and no longer loads this leader. */
  void holdCall(Call call) {
    call.wasHeld = true;
    heldCallCount += call.isInWindow ? 1 : 0;
    leaveWindow(call);
  }

  /** Returns the number of pending calls that wait for this partition itself. */
  int getLoadCallCount() {
    return pending.callCount - heldCallCount;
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
    pausedUntilNanos = 0;
    queriedCallIds.clear();
    for (Call call : List.copyOf(inFlight)) {
      call.abandonAttempt();
      requeueCall(call);
    }
  }

  private void endAttempt(Call call) {
    call.isInFlight = false;
    inFlight.remove(call);
    heldCallCount -= call.isInWindow || call.isResultWait() ? 0 : 1;
    leaveWindow(call);
  }

  /** Returns false if {@code call} must wait for its concurrency limit, which then has it. */
  private boolean tryEnterWindow(Call call) {
    int maxCount =
        call.isSearch()
            ? MAX_SEARCHES
            : Math.max(MIN_CALLS_PER_SLOT, MAX_CLUSTER_CALLS_PER_SLOT / context.gatewayCount);
    call.isInWindow =
        concurrencyLimits
            .computeIfAbsent(getLimitKey(call), _ -> new ConcurrencyLimit())
            .tryAcquire(call, maxCount);
    if (call.isInWindow) {
      link.expectAnswer();
      context.resentCallCount += call.hasAttempts() ? 1 : 0;
      if (!call.isSearch()) {
        window.addCall(call);
      }
    }
    return call.isInWindow;
  }

  private void leaveWindow(Call call) {
    if (call.isInWindow) {
      call.isInWindow = false;
      if (!call.isSearch()) {
        window.removeCall(call);
      }
      requireNonNull(concurrencyLimits.get(getLimitKey(call))).releaseCall();
      queueWaitingCall(call);
    }
  }

  /** Queues the first call that waits for the concurrency limit of {@code endedCall}. */
  private void queueWaitingCall(Call endedCall) {
    ConcurrencyLimit limit = concurrencyLimits.get(getLimitKey(endedCall));
    if (limit == null) {
      return;
    }
    Call next = limit.pollWaiting();
    if (next != null) {
      queued.add(next);
      context.requestFlush();
    }
    if (limit.isUnused()) {
      concurrencyLimits.remove(getLimitKey(endedCall));
    }
  }

  private static int getLimitKey(Call call) {
    return call.isSearch() ? SEARCH_LIMIT_KEY : call.getSlot();
  }

  /** Called after the answers of one batch, of which {@code isOverloaded} if any said so. */
  void adjustWindow(int answerCount, boolean isOverloaded) {
    windowCalls =
        Math.clamp(
            isOverloaded ? windowCalls / 2 : windowCalls + answerCount,
            MIN_WINDOW_CALLS,
            MAX_WINDOW_CALLS);
    if (isOverloaded) {
      pausedUntilNanos = context.getNanos() + OVERLOAD_PAUSE_NANOS;
    }
    if (window.callCount > 0 && link.isServing()) {
      link.expectAnswer();
    }
    if (!queued.isEmpty()) {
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
   */
  void flushRequests(long nowNanos, long fallbackMillis) {
    if (!link.isServing()) {
      link.probeReplicas();
      return;
    }
    if (queued.isEmpty()
        && demand == null
        && queriedCallIds.isEmpty()
        && cancelledCallIds.isEmpty()) {
      return;
    }
    RequestBatch.Builder batch =
        link.createBatch()
            .addAllQueriedCallIds(queriedCallIds)
            .addAllCancelledCallIds(cancelledCallIds);
    boolean isNeeded = demand != null || !queriedCallIds.isEmpty() || !cancelledCallIds.isEmpty();
    queriedCallIds.clear();
    cancelledCallIds.clear();
    if (demand != null) {
      batch.setJobDemand(demand);
      if (demand.getRequestSync()) {
        link.expectAnswer();
      }
      demand = null;
    }
    long batchBytes = 0;
    for (Call call : takeDueCalls(nowNanos)) {
      if (batchBytes > Limits.BATCH_BYTES) {
        link.sendToLeader(batch);
        batch = link.createBatch();
        batchBytes = 0;
      }
      batch.addRequests(
          call.startAttempt(
              clock.hasSample() ? clock.getSlotMillis(call.getSlot(), nowNanos) : fallbackMillis));
      batch.addTimeoutsMillis(call.getTimeoutMillis(nowNanos));
      batchBytes += call.sizeBytes;
    }
    if (batch.getRequestsCount() > 0 || isNeeded) {
      link.sendToLeader(batch);
    }
  }

  /** Moves calls into flight. A call in backoff holds back the later calls of its slot. */
  private List<Call> takeDueCalls(long nowNanos) {
    List<Call> due = new ArrayList<>();
    if (nowNanos < pausedUntilNanos) {
      backoffTimer.runWithin(pausedUntilNanos - nowNanos);
      return due;
    }
    BitSet delayedSlots = new BitSet(0);
    // Under overload, resends wait until the leader has worked off its backlog.
    long maxCallCount = Math.min(windowCalls, 2L * adaptiveLimit.getLimit());
    Iterator<Call> calls = queued.iterator();
    while (calls.hasNext() && window.callCount < maxCallCount && window.sizeBytes < WINDOW_BYTES) {
      Call call = calls.next();
      if (call.notBeforeNanos > nowNanos) {
        delayedSlots.set(call.getSlot());
        backoffTimer.runWithin(call.notBeforeNanos - nowNanos);
      } else if (!delayedSlots.get(call.getSlot()) && call.deadlineNanos > nowNanos) {
        calls.remove();
        if (call.isResultWait() || tryEnterWindow(call)) {
          call.isInFlight = true;
          call.lastContactNanos = nowNanos;
          inFlight.add(call);
          due.add(call);
        }
      }
    }
    return due;
  }
}
