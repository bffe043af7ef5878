package io.tierflow.node.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the cluster's current checkpoint. This node's metadata can be old by any amount, so only a
 * round trip to the control leader that begins after a call shows it. Thread-safe.
 */
final class CheckpointReader {
  /** The calls of this interval share one request, which bounds the control leader's load. */
  private static final long BATCH_NANOS = MILLISECONDS.toNanos(100);

  private static final ControlRequest REQUEST =
      ControlRequest.newBuilder()
          .setGetStatus(ControlRequest.GetStatus.getDefaultInstance())
          .build();

  private final EventLoop loop;
  private final BiConsumer<ControlRequest, Consumer<ControlResponse>> control;
  private final LongSupplier localCheckpoint;

  /** The result of the request that has not been sent yet. */
  private @Nullable CompletableFuture<Long> nextResult;

  /** {@code control} answers once {@code localCheckpoint} has all that preceded the request. */
  CheckpointReader(
      EventLoop loop,
      BiConsumer<ControlRequest, Consumer<ControlResponse>> control,
      LongSupplier localCheckpoint) {
    this.loop = loop;
    this.control = control;
    this.localCheckpoint = localCheckpoint;
  }

  /** No change that was committed before this call has a higher checkpoint than the result. */
  synchronized Future<Long> readCheckpoint() {
    if (nextResult == null) {
      CompletableFuture<Long> result = new CompletableFuture<>();
      nextResult = result;
      loop.execute(() -> loop.schedule(BATCH_NANOS, () -> sendRequest(result)));
    }
    return nextResult;
  }

  private void sendRequest(CompletableFuture<Long> result) {
    synchronized (this) {
      nextResult = null;
    }
    control.accept(
        REQUEST,
        response -> {
          if (response.getStatus() == ControlResponse.Status.OK) {
            result.complete(localCheckpoint.getAsLong());
          } else {
            result.completeExceptionally(new IOException(response.getErrorMessage()));
          }
        });
  }
}
