package io.tierflow.node.security;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import java.util.Collections;
import java.util.Set;

/**
 * The kind of a call, which decides who may make it and whether it is audited. A new call of the
 * client API counts as a change, and any other unknown call requires an operator.
 */
enum Permission {
  /** Health checks, which load balancers send without a token, and the console's static files. */
  OPEN(Role.values()),
  READ_INSTANCES(Role.CLIENT, Role.READER),
  /** The steps of processes, which are too frequent for the audit log. */
  RUN_INSTANCES(Role.CLIENT),
  /** Deployments, and interventions in instances. */
  CHANGE_INSTANCES(Role.CLIENT),
  READ_METRICS(Role.MONITOR, Role.READER),
  READ_CLUSTER,
  CHANGE_CLUSTER;

  private final ImmutableSet<Role> roles;

  Permission(Role... roles) {
    this.roles = Sets.immutableEnumSet(Role.OPERATOR, roles);
  }

  /** {@code methodName} has the form SERVICE/METHOD. */
  static Permission findForGrpc(String methodName) {
    return switch (methodName) {
      case "gateway_protocol.Gateway/PublishMessage",
          "gateway_protocol.Gateway/CompleteJob",
          "gateway_protocol.Gateway/ActivateJobs",
          "gateway_protocol.Gateway/StreamActivatedJobs",
          "gateway_protocol.Gateway/FailJob",
          "gateway_protocol.Gateway/ThrowError",
          "gateway_protocol.Gateway/CreateProcessInstance",
          "gateway_protocol.Gateway/CreateProcessInstanceWithResult",
          "gateway_protocol.Gateway/BroadcastSignal",
          "gateway_protocol.Gateway/EvaluateDecision" ->
          RUN_INSTANCES;
      case "gateway_protocol.Gateway/Topology" -> READ_INSTANCES;
      case "tierflow.v1.Admin/GetClusterView" -> READ_CLUSTER;
      default -> findForService(methodName.substring(0, Math.max(0, methodName.lastIndexOf('/'))));
    };
  }

  private static Permission findForService(String serviceName) {
    return switch (serviceName) {
      case GrpcAuthorizer.HEALTH_SERVICE_NAME -> OPEN;
      case "gateway_protocol.Gateway", "tierflow.v1.Repair" -> CHANGE_INSTANCES;
      case "tierflow.v1.Feed" -> RUN_INSTANCES;
      case "tierflow.v1.Query" -> READ_INSTANCES;
      // An export acknowledges several times a second, which would flood the audit log.
      case "tierflow.v1.Events" -> READ_CLUSTER;
      default -> CHANGE_CLUSTER;
    };
  }

  static Permission findForHttp(String method, String path) {
    return switch (path) {
      // Clients use /v2/status as a health check, and it has no body.
      case "/", "/health/live", "/health/ready", "/v2/status" -> OPEN;
      case "/metrics", "/status", "/identity", "/health/can-stop" -> READ_METRICS;
      default ->
          path.startsWith("/v2/")
              ? findForRest(method, path)
              : path.startsWith("/assets/") ? OPEN : READ_CLUSTER;
    };
  }

  /** Each route of POST ends with a constant segment, so no key can pose as a suffix. */
  private static Permission findForRest(String method, String path) {
    if (!method.equals("POST")) {
      return Set.of("GET", "HEAD", "OPTIONS").contains(method) ? READ_INSTANCES : CHANGE_INSTANCES;
    }
    if (path.endsWith("/search")
        || path.endsWith("/statistics/element-instances")
        || path.endsWith("/statistics/process-instances")
        || path.endsWith("/statistics/process-instances-by-version")) {
      return READ_INSTANCES;
    }
    return switch (path) {
      case "/v2/messages/publication",
          "/v2/messages/correlation",
          "/v2/process-instances",
          "/v2/signals/broadcast",
          "/v2/decision-definitions/evaluation" ->
          RUN_INSTANCES;
      default -> path.startsWith("/v2/jobs/") ? RUN_INSTANCES : CHANGE_INSTANCES;
    };
  }

  boolean isGrantedTo(Identity identity) {
    return !Collections.disjoint(roles, identity.roles());
  }

  /** Returns the roles of which a caller needs one. */
  Set<Role> getRoles() {
    return roles;
  }

  boolean isAudited() {
    return this == CHANGE_INSTANCES || this == CHANGE_CLUSTER;
  }

  /** An operator command begins with a read of the cluster, and ends if that is denied. */
  boolean isDenialAudited() {
    return isAudited() || this == READ_CLUSTER;
  }
}
