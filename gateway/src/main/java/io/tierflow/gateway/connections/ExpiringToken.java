package io.tierflow.gateway.connections;

import io.grpc.Status;
import java.time.Instant;
import java.util.Collections;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The token of one call, which can become invalid while the call is open.
 *
 * @param subject equal for the tokens of one caller
 * @param requiredRoles the roles of which the call needs one
 * @param expiry orders the tokens of one caller; only {@code validator} decides on validity
 * @param validator returns OK or the refusal. It runs on an I/O thread, and must not block
 */
public record ExpiringToken(
    String subject,
    Set<?> roles,
    Set<?> requiredRoles,
    Instant expiry,
    Supplier<Status> validator) {
  public static final long CHECK_INTERVAL_MILLIS = 1000;

  public Status checkValidity() {
    return validator.get();
  }

  /** Returns whether this token allows all that {@code other} does, for at least as long. */
  public boolean coversToken(ExpiringToken other) {
    return !expiry.isBefore(other.expiry) && roles.containsAll(other.roles);
  }

  /** Returns {@code later} as this call's token if it allows the call, and otherwise this token. */
  public ExpiringToken renewWith(ExpiringToken later) {
    return subject.equals(later.subject)
            && !Collections.disjoint(requiredRoles, later.roles)
            && later.checkValidity().isOk()
        ? new ExpiringToken(subject, later.roles, requiredRoles, later.expiry, later.validator)
        : this;
  }
}
