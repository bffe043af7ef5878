package io.tierflow.gateway.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.call.ResultCallback;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Starts the large calls of a gateway a few at a time. Each occupies the event loops, connections
 * and logs that all partitions share for milliseconds, and credit counts only calls.
 */
final class LargeCallQueue {
  static final int MIN_CALL_BYTES = 64 << 10;

  private static final long MAX_ACTIVE_BYTES = Limits.MAX_PAYLOAD_BYTES;
  static final long MAX_WAITING_BYTES = 48 << 20;

  /**
   * Includes the pause. A call that waits for a leader must not hold back other partitions' calls.
   */
  private static final long MAX_ACTIVE_NANOS = MILLISECONDS.toNanos(500);

  /** Beside small calls, a large one is followed by a pause of this multiple of its duration. */
  private static final int PAUSE_FACTOR = 4;

  private static final long SMALL_CALL_MEMORY_NANOS = MILLISECONDS.toNanos(1_000);

  /** Submits a call whose turn has come. */
  interface Starter {
    void startCall(Request request, long timeoutMillis, ResultCallback callback);
  }

  private record WaitingCall(Request request, long deadlineNanos, ResultCallback callback) {}

  private final CoreContext context;
  private final Starter starter;
  private final IntFunction<@Nullable LargeCallQueue> findFallbackQueue;
  private final IntPredicate isPreferredSlot;
  private final IntUnaryOperator getShareId;
  private final Consumer<Boolean> refusalListener;
  private final List<WaitingCall> waitingCalls = new ArrayList<>();
  private long waitingBytes;
  private long activeBytes;
  private long smallCallsEndNanos;

  /**
   * @param findFallbackQueue returns the queue that takes over a call to a slot, or null
   * @param isPreferredSlot whether the calls to a slot pass the other waiting calls
   * @param getShareId groups the slots whose calls get an equal share of a full queue
   * @param refusalListener learns whether this queue refuses further calls
   */
  LargeCallQueue(
      CoreContext context,
      Starter starter,
      IntFunction<@Nullable LargeCallQueue> findFallbackQueue,
      IntPredicate isPreferredSlot,
      IntUnaryOperator getShareId,
      Consumer<Boolean> refusalListener) {
    this.isPreferredSlot = isPreferredSlot;
    this.getShareId = getShareId;
    this.findFallbackQueue = findFallbackQueue;
    this.refusalListener = refusalListener;
    this.context = context;
    this.starter = starter;
  }

  int getWaitingCount() {
    return waitingCalls.size();
  }

  void recordSmallCall(long nowNanos) {
    smallCallsEndNanos = nowNanos + SMALL_CALL_MEMORY_NANOS;
  }

  void submitCall(Request request, long timeoutMillis, ResultCallback callback) {
    if (waitingBytes >= MAX_WAITING_BYTES && !tryEvictCalls(request)) {
      refuseCall(callback);
      return;
    }
    waitingBytes += Requests.estimateHeapBytes(request);
    waitingCalls.add(
        new WaitingCall(
            request, context.getNanos() + MILLISECONDS.toNanos(timeoutMillis), callback));
    startCalls();
  }

  /**
   * Refuses the newest calls of the largest share, while that share would still be as large as that
   * of {@code request}. Returns whether the queue then has room.
   */
  private boolean tryEvictCalls(Request request) {
    Map<Integer, Long> bytesByShareId = new HashMap<>();
    for (WaitingCall call : waitingCalls) {
      bytesByShareId.merge(
          getShareId.applyAsInt(call.request.getSlot()),
          (long) Requests.estimateHeapBytes(call.request),
          Long::sum);
    }
    int largestId =
        Collections.max(bytesByShareId.entrySet(), Map.Entry.comparingByValue()).getKey();
    long surplusBytes =
        bytesByShareId.getOrDefault(largestId, 0L)
            - bytesByShareId.getOrDefault(getShareId.applyAsInt(request.getSlot()), 0L)
            - Requests.estimateHeapBytes(request);
    for (int index = waitingCalls.size() - 1;
        index >= 0 && waitingBytes >= MAX_WAITING_BYTES;
        index--) {
      WaitingCall call = waitingCalls.get(index);
      int sizeBytes = Requests.estimateHeapBytes(call.request);
      if (sizeBytes <= surplusBytes && getShareId.applyAsInt(call.request.getSlot()) == largestId) {
        waitingCalls.remove(index);
        waitingBytes -= sizeBytes;
        surplusBytes -= sizeBytes;
        refuseCall(call.callback);
      }
    }
    return waitingBytes < MAX_WAITING_BYTES;
  }

  void refuseWaitingCalls() {
    waitingCalls.forEach(call -> refuseCall(call.callback));
    waitingCalls.clear();
    waitingBytes = 0;
  }

  private void startCalls() {
    while (!waitingCalls.isEmpty()) {
      int index = findNextCallIndex();
      WaitingCall call = waitingCalls.get(index);
      if (activeBytes > 0
          && activeBytes + Requests.estimateHeapBytes(call.request) > MAX_ACTIVE_BYTES) {
        break;
      }
      waitingCalls.remove(index);
      waitingBytes -= Requests.estimateHeapBytes(call.request);
      long timeoutMillis = NANOSECONDS.toMillis(call.deadlineNanos - context.getNanos());
      LargeCallQueue fallback = findFallbackQueue.apply(call.request.getSlot());
      if (timeoutMillis <= 0 || call.callback.isCancelled()) {
        refuseCall(call.callback);
      } else if (fallback != null) {
        fallback.submitCall(call.request, timeoutMillis, call.callback);
      } else {
        ActiveCall active = new ActiveCall(Requests.estimateHeapBytes(call.request));
        ResultCallback callback = call.callback;
        starter.startCall(
            call.request,
            timeoutMillis,
            callback.deriveCallback(result -> {
              active.finishCall();
              callback.accept(result);
            }));
      }
    }
    refusalListener.accept(waitingBytes >= MAX_WAITING_BYTES);
  }

  private int findNextCallIndex() {
    for (int index = 0; index < waitingCalls.size(); index++) {
      if (isPreferredSlot.test(waitingCalls.get(index).request.getSlot())) {
        return index;
      }
    }
    return 0;
  }

  private void refuseCall(ResultCallback callback) {
    context.gates.countRefusal();
    context.deferCallback(() -> callback.accept(RoutingFailures.TOO_MANY_LARGE_CALLS));
  }

  private final class ActiveCall {
    private final long startNanos = context.getNanos();
    private final EventLoop.Timer timer;
    private int sizeBytes;

    ActiveCall(int sizeBytes) {
      this.sizeBytes = sizeBytes;
      activeBytes += sizeBytes;
      timer = context.scheduleTask(MAX_ACTIVE_NANOS, this::releaseBytes);
    }

    void finishCall() {
      long nowNanos = context.getNanos();
      if (nowNanos < smallCallsEndNanos) {
        context.scheduleTask(PAUSE_FACTOR * (nowNanos - startNanos), this::releaseBytes);
      } else {
        releaseBytes();
      }
    }

    private void releaseBytes() {
      timer.cancel();
      activeBytes -= sizeBytes;
      sizeBytes = 0;
      startCalls();
    }
  }
}
