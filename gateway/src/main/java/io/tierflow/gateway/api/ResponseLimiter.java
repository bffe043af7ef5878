package io.tierflow.gateway.api;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.protocol.RequestKinds;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.function.Consumer;

/**
 * Replaces a large response by a failure while clients have not read enough of the earlier ones.
 */
public final class ResponseLimiter {
  private static final String CAUSE = "this node has too many bytes that clients have not read";

  private final BufferBudget budget;

  ResponseLimiter(BufferBudget budget) {
    this.budget = budget;
  }

  /** Returns a callback for the core's loop that runs {@code callback} on the I/O thread. */
  Consumer<CallResult> wrapCallback(
      Request request, ReplyQueue replies, Consumer<CallResult> callback) {
    boolean isCommand = request.hasCreateInstance();
    return result -> {
      Response response = result.response();
      int sizeBytes =
          response.hasInstance() || response.hasPage() || RequestKinds.isPollLookup(request)
              ? response.getSerializedSize()
              : 0;
      if (sizeBytes < BufferBudget.MIN_RESPONSE_BYTES
          || (isCommand && !response.getInstance().getCompleted())) {
        replies.addReply(() -> callback.accept(result));
        return;
      }
      replies.addReply(
          limitReply(
              sizeBytes,
              () -> callback.accept(result),
              () ->
                  callback.accept(
                      isCommand ? createResultFailure(response) : createQueryFailure())));
    };
  }

  /** Runs the reply to a query, or {@code onFailure}, on the I/O thread. Thread-safe. */
  public void sendReply(
      ReplyQueue replies, int sizeBytes, Runnable reply, Consumer<CallResult> onFailure) {
    replies.runOnIoThread(
        sizeBytes < BufferBudget.MIN_RESPONSE_BYTES
            ? reply
            : limitReply(sizeBytes, reply, () -> onFailure.accept(createQueryFailure())));
  }

  /** Once the reply has written the response, its connection counts the bytes. */
  private Runnable limitReply(int sizeBytes, Runnable reply, Runnable refusal) {
    BufferBudget.Transfer transfer = budget.createTransfer(() -> {});
    if (!transfer.reserveBytes(sizeBytes)) {
      transfer.releaseBytes();
      return refusal;
    }
    return () -> {
      transfer.releaseBytes();
      reply.run();
    };
  }

  private static CallResult createResultFailure(Response response) {
    return CallResult.createFailure(
        Outcome.RESULT_TOO_LARGE,
        "Process instance %d completed, but %s"
            .formatted(response.getInstance().getInstanceKey(), CAUSE));
  }

  private static CallResult createQueryFailure() {
    return CallResult.createFailure(
        Outcome.OVERLOADED, "The response was not sent, because " + CAUSE + "; retry later");
  }
}
