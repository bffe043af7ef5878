package io.tierflow.gateway.connections;

import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** Checks a gRPC call's token before the call is created. Runs on an I/O thread. */
@FunctionalInterface
public interface GrpcAuthorizer {
  GrpcAuthorizer ALLOW_ALL = (_, _) -> Status.OK;

  /** Needs no token, so its calls have low limits. */
  String HEALTH_SERVICE_NAME = "grpc.health.v1.Health";

  /**
   * Returns OK, or the refusal.
   *
   * @param serviceName null if the call's path names no service
   * @param authorization the Authorization header, or null
   */
  Status checkCall(@Nullable String serviceName, @Nullable String authorization);
}
