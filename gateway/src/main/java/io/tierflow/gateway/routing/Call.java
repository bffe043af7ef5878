package io.tierflow.gateway.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.call.ResultCallback;
import io.tierflow.protocol.CallIds;
import io.tierflow.protocol.PublicationAnswers;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestOrBuilder;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** One client call across its attempts. */
final class Call {
  static final Comparator<Call> SEND_ORDER =
      Comparator.comparingLong(call ->
          call.priority == Priority.COMPLETION ? Long.MIN_VALUE + call.number : call.number);

  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(2);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(25);

  /** Grows in submission order, from 1. */
  final long number;

  final Priority priority;
  final int sizeBytes;
  final long submittedNanos;
  final long deadlineNanos;
  final ResultCallback callback;
  PartitionChannel channel;
  boolean isInFlight;

  /** The attempt in flight counts toward its channel's window and its concurrency limit. */
  boolean isInWindow;

  /** When the attempt in flight was sent, or the leader was last asked about it. */
  long lastContactNanos;

  long sentNanos;
  long notBeforeNanos;

  /** The limit that the attempt in flight uses. */
  StartLimits.@Nullable Limit startLimit;

  /** The leader holds the attempt in flight while it runs the first steps of a new instance. */
  boolean isRunningSteps;

  /** Set if the leader has reported the timing of the latest attempt. */
  @Nullable CallSample sample;

  /** The attempts that the leader has reported as unknown. */
  int lostAttemptCount;

  /** Reported if the deadline passes and no attempt went unanswered. */
  Outcome refusalOutcome = Outcome.UNAVAILABLE;

  /** The instance for which a leader last held an attempt, or 0. */
  long awaitedInstanceKey;

  private final Request.Builder request;
  private long attempt;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  /** The first attempt that went unanswered, or 0. Every later attempt has is_retry set. */
  private long firstAbandonedAttempt;

  Call(
      long number,
      Request.Builder request,
      int sizeBytes,
      long submittedNanos,
      long deadlineNanos,
      ResultCallback callback,
      PartitionChannel channel) {
    this.number = number;
    this.request = request;
    this.priority = Priority.getPriority(request);
    this.sizeBytes = sizeBytes;
    this.submittedNanos = submittedNanos;
    this.deadlineNanos = deadlineNanos;
    this.callback = callback;
    this.channel = channel;
  }

  Request.CommandCase getCommand() {
    return request.getCommandCase();
  }

  RequestOrBuilder getRequest() {
    return request;
  }

  int getSlot() {
    return request.getSlot();
  }

  /** Returns whether the answer comes only when an instance ends, however late that is. */
  boolean isResultWait() {
    return request.hasAwaitResult();
  }

  boolean isSearch() {
    return priority == Priority.SEARCH;
  }

  /**
   * Returns the time after which the leader may drop an attempt, or 0 for a command that ends
   * accepted work. Dropping a completion would make a worker repeat the job.
   */
  int getTimeoutMillis(long nowNanos) {
    return priority == Priority.COMPLETION
        ? 0
        : (int) NANOSECONDS.toMillis(deadlineNanos - nowNanos) + 1;
  }

  /** A command that ends accepted work runs even if its client has gone. */
  boolean isCancelled() {
    return priority != Priority.COMPLETION && callback.isCancelled();
  }

  /**
   * Returns whether a backlog should skip this call: its client has gone, it has used most of its
   * time and has less than {@code answerNanos} left, or it has never been sent and has waited for
   * longer than {@code maxWaitNanos}.
   */
  boolean isObsolete(long nowNanos, long maxWaitNanos, long answerNanos) {
    long waitNanos = nowNanos - submittedNanos;
    return priority != Priority.COMPLETION
        && (deadlineNanos - nowNanos < Math.min(waitNanos, answerNanos)
            || (waitNanos > maxWaitNanos && !hasAttempts() && !isResultWait())
            || (waitNanos >= RequestRouter.TICK_NANOS && callback.isCancelled()));
  }

  boolean hasAttempts() {
    return attempt > 0;
  }

  Request startAttempt(long partitionTimeMillis) {
    attempt = isResultWait() ? 1 : attempt + 1;
    // The issue time is part of the record's key. It stays the same after a refusal too, so that a
    // duplicate of the refused attempt cannot apply the command a second time.
    if (request.getIssuedAtMillis() == 0) {
      request.setIssuedAtMillis(partitionTimeMillis);
    }
    request.setIsRetry(mayBeApplied());
    return request.setCallId(getLatestCallId()).build();
  }

  /** The partition refuses this issue time permanently, so the next attempt takes a new one. */
  void discardIssueTime() {
    request.clearIssuedAtMillis();
  }

  /** Records that the attempt in flight will not be waited for, although it may still execute. */
  void abandonAttempt() {
    if (firstAbandonedAttempt == 0) {
      firstAbandonedAttempt = attempt;
    }
  }

  /** Returns whether an abandoned attempt may have changed state. */
  boolean mayBeApplied() {
    return firstAbandonedAttempt != 0 && request.hasRequestId();
  }

  /**
   * Returns whether a success would acknowledge a message whose TTL began too long ago.
   *
   * @param maxAgeMillis bounds the time since the leader sent the response
   */
  boolean isLateAnswer(long callId, long maxAgeMillis, long nowNanos) {
    if (!PublicationAnswers.hasTimeToLive(request)) {
      return false;
    }
    long startNanos = getStartNanos(callId);
    return Math.min(maxAgeMillis, NANOSECONDS.toMillis(nowNanos - startNanos))
        > PublicationAnswers.getMaxDelayMillis(
            request, NANOSECONDS.toMillis(startNanos - submittedNanos));
  }

  /** Returns a time that is not after the attempt {@code callId} was sent. */
  long getStartNanos(long callId) {
    return callId == getLatestCallId() ? sentNanos : submittedNanos;
  }

  boolean isSafeToRepeat() {
    return Requests.isSafeToRepeat(request, NANOSECONDS.toMillis(deadlineNanos - submittedNanos));
  }

  long getLatestCallId() {
    return CallIds.createCallId(number, attempt);
  }

  /**
   * Returns whether no other attempt can succeed after this rejection. Only the rejection of a
   * retry is recorded, so that of the first abandoned attempt does not bind the attempts sent after
   * it.
   */
  boolean isFinalRejection(long callId) {
    return callId == getLatestCallId()
        || !request.hasRequestId()
        || callId > CallIds.createCallId(number, firstAbandonedAttempt);
  }

  void delayNextAttempt(long nowNanos) {
    notBeforeNanos = nowNanos + backoffNanos;
    backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
  }
}
