package io.tierflow.gateway.core;

import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.RequestBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The calls of one partition, queued or in flight, and their batching. */
final class PartitionChannel {
  /** The window paces the backlog of a failover, so that it does not overflow the new leader. */
  private static final int MAX_WINDOW_CALLS = 4096;

  private static final int MIN_WINDOW_CALLS = 64;
  private static final long WINDOW_BYTES = 8 << 20;

  /** Without a pause, many gateways keep an overloaded leader busy with refusing their calls. */
  private static final long OVERLOAD_PAUSE_NANOS = 100_000_000;

  final int partitionId;
  final LeaderLink link;
  final PartitionClock clock = new PartitionClock();
  final AdaptiveLimit adaptiveLimit;

  /** Queued and in-flight calls, without result waits. */
  final CallBudget pending = new CallBudget();

  /** Whether job demand is registered here, so that a lost leader must be looked for. */
  boolean hasJobSession;

  /** When the newest attempt or probe that has been answered was sent. */
  long latestAnsweredSendNanos;

  private final CoreContext context;
  private final DeadlineTimer backoffTimer;
  private final NavigableSet<Call> queued =
      new TreeSet<>(Comparator.comparingLong((Call call) -> call.number));
  private final Set<Call> inFlight = new LinkedHashSet<>();

  /** In-flight calls, without result waits. */
  private final CallBudget window = new CallBudget();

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
    } else {
      queued.remove(call);
    }
    if (!call.isResultWait()) {
      pending.removeCall(call);
    }
  }

  /** Returns the calls that have never been sent, except those that overload control exempts. */
  List<Call> listRefusableCalls() {
    return queued.stream()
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

  void recordAnsweredSend(long sentNanos) {
    latestAnsweredSendNanos = Math.max(latestAnsweredSendNanos, sentNanos);
  }

  /** Gives up the attempts in flight, and queues their calls again. */
  void abandonAttempts() {
    pausedUntilNanos = 0;
    for (Call call : List.copyOf(inFlight)) {
      call.abandonAttempt();
      requeueCall(call);
    }
  }

  private void endAttempt(Call call) {
    call.isInFlight = false;
    inFlight.remove(call);
    if (!call.isResultWait()) {
      window.removeCall(call);
    }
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
    if (queued.isEmpty() && demand == null) {
      return;
    }
    RequestBatch.Builder batch = link.createBatch();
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
      batchBytes += call.sizeBytes;
    }
    if (batch.getRequestsCount() > 0 || batch.hasJobDemand()) {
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
        call.isInFlight = true;
        call.sentNanos = nowNanos;
        inFlight.add(call);
        if (!call.isResultWait()) {
          window.addCall(call);
          link.expectAnswer();
          context.resentCallCount += call.hasAttempts() ? 1 : 0;
        }
        due.add(call);
      }
    }
    return due;
  }
}
