package io.tierflow.gateway.grpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.tierflow.gateway.api.CoreBridge;
import io.tierflow.gateway.api.ReplyQueue;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.feed.BatchResult;
import io.tierflow.gateway.feed.MessageBatch;
import io.tierflow.gateway.feed.MessageResult;
import io.tierflow.gateway.grpc.transport.GrpcCall;
import io.tierflow.gateway.validation.Commands;
import io.tierflow.gateway.validation.InvalidRequestException;
import io.tierflow.protocol.schema.Request;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One PublishMessages call. Confined to its I/O thread. */
final class FeedStream extends ServerCall.Listener<MessageBatch> {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int MAX_BATCH_MESSAGES = 10_000;

  /** No further batch is read while this much is unanswered. */
  private static final long WINDOW_BYTES = 4 << 20;

  /** While this much is unanswered in all feeds, each has one batch at a time. */
  private static final long TOTAL_WINDOW_BYTES = 32 << 20;

  /** A batch that arrives while this much is unanswered in all feeds is refused. */
  private static final long MAX_TOTAL_BYTES = 128 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 512;

  /** A batch that was read and is not answered yet. */
  private static final class Batch {
    final MessageResult[] results;
    final long sizeBytes;

    /** Counts down on the core's loop, which hands the batch back at 0. */
    int unansweredCount;

    boolean isComplete;

    Batch(MessageBatch messages) {
      results = new MessageResult[messages.getMessagesCount()];
      sizeBytes = messages.getSerializedSize() + (results.length + 1L) * MESSAGE_OVERHEAD_BYTES;
    }
  }

  private final CoreBridge bridge;
  private final ReplyQueue replies;
  private final GrpcCall<MessageBatch, BatchResult> call;
  private final Consumer<FeedStream> endListener;
  private final OrderedPublisher publisher;
  private final Deque<Batch> batches = new ArrayDeque<>();
  private final AtomicLong totalPendingBytes;
  private long pendingBytes;
  private boolean isReading;
  private boolean isClosed;

  /** Once set, no batch is accepted, and the call ends with it after the last result. */
  private @Nullable Status endStatus;

  FeedStream(
      CoreBridge bridge,
      GrpcCall<MessageBatch, BatchResult> call,
      AtomicLong totalPendingBytes,
      Consumer<FeedStream> endListener) {
    this.totalPendingBytes = totalPendingBytes;
    this.bridge = bridge;
    this.call = call;
    this.endListener = endListener;
    replies = bridge.getReplyQueue();
    Status failure =
        Status.ABORTED.withDescription("A message was not published; continue in a new stream");
    publisher =
        new OrderedPublisher(
            bridge.getLoop(), RANDOM.nextLong(), () -> replies.addReply(() -> endStream(failure)));
    call.setRefusalListener(this::endStream);
    call.sendHeaders(new Metadata());
  }

  /** Thread-safe. */
  void requestStop() {
    replies.runOnIoThread(
        () -> endStream(Status.UNAVAILABLE.withDescription("The gateway is shutting down")));
  }

  @Override
  public void onMessage(MessageBatch messages) {
    isReading = false;
    if (messages.getMessagesCount() > MAX_BATCH_MESSAGES) {
      endStream(
          Status.INVALID_ARGUMENT.withDescription(
              "A batch has at most " + MAX_BATCH_MESSAGES + " messages"));
    } else if (totalPendingBytes.get() >= MAX_TOTAL_BYTES) {
      endStream(
          Status.RESOURCE_EXHAUSTED.withDescription(
              "The node's feeds have too many unanswered messages; continue in a new stream"));
    }
    if (endStatus != null) {
      return;
    }
    Batch batch = new Batch(messages);
    Map<Integer, Request> requests = new LinkedHashMap<>();
    for (int index = 0; index < batch.results.length; index++) {
      try {
        requests.put(index, Commands.publishMessage(messages.getMessages(index)));
      } catch (InvalidRequestException e) {
        batch.results[index] =
            describeResult(
                CallResult.createFailure(Outcome.INVALID_ARGUMENT, String.valueOf(e.getMessage())));
      }
    }
    batch.unansweredCount = requests.size();
    batch.isComplete = requests.isEmpty();
    batches.add(batch);
    addPendingBytes(batch.sizeBytes);
    bridge.runOnCore(core ->
        requests.forEach((index, request) ->
            publisher.publishMessage(core, request, result -> recordResult(batch, index, result))));
    advanceStream();
  }

  /** Runs on the core's loop. */
  private void recordResult(Batch batch, int index, Optional<CallResult> result) {
    batch.results[index] =
        result
            .map(FeedStream::describeResult)
            .orElseGet(
                () -> MessageResult.newBuilder().setCode(Status.Code.ABORTED.value()).build());
    if (--batch.unansweredCount == 0) {
      replies.addReply(() -> {
        batch.isComplete = true;
        advanceStream();
      });
    }
  }

  private static MessageResult describeResult(CallResult result) {
    return MessageResult.newBuilder()
        .setCode(GrpcCalls.getCode(result).value())
        .setErrorMessage(result.response().getErrorMessage())
        .setMessageKey(result.response().getKey())
        .build();
  }

  private void endStream(Status status) {
    if (endStatus == null) {
      endStatus = status;
    }
    advanceStream();
  }

  private void advanceStream() {
    while (!batches.isEmpty() && batches.getFirst().isComplete) {
      Batch batch = batches.remove();
      addPendingBytes(-batch.sizeBytes);
      if (!isClosed) {
        call.sendMessage(
            BatchResult.newBuilder().addAllResults(Arrays.asList(batch.results)).build());
      }
    }
    if (isClosed) {
      return;
    }
    if (endStatus != null && batches.isEmpty()) {
      isClosed = true;
      call.close(endStatus);
    } else if (endStatus == null && !isReading && isWindowOpen() && call.isReady()) {
      isReading = true;
      call.request(1);
    }
  }

  private void addPendingBytes(long sizeBytes) {
    pendingBytes += sizeBytes;
    totalPendingBytes.addAndGet(sizeBytes);
  }

  private boolean isWindowOpen() {
    return batches.isEmpty()
        || (pendingBytes < WINDOW_BYTES && totalPendingBytes.get() < TOTAL_WINDOW_BYTES);
  }

  @Override
  public void onReady() {
    advanceStream();
  }

  @Override
  public void onHalfClose() {
    endStream(Status.OK);
  }

  @Override
  public void onCancel() {
    isClosed = true;
    bridge.runOnCore(core -> publisher.stopPublishing());
    endListener.accept(this);
  }

  @Override
  public void onComplete() {
    endListener.accept(this);
  }
}
