package io.tierflow.node.security;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.grpc.Status;
import io.tierflow.gateway.connections.CallAccess;
import io.tierflow.gateway.connections.ExpiringToken;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpFilter;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.node.security.Authentication.Refusal;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Authenticates each gRPC and HTTP call, checks its {@link Permission}, and starts its audit. */
public final class AccessControl implements GrpcAuthorizer, HttpFilter {
  private static final String SCHEME = "Bearer ";
  private static final Refusal UNKNOWN_TOKEN =
      Refusal.createUnauthenticated(
          "The header 'Authorization: Bearer TOKEN' is missing, or its token is unknown");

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
              && control.authenticateCaller(findToken(call.getHeader("authorization")))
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
    String token = findToken(call.getHeader("authorization"));
    Authentication caller = authenticateCaller(token);
    if (!(caller instanceof Identity identity) || identity.roles().isEmpty()) {
      call.markAnonymous();
    }
    CallAccess access =
        checkPermission(
            Permission.findForHttp(call.getMethod(), call.getPath()),
            call.getMethod() + " " + call.getPath(),
            token,
            caller);
    call.setAccess(access);
    return access.status().isOk()
        ? null
        : HttpReply.createAccessRefusal(access.status(), call.getPath());
  }

  @Override
  public CallAccess checkCall(String methodName, @Nullable String authorization) {
    String token = findToken(authorization);
    return checkPermission(
        Permission.findForGrpc(methodName), methodName, token, authenticateCaller(token));
  }

  private CallAccess checkPermission(
      Permission permission, String operation, @Nullable String token, Authentication caller) {
    if (permission == Permission.OPEN) {
      return CallAccess.ALLOWED;
    }
    return switch (caller) {
      case Refusal(Status status) -> new CallAccess(status, null);
      case Identity identity when permission.isGrantedTo(identity) ->
          allowCall(permission, operation, token, identity);
      case Identity identity -> {
        if (auditLog != null && permission.isDenialAudited()) {
          if (auditLog.isFull()) {
            yield new CallAccess(AuditedCall.LOG_UNAVAILABLE, null);
          }
          new AuditedCall(auditLog, identity, operation).recordDenial();
        }
        yield denyCall(permission, identity);
      }
    };
  }

  private CallAccess allowCall(
      Permission permission, String operation, @Nullable String token, Identity identity) {
    AuditedCall recorder = null;
    if (auditLog != null && permission.isAudited()) {
      if (auditLog.isFull()) {
        return new CallAccess(AuditedCall.LOG_UNAVAILABLE, null);
      }
      recorder = new AuditedCall(auditLog, identity, operation);
    }
    if (jwtVerifier == null || token == null || tokens.hasIdentity(identity)) {
      return recorder == null ? CallAccess.ALLOWED : new CallAccess(Status.OK, recorder);
    }
    return new CallAccess(
        Status.OK,
        recorder,
        new ExpiringToken(
            identity.subject(),
            identity.roles(),
            permission.getRoles(),
            identity.expiry(),
            () ->
                jwtVerifier.verifyToken(token) instanceof Refusal(Status status)
                    ? status
                    : Status.OK));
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

  private static @Nullable String findToken(@Nullable String authorization) {
    return authorization != null && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        ? authorization.substring(SCHEME.length())
        : null;
  }

  private Authentication authenticateCaller(@Nullable String token) {
    if (token == null) {
      return UNKNOWN_TOKEN;
    }
    Identity identity = tokens.findIdentity(token);
    if (identity != null) {
      return identity;
    }
    return jwtVerifier == null ? UNKNOWN_TOKEN : jwtVerifier.verifyToken(token);
  }
}
