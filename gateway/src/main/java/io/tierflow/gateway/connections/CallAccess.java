package io.tierflow.gateway.connections;

import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * The decision on one call.
 *
 * @param status OK, or the refusal
 * @param recorder null unless the call is allowed and audited
 */
public record CallAccess(Status status, @Nullable CallRecorder recorder) {
  public static final CallAccess ALLOWED = new CallAccess(Status.OK, null);
}
