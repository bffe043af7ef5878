package io.tierflow.gateway.routing;

import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.RequestOrBuilder;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits one partition's calls that start instances with long first steps. Such a call is held and
 * returns its credit, although the leader still has its work to do. Each process or message name
 * with such calls therefore has a credit of its own, and its excess waits here, where it delays no
 * other call. See journal/held-calls-and-credit.md.
 */
final class StartLimits {
  /** What a request names to start an instance. */
  private record Trigger(boolean isMessage, long definitionKey, String name) {}

  /** The state of one trigger. It exists while one of its calls is held or waits. */
  static final class Limit {
    private final Trigger trigger;

    /** The calls in flight that use this limit, oldest first. */
    private final SequencedSet<Call> counted = new LinkedHashSet<>();

    private final NavigableSet<Call> waiting = new TreeSet<>(Call.SEND_ORDER);
    private int heldCount;

    /** The partition's own detector would refuse the calls of other triggers too. */
    private final OverloadDetector overload;

    /**
     * Twice the duration of the last held call that was answered. An older call waits for more than
     * its turn, as in an endless loop, and must not keep the others out.
     */
    private long maxAgeNanos;

    private Limit(Trigger trigger, OverloadDetector overload) {
      this.overload = overload;
      this.trigger = trigger;
    }

    private int countCalls(long nowNanos) {
      while (!counted.isEmpty() && nowNanos - counted.getFirst().sentNanos >= maxAgeNanos) {
        counted.removeFirst();
      }
      return counted.size();
    }
  }

  private final Map<Trigger, Limit> limits = new LinkedHashMap<>();
  private final CoreContext context;
  private final Consumer<Call> onReleased;
  private int waitingCount;

  /** {@code onReleased} must queue a call that has waited here. */
  StartLimits(CoreContext context, Consumer<Call> onReleased) {
    this.context = context;
    this.onReleased = onReleased;
  }

  int getWaitingCount() {
    return waitingCount;
  }

  /** Counts an arrival. Returns false if {@code call} would wait in an overload of its trigger. */
  boolean admitCall(Call call) {
    Limit limit = findLimit(call);
    if (limit == null) {
      return true;
    }
    limit.overload.recordArrivals(1);
    if (limit.waiting.isEmpty() || !limit.overload.isOverloaded(call.submittedNanos)) {
      return true;
    }
    limit.overload.extendOverload(call.submittedNanos);
    return false;
  }

  /** {@link OverloadDetector#isDroppingBacklog} for the trigger of {@code call}. */
  boolean isDroppingBacklog(Call call, long nowNanos) {
    Limit limit = findLimit(call);
    return limit != null && limit.overload.isDroppingBacklog(nowNanos);
  }

  /** Returns false, and keeps {@code call}, if its trigger has {@code maxCount} calls in flight. */
  boolean tryPassCall(Call call, int maxCount, long nowNanos) {
    Limit limit = findLimit(call);
    if (limit == null || limit.countCalls(nowNanos) < maxCount) {
      return true;
    }
    call.startLimit = limit;
    limit.waiting.add(call);
    waitingCount++;
    return false;
  }

  void recordAttempt(Call call) {
    call.startLimit = findLimit(call);
    if (call.startLimit != null) {
      call.startLimit.counted.add(call);
    }
  }

  /** The leader holds the attempt of {@code call} while it runs the first steps of an instance. */
  void recordHold(Call call) {
    Trigger trigger = findTrigger(call.getRequest());
    if (trigger != null && !call.isRunningSteps) {
      call.isRunningSteps = true;
      call.startLimit = limits.computeIfAbsent(trigger, this::createLimit);
      call.startLimit.heldCount++;
    }
  }

  private Limit createLimit(Trigger trigger) {
    return new Limit(
        trigger, new OverloadDetector(context.settings.maxSlowdownMillis(), context.getNanos()));
  }

  /** Call before {@link #endAttempt}. */
  void recordAnswer(Call call, long nowNanos) {
    Limit limit = call.startLimit;
    if (limit != null) {
      limit.maxAgeNanos = call.isRunningSteps ? 2 * (nowNanos - call.sentNanos) : limit.maxAgeNanos;
      limit.overload.recordAnswers(
          1, limit.waiting.size(), context.hasRecentFailover(nowNanos), nowNanos);
    }
  }

  /** Releases two waiting calls. The second lets the concurrency grow with the credit. */
  void endAttempt(Call call) {
    Limit limit = call.startLimit;
    if (limit != null) {
      call.startLimit = null;
      limit.counted.remove(call);
      limit.heldCount -= call.isRunningSteps ? 1 : 0;
      call.isRunningSteps = false;
      releaseCalls(limit, 2);
    }
  }

  /** Returns whether {@code call}, which is not in flight, was waiting here. */
  boolean removeWaitingCall(Call call) {
    Limit limit = call.startLimit;
    if (limit == null) {
      return false;
    }
    call.startLimit = null;
    limit.waiting.remove(call);
    waitingCount--;
    releaseCalls(limit, 0);
    return true;
  }

  /** Call periodically, because a call also stops counting by its age. */
  void releaseCalls(int maxCount, long nowNanos) {
    if (waitingCount > 0) {
      for (Limit limit : List.copyOf(limits.values())) {
        releaseCalls(limit, maxCount - limit.countCalls(nowNanos));
      }
    }
  }

  private void releaseCalls(Limit limit, int maxCount) {
    for (int count = 0; count < maxCount && !limit.waiting.isEmpty(); count++) {
      Call call = limit.waiting.removeFirst();
      call.startLimit = null;
      waitingCount--;
      onReleased.accept(call);
    }
    if (limit.heldCount == 0 && limit.waiting.isEmpty()) {
      limits.remove(limit.trigger, limit);
    }
  }

  private @Nullable Limit findLimit(Call call) {
    return limits.isEmpty() ? null : limits.get(findTrigger(call.getRequest()));
  }

  private static @Nullable Trigger findTrigger(RequestOrBuilder request) {
    if (request.hasCreateInstance()) {
      CreateInstance creation = request.getCreateInstance();
      return new Trigger(false, creation.getDefinitionKey(), creation.getProcessId());
    }
    return request.hasPublishMessage()
        ? new Trigger(true, 0, request.getPublishMessage().getName())
        : null;
  }
}
