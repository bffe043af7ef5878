package io.tierflow.gateway.connections;

import com.google.protobuf.Message;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Observes one call for the audit log. Its methods must not block. */
public interface CallRecorder {
  /** The status of a call that has ended without an answer, and may have been applied. */
  String UNKNOWN_STATUS = "UNKNOWN";

  /**
   * The handler may start only after the result is OK, which means that the record is on disk. Any
   * other status is the call's refusal. The result completes on any thread, and never
   * exceptionally.
   *
   * @param request null for HTTP
   * @param requestBytes the memory that the call holds until then
   */
  CompletableFuture<Status> recordRequest(@Nullable Message request, long requestBytes);

  /**
   * Only the first call after {@link #recordRequest} has an effect.
   *
   * @param status the name of a gRPC status, or an HTTP status code
   * @param response a message or an HTTP reply
   */
  void recordOutcome(String status, @Nullable Object response);
}
