package io.tierflow.gateway.connections;

import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/** Observes one call for the audit log. Its methods must not block. */
public interface CallRecorder {
  /** The status of a call that has ended without an answer, and may have been applied. */
  String UNKNOWN_STATUS = "UNKNOWN";

  /** Precedes the handler. {@code request} is null for HTTP. */
  void recordRequest(@Nullable Message request);

  /**
   * Only the first call after {@link #recordRequest} has an effect.
   *
   * @param status the name of a gRPC status, or an HTTP status code
   * @param response a message or an HTTP reply
   */
  void recordOutcome(String status, @Nullable Object response);
}
