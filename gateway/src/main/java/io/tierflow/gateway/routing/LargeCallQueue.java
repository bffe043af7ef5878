package io.tierflow.gateway.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.call.ResultCallback;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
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
  private final Consumer<Boolean> refusalListener;
  private final List<WaitingCall> waitingCalls = new ArrayList<>();
  private long waitingBytes;
  private long activeBytes;
  private long smallCallsEndNanos;

  /**
   * @param findFallbackQueue returns the queue that takes over a call to a slot, or null
   * @param isPreferredSlot whether the calls to a slot pass the other waiting calls
   * @param refusalListener learns whether this queue refuses further calls
   */
  LargeCallQueue(
      CoreContext context,
      Starter starter,
      IntFunction<@Nullable LargeCallQueue> findFallbackQueue,
      IntPredicate isPreferredSlot,
      Consumer<Boolean> refusalListener) {
    this.isPreferredSlot = isPreferredSlot;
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
    if (waitingBytes >= MAX_WAITING_BYTES) {
      refuseCall(callback);
      return;
    }
    waitingBytes += Requests.estimateHeapBytes(request);
    waitingCalls.add(
        new WaitingCall(
            request, context.getNanos() + MILLISECONDS.toNanos(timeoutMillis), callback));
    startCalls();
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
