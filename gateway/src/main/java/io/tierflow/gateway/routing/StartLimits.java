package io.tierflow.gateway.routing;

import io.tierflow.protocol.CreditGrants;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.RequestOrBuilder;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits one partition's calls that start instances with long first steps. Such a call is held and
 * returns its credit, although the leader still has its work to do. Each process or message name
 * with such calls therefore has an overload detector of its own, and during its overload half of
 * the credit. No call waits here, because only the leader can tell a cheap one from a costly one.
 * See journal/held-calls-and-credit.md.
 */
final class StartLimits {
  /** What a request names to start an instance. */
  private record Trigger(boolean isMessage, long definitionKey, String name) {}

  /** The state of one trigger. It exists while one of its calls is held, or it is overloaded. */
  static final class Limit {
    /** The calls in flight that use this limit, oldest first. */
    private final SequencedSet<Call> counted = new LinkedHashSet<>();

    private int heldCount;

    /** The partition's own detector would refuse the calls of other triggers too. */
    private final OverloadDetector overload;

    /**
     * Twice the duration of the last held call that was answered. An older call waits for more than
     * its turn, as in an endless loop, and must not keep the others out.
     */
    private long maxAgeNanos;

    private Limit(OverloadDetector overload) {
      this.overload = overload;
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

  StartLimits(CoreContext context) {
    this.context = context;
  }

  /** Counts an arrival. Returns false if its trigger is overloaded and has half of the credit. */
  boolean admitCall(Call call, int credit) {
    Limit limit = findLimit(call);
    if (limit == null) {
      return true;
    }
    long nowNanos = call.submittedNanos;
    // Calls that share the leader's time are all answered late.
    recordAnswers(limit, 0, nowNanos);
    limit.overload.recordArrivals(1);
    if (!limit.overload.isOverloaded(nowNanos) || limit.countCalls(nowNanos) < credit / 2) {
      return true;
    }
    limit.overload.extendOverload(nowNanos);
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
      call.startLimit = limits.computeIfAbsent(trigger, _ -> createLimit());
      call.startLimit.heldCount++;
    }
  }

  private Limit createLimit() {
    return new Limit(
        new OverloadDetector(context.settings.maxSlowdownMillis(), context.getNanos()));
  }

  /** Call before {@link #endAttempt}. */
  void recordAnswer(Call call, long nowNanos) {
    Limit limit = call.startLimit;
    if (limit != null) {
      limit.maxAgeNanos = call.isRunningSteps ? 2 * (nowNanos - call.sentNanos) : limit.maxAgeNanos;
      recordAnswers(limit, 1, nowNanos);
    }
  }

  private void recordAnswers(Limit limit, int count, long nowNanos) {
    limit.overload.recordAnswers(
        count,
        Math.max(0, limit.heldCount - CreditGrants.MIN_CREDIT),
        context.hasRecentFailover(nowNanos),
        nowNanos);
  }

  void endAttempt(Call call) {
    Limit limit = call.startLimit;
    if (limit != null) {
      call.startLimit = null;
      limit.counted.remove(call);
      limit.heldCount -= call.isRunningSteps ? 1 : 0;
      call.isRunningSteps = false;
    }
  }

  /** Call periodically. */
  void removeIdleLimits(long nowNanos) {
    limits
        .values()
        .removeIf(limit -> limit.heldCount == 0 && !limit.overload.isOverloaded(nowNanos));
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
