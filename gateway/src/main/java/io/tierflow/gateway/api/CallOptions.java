package io.tierflow.gateway.api;

import io.tierflow.gateway.validation.Checks;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a call carries besides its request.
 *
 * @param timeoutMillis how long the gateway may hold and retry the call
 * @param isCancelled thread-safe; true once the client has gone
 */
public record CallOptions(
    long timeoutMillis, @Nullable String idempotencyKey, BooleanSupplier isCancelled) {
  /** The name of the gRPC metadata entry and the HTTP header. */
  public static final String IDEMPOTENCY_KEY = "idempotency-key";

  public CallOptions {
    if (idempotencyKey != null) {
      Checks.requireName(IDEMPOTENCY_KEY, idempotencyKey);
      // gRPC decodes all other bytes of a header to one character, so distinct keys would be equal.
      Checks.requireCondition(
          idempotencyKey.chars().allMatch(unit -> unit >= ' ' && unit <= '~'),
          IDEMPOTENCY_KEY + " must consist of printable ASCII characters");
    }
  }

  public CallOptions withTimeoutMillis(long newTimeoutMillis) {
    return new CallOptions(newTimeoutMillis, idempotencyKey, isCancelled);
  }
}
