package io.tierflow.loadtest.client;

import io.grpc.MethodDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * A unary call that is safe to repeat.
 *
 * @param idempotencyKey sent as {@code idempotency-key} metadata with every attempt
 * @param isDroppable whether RESOURCE_EXHAUSTED ends the call, as it must for open-loop load;
 *     otherwise it is retried
 */
public record Command<Q, R>(
    MethodDescriptor<Q, R> method,
    Q request,
    @Nullable String idempotencyKey,
    boolean isDroppable) {
  /** Returns a command that is retried until it gets a final answer. */
  public static <Q, R> Command<Q, R> createRetried(MethodDescriptor<Q, R> method, Q request) {
    return new Command<>(method, request, null, false);
  }
}
