package io.tierflow.gateway.connections;

import io.grpc.Status;
import java.util.function.Supplier;

/**
 * A token that can become invalid while its call is open.
 *
 * @param identity equal for the tokens of one caller with the same roles
 * @param validator returns OK or the refusal. It runs on an I/O thread, and must not block
 */
public record ExpiringToken(Object identity, Supplier<Status> validator) {
  public static final long CHECK_INTERVAL_MILLIS = 1000;

  public Status checkValidity() {
    return validator.get();
  }
}
