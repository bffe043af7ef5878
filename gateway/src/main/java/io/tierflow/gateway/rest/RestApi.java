package io.tierflow.gateway.rest;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.api.JobListener;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.gateway.deployment.ResourceApi;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.gateway.routing.RoutingFailures;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The commands of REST v2. Each body becomes Zeebe's gRPC request, and takes that one's path. */
public final class RestApi {
  /** Reads a command from a body. {@code key} is the key in the path. */
  private interface CommandParser {
    Request parseCommand(long key, JsonBody body);
  }

  private final ClientApi api;

  private RestApi(ClientApi api) {
    this.api = api;
  }

  public static List<HttpRoute> createRoutes(ClientApi api, ResourceApi resources) {
    List<HttpRoute> routes = new ArrayList<>(new RestApi(api).createCommandRoutes());
    routes.addAll(new RestQueries(api).createRoutes());
    routes.addAll(IndexQueries.createRoutes(new RestQueries(api)));
    routes.addAll(new DefinitionRoutes(resources.definitions()).createRoutes());
    routes.addAll(new ResourceRoutes(api, resources).createRoutes());
    routes.addAll(new UserTaskRoutes(api).createRoutes());
    routes.addAll(new BatchRoutes(api).createRoutes());
    return routes;
  }

  private List<HttpRoute> createCommandRoutes() {
    return List.of(
        createRoute(
            "POST",
            "/messages/publication",
            RestParsers::parsePublication,
            response -> RestViews.describeKey("messageKey", response)),
        createRoute("POST", "/jobs/{}/completion", RestParsers::parseCompletion),
        RestCalls.createRoute("POST", "/jobs/activation", this::activateJobs),
        createLimitedRoute("POST", "/process-instances", this::createInstance),
        createRoute(
            "POST",
            "/messages/correlation",
            RestParsers::parseCorrelation,
            RestViews::describeCorrelation),
        createRoute(
            "POST",
            "/signals/broadcast",
            RestParsers::parseSignal,
            response -> RestViews.describeKey("signalKey", response)),
        createRoute("POST", "/jobs/{}/failure", RestParsers::parseFailure),
        createRoute("POST", "/jobs/{}/error", RestParsers::parseError),
        createRoute("PATCH", "/jobs/{}", RestParsers::parseJobUpdate),
        createRoute("PUT", "/element-instances/{}/variables", RestParsers::parseVariableUpdate),
        createRoute("POST", "/process-instances/{}/cancellation", RestParsers::parseCancellation),
        createRoute("POST", "/process-instances/{}/modification", RepairParsers::parseModification),
        createRoute("POST", "/process-instances/{}/migration", RepairParsers::parseMigration),
        createRoute("POST", "/incidents/{}/resolution", RestParsers::parseResolution),
        createRoute("POST", "/user-tasks/{}/completion", RestParsers::parseUserTaskCompletion));
  }

  /** Returns the route of a command that has a key in its path and no result. */
  private HttpRoute createRoute(String method, String path, CommandParser parser) {
    return RestCalls.createRoute(
        method,
        path,
        call ->
            api.submitCommand(
                RestCalls.parseBody(
                    call, body -> parser.parseCommand(RestCalls.getPathKey(call), body)),
                RestCalls.getOptions(call),
                result -> RestCalls.sendResult(call, result, response -> HttpReply.NO_CONTENT)));
  }

  private HttpRoute createRoute(
      String method,
      String path,
      Function<JsonBody, Request> parser,
      Function<Response, JsonNode> view) {
    return createLimitedRoute(
        method,
        path,
        call ->
            api.submitCommand(
                RestCalls.parseBody(call, parser),
                RestCalls.getOptions(call),
                RestCalls.createResponder(call, view)));
  }

  /** Returns the route of a command that starts new work, which may be refused for its size. */
  private HttpRoute createLimitedRoute(String method, String path, HttpRoute.Handler handler) {
    return RestCalls.createRoute(
        method,
        path,
        call -> {
          if (api.tryAdmitSize(call.getBody().length)) {
            handler.handleCall(call);
          } else {
            RestCalls.sendFailure(call, RoutingFailures.TOO_MANY_LARGE_CALLS);
          }
        });
  }

  private void createInstance(HttpCall call) {
    JsonBody body = new JsonBody(call.getBody());
    boolean withResult = body.takeBoolean("awaitCompletion");
    long resultTimeoutMillis = ClientApi.getResultTimeoutMillis(body.takeLong("requestTimeout"));
    CreateInstance creation = RestParsers.parseCreation(body);
    body.rejectUnreadFields();
    CallOptions options = RestCalls.getOptions(call);
    api.createInstance(
        creation,
        withResult,
        withResult ? options.withTimeoutMillis(resultTimeoutMillis) : options,
        RestCalls.createResponder(call, RestViews::describeCreation));
  }

  private void activateJobs(HttpCall call) {
    ActivateJobsRequest request = RestCalls.parseBody(call, RestParsers::parseActivation);
    // The listener lives as long as the poll, so it must not keep the request's lists.
    JobListener listener =
        new RestPollListener(
            call, request.toBuilder().clearFetchVariable().clearTenantIds().build());
    call.setDisconnectListener(
        api.pollJobs(request, GatewayCore.MAX_WAIT_MILLIS, RestCalls.getOptions(call), listener)
            ::close);
  }
}
