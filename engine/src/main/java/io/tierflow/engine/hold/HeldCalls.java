package io.tierflow.engine.hold;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Response;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds the number, size and lifetime of the held calls, and tells each gateway that its call is
 * held, so that it takes the delay neither for a loss nor for this leader's load.
 */
final class HeldCalls {
  private static final long MAX_CALL_BYTES = 64 << 20;

  /** Most holds end sooner, and then cost no message. */
  private static final long NOTICE_DELAY_MILLIS = 30;

  /**
   * A call that waits only for queues is load, and keeps its gateway's credit. Its command and the
   * answer each pass one queue, and may first wait in the outbox or cause a further round.
   */
  private static final int QUEUE_DELAYS_PER_HOLD = 4;

  private final EngineHost host;
  private final int maxCallCount;

  /** Both in the order of registration. */
  private final SequencedSet<Registration> unannounced = new LinkedHashSet<>();

  private final SequencedSet<Registration> announced = new LinkedHashSet<>();
  private final Map<GatewayCall, Integer> holdCountsByCall = new HashMap<>();
  private long byteCount;

  /** One hold of one call. */
  final class Registration {
    private final GatewayCall call;
    private final long instanceKey;
    private final int sizeBytes;
    private final Runnable onExpiry;
    private boolean isRunningSteps;
    private final long startMillis = host.getMonotonicMillis();

    private Registration(GatewayCall call, long instanceKey, int sizeBytes, Runnable onExpiry) {
      this.call = call;
      this.instanceKey = instanceKey;
      this.sizeBytes = sizeBytes;
      this.onExpiry = onExpiry;
    }

    void markRunningSteps() {
      isRunningSteps = true;
    }

    /** Returns false if the registration had ended already. */
    boolean endHold() {
      boolean wasHeld = unannounced.remove(this) || announced.remove(this);
      if (wasHeld) {
        byteCount -= sizeBytes;
        holdCountsByCall.computeIfPresent(call, (_, count) -> count == 1 ? null : count - 1);
      }
      return wasHeld;
    }

    /** Ends the hold with {@code response}, unless it has ended already. */
    void answerCall(Response response) {
      answerCall(response, GatewayCall.NO_EXPIRY);
    }

    void answerCall(Response response, long maxDelayMillis) {
      if (endHold()) {
        call.sendResponse(host, response, maxDelayMillis);
      }
    }
  }

  HeldCalls(EngineHost host, int maxCallCount) {
    this.host = host;
    this.maxCallCount = maxCallCount;
  }

  boolean containsCall(GatewayCall call) {
    return holdCountsByCall.containsKey(call);
  }

  boolean isFull() {
    return unannounced.size() + announced.size() >= maxCallCount || byteCount >= MAX_CALL_BYTES;
  }

  /**
   * Starts a hold of {@code call}.
   *
   * @param instanceKey the root instance that the call waits for, or 0. The gateway reports it if
   *     the call times out, so that a user can cancel an instance that does not settle.
   * @param onExpiry runs if the hold outlasts the longest deadline of a call
   */
  Registration registerCall(GatewayCall call, long instanceKey, int sizeBytes, Runnable onExpiry) {
    Registration registration = new Registration(call, instanceKey, sizeBytes, onExpiry);
    unannounced.add(registration);
    byteCount += sizeBytes;
    holdCountsByCall.merge(call, 1, Integer::sum);
    return registration;
  }

  void sendResponse(GatewayCall call, Response response) {
    call.sendResponse(host, response, GatewayCall.NO_EXPIRY);
  }

  static Response createStatus(Response.Status status) {
    return Response.newBuilder().setStatus(status).build();
  }

  void onTick(boolean hasSilentPartition) {
    long queueDelayMillis = hasSilentPartition ? 0 : host.getSlotCommandDelayMillis();
    long noticeDelayMillis =
        Math.min(
            NOTICE_DELAY_MILLIS + QUEUE_DELAYS_PER_HOLD * queueDelayMillis,
            Limits.MAX_RETRY_MILLIS);
    while (isFirstOlder(unannounced, noticeDelayMillis)) {
      Registration registration = unannounced.removeFirst();
      announced.add(registration);
      sendResponse(
          registration.call,
          Response.newBuilder()
              .setStatus(Response.Status.HELD)
              .setKey(registration.instanceKey)
              .setIsRunningSteps(registration.isRunningSteps)
              .build());
    }
    while (isFirstOlder(announced, Limits.MAX_RETRY_MILLIS)) {
      Registration registration = announced.getFirst();
      registration.answerCall(createStatus(Response.Status.INTERRUPTED));
      registration.onExpiry.run();
    }
  }

  private boolean isFirstOlder(SequencedSet<Registration> registrations, long ageMillis) {
    return !registrations.isEmpty()
        && host.getMonotonicMillis() - registrations.getFirst().startMillis >= ageMillis;
  }
}
