package io.tierflow.node.security;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.grpc.Status;
import io.tierflow.gateway.connections.CallAccess;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpFilter;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.node.security.Authentication.Refusal;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Authenticates each gRPC and HTTP call, checks its {@link Permission}, and starts its audit. */
public final class AccessControl implements GrpcAuthorizer, HttpFilter {
  private static final String SCHEME = "Bearer ";
  private static final Refusal UNKNOWN_TOKEN =
      Refusal.createUnauthenticated(
          "The header 'Authorization: Bearer TOKEN' is missing, or its token is unknown");
  private static final Status AUDIT_LOG_FULL =
      Status.UNAVAILABLE.withDescription(
          "This node cannot write its audit log. Use another node, and see this one's log");

  private final Tokens tokens;
  private final @Nullable JwtVerifier jwtVerifier;
  private final @Nullable AuditLog auditLog;

  AccessControl(Tokens tokens, @Nullable JwtVerifier jwtVerifier, @Nullable AuditLog auditLog) {
    this.tokens = tokens;
    this.jwtVerifier = jwtVerifier;
    this.auditLog = auditLog;
  }

  /**
   * Tells the console whose token it has, and whether to offer changes.
   *
   * @param control null on a node without tokens
   */
  public static HttpRoute createIdentityRoute(@Nullable AccessControl control) {
    return new HttpRoute(
        "GET",
        "/identity",
        call -> {
          ObjectNode view =
              JsonNodeFactory.instance
                  .objectNode()
                  .put("name", "")
                  .put("mayChangeInstances", control == null);
          if (control != null
              && control.authenticateCaller(call.getHeader("authorization"))
                  instanceof Identity identity) {
            view.put("name", Objects.requireNonNullElse(identity.name(), identity.subject()))
                .put("mayChangeInstances", Permission.CHANGE_INSTANCES.isGrantedTo(identity));
          }
          call.respond(HttpReply.createJson(view));
        });
  }

  @Override
  public @Nullable HttpReply checkRequest(HttpCall call) {
    // Only once: a second check could accept a call whose body the first has had discarded.
    Authentication caller = authenticateCaller(call.getHeader("authorization"));
    if (!(caller instanceof Identity identity) || identity.roles().isEmpty()) {
      call.markAnonymous();
    }
    CallAccess access =
        checkPermission(
            Permission.findForHttp(call.getMethod(), call.getPath()),
            call.getMethod() + " " + call.getPath(),
            caller);
    call.setRecorder(access.recorder());
    Status status = access.status();
    if (status.isOk()) {
      return null;
    }
    HttpReply problem =
        HttpReply.createProblem(
            switch (status.getCode()) {
              case UNAUTHENTICATED -> 401;
              case PERMISSION_DENIED -> 403;
              default -> 503;
            },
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
  public CallAccess checkCall(String methodName, @Nullable String authorization) {
    return checkPermission(
        Permission.findForGrpc(methodName), methodName, authenticateCaller(authorization));
  }

  private CallAccess checkPermission(
      Permission permission, String operation, Authentication caller) {
    if (permission == Permission.OPEN) {
      return CallAccess.ALLOWED;
    }
    return switch (caller) {
      case Refusal(Status status) -> new CallAccess(status, null);
      case Identity identity when auditLog != null && permission.isAudited() ->
          checkAuditedCall(auditLog, permission, operation, identity);
      case Identity identity ->
          permission.isGrantedTo(identity) ? CallAccess.ALLOWED : denyCall(permission, identity);
    };
  }

  private static CallAccess checkAuditedCall(
      AuditLog log, Permission permission, String operation, Identity identity) {
    if (log.isFull()) {
      return new CallAccess(AUDIT_LOG_FULL, null);
    }
    AuditedCall call = new AuditedCall(log, identity, operation);
    if (permission.isGrantedTo(identity)) {
      return new CallAccess(Status.OK, call);
    }
    call.recordDenial();
    return denyCall(permission, identity);
  }

  private static CallAccess denyCall(Permission permission, Identity identity) {
    return new CallAccess(
        Status.PERMISSION_DENIED.withDescription(
            "This call requires the role %s, but the token has %s"
                .formatted(
                    formatRoles(permission.getRoles(), " or "),
                    identity.roles().isEmpty()
                        ? "none in the claim that oidc-roles-claim names"
                        : "the role " + formatRoles(identity.roles(), " and "))),
        null);
  }

  private static String formatRoles(Set<Role> roles, String conjunction) {
    return roles.stream().sorted().map(Role::getLabel).collect(joining(conjunction));
  }

  private Authentication authenticateCaller(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return UNKNOWN_TOKEN;
    }
    String token = authorization.substring(SCHEME.length());
    Identity identity = tokens.findIdentity(token);
    if (identity != null) {
      return identity;
    }
    return jwtVerifier == null ? UNKNOWN_TOKEN : jwtVerifier.verifyToken(token);
  }
}
