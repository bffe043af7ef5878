package io.tierflow.gateway.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestId;
import io.tierflow.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Publishes the messages of each correlation key in order, with a window of them in flight. Each
 * names the one before it, and the partition rejects it unless that one is published. A message
 * that a refusal, a leader change or a slot move has reordered is therefore sent again, with all
 * that follow it. Confined to the core's loop.
 */
final class OrderedPublisher {
  private static final long OVERLOAD_BACKOFF_NANOS = MILLISECONDS.toNanos(20);
  private static final int MAX_WINDOW_SIZE = 256;

  /** Bounds the bytes that a key has in flight. A larger message is sent alone. */
  private static final int MAX_PIPELINED_BYTES = 16_384;

  private final EventLoop loop;
  private final long requestIdPrefix;
  private final Runnable failureListener;

  /** Has an entry for each non-empty key with an unanswered message. */
  private final Map<String, KeyQueue> queuesByKey = new HashMap<>();

  private long requestCount;
  private boolean isStopped;

  private static final class Message {
    final Request request;
    final Consumer<Optional<CallResult>> callback;
    RequestId requestId = RequestId.getDefaultInstance();
    long deadlineNanos;

    Message(Request request, Consumer<Optional<CallResult>> callback) {
      this.request = request;
      this.callback = callback;
    }

    boolean isLarge() {
      return request.getPublishMessage().getVariables().size() > MAX_PIPELINED_BYTES;
    }
  }

  /**
   * @param requestIdPrefix random, so that no other publisher or gateway has it
   * @param failureListener runs when a message is left without a final answer
   */
  OrderedPublisher(EventLoop loop, long requestIdPrefix, Runnable failureListener) {
    this.loop = loop;
    this.requestIdPrefix = requestIdPrefix;
    this.failureListener = failureListener;
  }

  /** The result is empty if the message was not published, because publishing had stopped. */
  void publishMessage(GatewayCore core, Request request, Consumer<Optional<CallResult>> callback) {
    String key = request.getPublishMessage().getCorrelationKey();
    KeyQueue queue = queuesByKey.get(key);
    if (queue == null) {
      queue = new KeyQueue(core, key);
      if (!key.isEmpty()) {
        queuesByKey.put(key, queue);
      }
    }
    queue.waiting.add(new Message(request, callback));
    queue.sendMessages();
  }

  void stopPublishing() {
    isStopped = true;
    List.copyOf(queuesByKey.values()).forEach(KeyQueue::sendMessages);
  }

  private final class KeyQueue {
    final GatewayCore core;
    final String key;
    final Deque<Message> waiting = new ArrayDeque<>(1);

    /** In order: the messages in flight, and those that were refused and must be sent again. */
    final Deque<Message> sent = new ArrayDeque<>(1);

    int refusedCount;
    int windowSize = 1;
    boolean isOverloaded;

    KeyQueue(GatewayCore core, String key) {
      this.core = core;
      this.key = key;
    }

    void sendMessages() {
      while (isStopped && !waiting.isEmpty()) {
        waiting.remove().callback.accept(Optional.empty());
      }
      while (!waiting.isEmpty() && refusedCount == 0 && hasCapacity(waiting.getFirst())) {
        sendMessage(waiting.remove());
      }
      if (sent.isEmpty()) {
        queuesByKey.remove(key, this);
      }
    }

    private boolean hasCapacity(Message next) {
      return sent.isEmpty()
          || (sent.size() < windowSize && !next.isLarge() && !sent.getLast().isLarge());
    }

    private void sendMessage(Message message) {
      long nowNanos = loop.getMonotonicNanos();
      if (message.requestId.getLow() == 0) {
        message.deadlineNanos = nowNanos + MILLISECONDS.toNanos(Limits.MAX_RETRY_MILLIS);
      }
      // A rejection can be recorded under the request id, so each repeat needs a new one.
      message.requestId =
          RequestId.newBuilder().setHigh(requestIdPrefix).setLow(++requestCount).build();
      Request.Builder request = message.request.toBuilder().setRequestId(message.requestId);
      if (!sent.isEmpty()) {
        request
            .getPublishMessageBuilder()
            .getPredecessorBuilder()
            .setRequestId(sent.getLast().requestId)
            .setName(sent.getLast().request.getPublishMessage().getName());
      }
      sent.add(message);
      long timeoutMillis = NANOSECONDS.toMillis(message.deadlineNanos - nowNanos);
      core.submitRequest(
          request.build(), timeoutMillis, null, result -> handleResult(message, result));
    }

    private void handleResult(Message message, CallResult result) {
      Outcome outcome = result.outcome();
      // Overload slows the stream down instead of ending it.
      if (outcome == Outcome.FAILED_PRECONDITION
          || (outcome == Outcome.OVERLOADED
              && !isStopped
              && loop.getMonotonicNanos() < message.deadlineNanos)) {
        refusedCount++;
        isOverloaded |= outcome == Outcome.OVERLOADED;
      } else {
        finishMessage(message, result);
      }
      if (refusedCount == 0 || refusedCount < sent.size()) {
        sendMessages();
      } else if (isOverloaded) {
        loop.schedule(OVERLOAD_BACKOFF_NANOS, this::repeatRefusedMessages);
      } else {
        repeatRefusedMessages();
      }
    }

    private void finishMessage(Message message, CallResult result) {
      Outcome outcome = result.outcome();
      if (outcome == Outcome.OK) {
        windowSize = Math.min(MAX_WINDOW_SIZE, windowSize + 1);
      } else if (!isStopped
          && (outcome == Outcome.OVERLOADED
              || outcome == Outcome.UNAVAILABLE
              || outcome == Outcome.UNKNOWN)) {
        // The client may send this message again, so no later one may overtake it.
        failureListener.run();
        stopPublishing();
      }
      sent.remove(message);
      message.callback.accept(Optional.of(result));
    }

    private void repeatRefusedMessages() {
      while (!sent.isEmpty()) {
        waiting.addFirst(sent.removeLast());
      }
      refusedCount = 0;
      isOverloaded = false;
      windowSize = Math.max(1, windowSize / 4);
      sendMessages();
    }
  }
}
