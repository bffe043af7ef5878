package io.tierflow.gateway.connections;

import io.grpc.Status;
import java.util.Collections;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The token of one call, which can become invalid while the call is open.
 *
 * @param subject equal for the tokens of one caller
 * @param requiredRoles the roles of which the call needs one
 * @param validator returns OK or the refusal. It runs on an I/O thread, and must not block
 */
public record ExpiringToken(
    String subject, Set<?> roles, Set<?> requiredRoles, Supplier<Status> validator) {
  public static final long CHECK_INTERVAL_MILLIS = 1000;

  public Status checkValidity() {
    return validator.get();
  }

  /** Returns {@code later} as this call's token if it allows the call, and otherwise this token. */
  public ExpiringToken renewWith(ExpiringToken later) {
    return subject.equals(later.subject)
            && !Collections.disjoint(requiredRoles, later.roles)
            && later.checkValidity().isOk()
        ? new ExpiringToken(subject, later.roles, requiredRoles, later.validator)
        : this;
  }
}
