package io.tierflow.gateway.connections;

import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * The decision on one call.
 *
 * @param status OK, or the refusal
 * @param recorder null unless the call is allowed and audited
 * @param token null unless the call is allowed, and its token can become invalid
 */
public record CallAccess(
    Status status, @Nullable CallRecorder recorder, @Nullable ExpiringToken token) {
  public static final CallAccess ALLOWED = new CallAccess(Status.OK, null);

  public CallAccess(Status status, @Nullable CallRecorder recorder) {
    this(status, recorder, null);
  }
}
