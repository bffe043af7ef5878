package io.tierflow.gateway.routing;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.CreditGrants;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The calls of one partition. Each is queued for credit, waits for its concurrency limit, or is in
 * flight. Calls that end accepted work are sent first, and all others in submission order.
 */
final class CallQueue {
  private static final long MAX_WINDOW_BYTES = 8 << 20;

  private static final int MAX_SEARCHES = 8;

  /** See {@link OverloadDetector#isDroppingBacklog}. */
  private static final long MAX_OVERLOAD_WAIT_NANOS = 2_000_000_000L;

  /** The key of the searches' concurrency limit. All other keys are slots. */
  private static final int SEARCH_LIMIT_KEY = -1;

  /** All calls except result waits. */
  final CallBudget pending = new CallBudget();

  private final CoreContext context;
  private final Runnable onCallAdded;
  private final DeadlineTimer backoffTimer;
  private final NavigableSet<Call> queued = new TreeSet<>(Call.SEND_ORDER);
  private final Set<Call> inFlight = new LinkedHashSet<>();
  private final Map<Integer, ConcurrencyLimit> concurrencyLimits = new HashMap<>();

  final StartLimits startLimits;

  /** The calls in flight that use credit. Searches, result waits and held calls do not. */
  private final CallBudget window = new CallBudget();

  /** The calls that wait for their slot's concurrency limit. */
  private int slotBacklogCount;

  private int lastLimitedSlot;

  // The times in the window of two successive attempts, answered or not, and the end of the later.
  private long previousAttemptNanos;
  private long lastAttemptNanos;
  private long lastAttemptEndNanos;

  private int credit = CreditGrants.MIN_CREDIT;
  private long inheritedCreditEndNanos = Long.MIN_VALUE;

  /** {@code onCallAdded} must request a flush. */
  CallQueue(CoreContext context, Runnable onCallAdded) {
    this.onCallAdded = onCallAdded;
    this.context = context;
    startLimits = new StartLimits(context);
    backoffTimer = new DeadlineTimer(context, context::requestFlush);
  }

  boolean isEmpty() {
    return queued.isEmpty() && inFlight.isEmpty();
  }

  boolean hasQueuedCalls() {
    return !queued.isEmpty();
  }

  /** Returns whether the leader owes a response that depends on nothing else. */
  boolean isAwaitingResponse() {
    return window.callCount > 0;
  }

  void setCredit(int newCredit, long nowNanos) {
    credit = nowNanos < inheritedCreditEndNanos ? Math.max(credit, newCredit) : newCredit;
  }

  /**
   * A grant counts the leader's recent responses, of which a new leader has none. Until it has
   * served for that period, its grants only raise the credit.
   */
  void inheritCredit(long nowNanos) {
    inheritedCreditEndNanos = nowNanos + 2 * CreditGrants.TARGET_DELAY_NANOS;
  }

  /** Returns the number of calls that wait for credit or for their slot. */
  int getBacklogCount() {
    return Math.max(0, getLoadCount() - credit) + slotBacklogCount;
  }

  /** Returns the number of calls that the leader must answer before a new one. */
  int getLoadCount() {
    return queued.size() + window.callCount;
  }

  int getCredit() {
    return credit;
  }

  /**
   * Returns whether {@code call} would wait behind others of its slot, or behind other searches.
   */
  boolean isAtConcurrencyLimit(Call call) {
    ConcurrencyLimit limit = concurrencyLimits.get(getLimitKey(call));
    return limit != null && limit.hasWaiting();
  }

  /** Returns one slot whose calls wait for its concurrency limit, or -1. */
  int findLimitedSlot() {
    ConcurrencyLimit limit = slotBacklogCount == 0 ? null : concurrencyLimits.get(lastLimitedSlot);
    return limit != null && limit.hasWaiting() ? lastLimitedSlot : -1;
  }

  void addCall(Call call) {
    call.notBeforeNanos = 0;
    if (!call.isResultWait()) {
      pending.addCall(call);
    }
    queued.add(call);
    onCallAdded.run();
  }

  void removeCall(Call call) {
    if (call.isInFlight) {
      endAttempt(call);
    } else if (queued.remove(call)) {
      // It may have been released from its limit, whose free capacity another call can now use.
      queueWaitingCalls(call);
    } else {
      requireNonNull(concurrencyLimits.get(getLimitKey(call))).removeWaiting(call);
      slotBacklogCount -= call.isSearch() ? 0 : 1;
    }
    if (!call.isResultWait()) {
      pending.removeCall(call);
    }
  }

  /** Queues an in-flight call again, at its position in the send order. */
  void requeueCall(Call call) {
    endAttempt(call);
    queueCall(call);
  }

  private void queueCall(Call call) {
    queued.add(call);
    context.requestFlush();
  }

  /** The attempt stays in flight, but waits for another slot and no longer uses credit. */
  void holdCall(Call call) {
    leaveWindow(call);
  }

  /** Gives up the attempts in flight, and queues their calls again. */
  void abandonAttempts() {
    for (Call call : List.copyOf(inFlight)) {
      call.abandonAttempt();
      requeueCall(call);
    }
  }

  /**
   * Moves calls into flight, as far as the credit allows. A call in backoff holds back the later
   * calls of its slot.
   *
   * @param isDroppingBacklog see {@link OverloadDetector#isDroppingBacklog}
   * @param onTooLate must remove the calls that it receives, which could no longer be served
   */
  List<Call> takeDueCalls(long nowNanos, boolean isDroppingBacklog, Consumer<Call> onTooLate) {
    List<Call> due = new ArrayList<>();
    List<Call> late = new ArrayList<>(0);
    BitSet delayedSlots = new BitSet(0);
    boolean hasBacklog = getBacklogCount() > 0;
    Iterator<Call> calls = queued.iterator();
    while (calls.hasNext() && window.callCount < credit && window.sizeBytes < MAX_WINDOW_BYTES) {
      Call call = calls.next();
      if (call.deadlineNanos <= nowNanos
          || (hasBacklog && isObsolete(call, isDroppingBacklog, nowNanos))) {
        late.add(call);
      } else if (call.notBeforeNanos > nowNanos) {
        delayedSlots.set(call.getSlot());
        backoffTimer.runWithin(call.notBeforeNanos - nowNanos);
      } else if (!delayedSlots.get(call.getSlot())) {
        calls.remove();
        if (call.isResultWait() || tryEnterWindow(call)) {
          call.isInFlight = true;
          call.lastContactNanos = nowNanos;
          call.sentNanos = nowNanos;
          call.sample = null;
          inFlight.add(call);
          startLimits.recordAttempt(call);
          due.add(call);
        }
      }
    }
    late.forEach(onTooLate);
    return due;
  }

  private boolean isObsolete(Call call, boolean isDroppingBacklog, long nowNanos) {
    return call.isObsolete(
        nowNanos,
        isDroppingBacklog ? MAX_OVERLOAD_WAIT_NANOS : Long.MAX_VALUE,
        estimateAnswerNanos());
  }

  private void endAttempt(Call call) {
    call.isInFlight = false;
    inFlight.remove(call);
    startLimits.endAttempt(call);
    leaveWindow(call);
  }

  /** Returns false if {@code call} must wait for its concurrency limit, which then has it. */
  private boolean tryEnterWindow(Call call) {
    // A slot whose calls are slow leaves half of the credit to the others.
    int maxCount = call.isSearch() ? MAX_SEARCHES : credit / 2;
    call.isInWindow =
        concurrencyLimits
            .computeIfAbsent(getLimitKey(call), _ -> new ConcurrencyLimit())
            .tryAcquire(call, maxCount);
    if (call.isSearch()) {
      return call.isInWindow;
    }
    if (call.isInWindow) {
      window.addCall(call);
    } else {
      slotBacklogCount++;
      lastLimitedSlot = call.getSlot();
    }
    return call.isInWindow;
  }

  private void sampleAttempt(Call call) {
    if (call.sentNanos >= lastAttemptEndNanos) {
      lastAttemptEndNanos = context.getNanos();
      previousAttemptNanos = lastAttemptNanos;
      lastAttemptNanos = lastAttemptEndNanos - call.sentNanos;
    }
  }

  /**
   * Returns the time to allow for an answer. It doubles while attempts expire at the leader, whose
   * queue may also hold work that no credit bounds. One stall does not raise it.
   */
  private long estimateAnswerNanos() {
    return Math.max(
        3 * CreditGrants.TARGET_DELAY_NANOS, 2 * Math.min(previousAttemptNanos, lastAttemptNanos));
  }

  private void leaveWindow(Call call) {
    if (call.isInWindow) {
      call.isInWindow = false;
      if (!call.isSearch()) {
        window.removeCall(call);
        sampleAttempt(call);
      }
      requireNonNull(concurrencyLimits.get(getLimitKey(call))).releaseCall();
      queueWaitingCalls(call);
    }
  }

  /**
   * Queues the first two calls that wait for the concurrency limit of {@code endedCall}. The second
   * lets the concurrency grow with the credit.
   */
  private void queueWaitingCalls(Call endedCall) {
    ConcurrencyLimit limit = concurrencyLimits.get(getLimitKey(endedCall));
    if (limit == null) {
      return;
    }
    for (int count = 0; count < 2 && limit.hasWaiting(); count++) {
      Call next = limit.removeFirstWaiting();
      slotBacklogCount -= next.isSearch() ? 0 : 1;
      queueCall(next);
    }
    if (limit.isUnused()) {
      concurrencyLimits.remove(getLimitKey(endedCall));
    }
  }

  private static int getLimitKey(Call call) {
    return call.isSearch() ? SEARCH_LIMIT_KEY : call.getSlot();
  }
}
