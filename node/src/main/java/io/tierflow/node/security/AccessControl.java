package io.tierflow.node.security;

import io.grpc.Status;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpFilter;
import io.tierflow.gateway.http.HttpReply;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which role each gRPC service and HTTP path requires. An unknown one requires OPERATOR.
 */
public final class AccessControl implements GrpcAuthorizer, HttpFilter {
  private static final Status UNAUTHENTICATED =
      Status.UNAUTHENTICATED.withDescription(
          "The header 'Authorization: Bearer TOKEN' is missing, or its token is unknown");

  private final Tokens tokens;

  AccessControl(Tokens tokens) {
    this.tokens = tokens;
  }

  @Override
  public @Nullable HttpReply checkRequest(HttpCall call) {
    Status status = checkRole(getPathRole(call.getPath()), call.getHeader("authorization"));
    if (status.isOk()) {
      return null;
    }
    HttpReply problem =
        HttpReply.createProblem(
            status.getCode() == Status.Code.UNAUTHENTICATED ? 401 : 403,
            status.getCode().name(),
            String.valueOf(status.getDescription()),
            call.getPath());
    return new HttpReply(
        problem.status(),
        problem.contentType(),
        problem.body(),
        Map.of("www-authenticate", "Bearer"));
  }

  @Override
  public boolean isAuthenticated(HttpCall call) {
    return tokens.findRole(call.getHeader("authorization")) != null;
  }

  @Override
  public Status checkCall(@Nullable String serviceName, @Nullable String authorization) {
    return checkRole(getServiceRole(serviceName), authorization);
  }

  /** Health checks are open, because load balancers send no token and receive only the status. */
  private static @Nullable Role getServiceRole(@Nullable String serviceName) {
    return switch (serviceName) {
      case HEALTH_SERVICE_NAME -> null;
      case "gateway_protocol.Gateway", "tierflow.v1.Feed", "tierflow.v1.Query" -> Role.CLIENT;
      case null, default -> Role.OPERATOR;
    };
  }

  /** The console's static files are open: they contain no data, and they ask for the token. */
  private static @Nullable Role getPathRole(String path) {
    if (path.startsWith("/v2/")) {
      // Clients use it as a health check, and it has no body.
      return path.equals("/v2/status") ? null : Role.CLIENT;
    }
    if (path.equals("/")
        || path.startsWith("/assets/")
        || path.equals("/health/live")
        || path.equals("/health/ready")) {
      return null;
    }
    return Set.of("/metrics", "/status", "/health/can-stop").contains(path)
        ? Role.MONITOR
        : Role.OPERATOR;
  }

  private Status checkRole(@Nullable Role required, @Nullable String authorization) {
    if (required == null) {
      return Status.OK;
    }
    Role role = tokens.findRole(authorization);
    if (role == null) {
      return UNAUTHENTICATED;
    }
    return role.includesRole(required)
        ? Status.OK
        : Status.PERMISSION_DENIED.withDescription(
            "This call requires the role %s, but the token has the role %s"
                .formatted(required.getLabel(), role.getLabel()));
  }
}
