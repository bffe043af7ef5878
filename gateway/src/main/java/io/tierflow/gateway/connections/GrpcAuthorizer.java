package io.tierflow.gateway.connections;

import org.jspecify.annotations.Nullable;

/** Checks a gRPC call's token before the call is created. Runs on an I/O thread. */
@FunctionalInterface
public interface GrpcAuthorizer {
  GrpcAuthorizer ALLOW_ALL = (_, _) -> CallAccess.ALLOWED;

  /** Needs no token, so its calls have low limits. */
  String HEALTH_SERVICE_NAME = "grpc.health.v1.Health";

  /**
   * Must not block.
   *
   * @param methodName SERVICE/METHOD, or any text if the call's path names no known method
   * @param authorization the Authorization header, or null
   */
  CallAccess checkCall(String methodName, @Nullable String authorization);
}
