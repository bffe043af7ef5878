package io.tierflow.gateway.rest;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluateDecisionRequest;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.deployment.DeploymentResponses;
import io.tierflow.gateway.deployment.FormQueries;
import io.tierflow.gateway.deployment.ResourceApi;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** The REST endpoints that deploy, delete and use resources. */
record ResourceRoutes(ClientApi api, ResourceApi resources) {
  /** The Java clients before 8.9, which the Spring starter has, fail on a deletion's result. */
  private static final Pattern CLIENT_WITHOUT_DELETION_BODY =
      Pattern.compile("(camunda|zeebe)-client-java/8\\.[0-8]\\.");

  List<HttpRoute> createRoutes() {
    return List.of(
        RestCalls.createRoute("POST", "/deployments", this::deployResources),
        RestCalls.createRoute("POST", "/resources/{}/deletion", this::deleteResource),
        RestCalls.createRoute("POST", "/decision-definitions/evaluation", this::evaluateDecision),
        RestCalls.createRoute("GET", "/process-definitions/{}/form", this::getStartForm),
        RestCalls.createRoute("GET", "/user-tasks/{}/form", this::getUserTaskForm));
  }

  private void deployResources(HttpCall call) {
    resources
        .deployer()
        .deployResources(
            DeploymentForms.parseForm(call),
            RestCalls.getOptions(call),
            result ->
                RestCalls.createResponder(
                        call,
                        _ ->
                            ResourceViews.describeDeployment(
                                DeploymentResponses.describeDeployment(result.deployment())))
                    .accept(result.call()));
  }

  private void deleteResource(HttpCall call) {
    long resourceKey = RestCalls.getPathKey(call);
    boolean acceptsBody =
        !CLIENT_WITHOUT_DELETION_BODY.matcher(String.valueOf(call.getHeader("user-agent"))).find();
    resources
        .deployer()
        .deleteResource(
            RestCalls.parseBody(call, body -> RestParsers.parseDeletion(resourceKey, body)),
            RestCalls.getOptions(call),
            result ->
                RestCalls.sendResult(
                    call,
                    result,
                    _ ->
                        acceptsBody
                            ? HttpReply.createJson(ResourceViews.describeDeletion(resourceKey))
                            : HttpReply.NO_CONTENT));
  }

  private void evaluateDecision(HttpCall call) {
    resources
        .decisions()
        .evaluateDecision(
            RestCalls.parseBody(call, ResourceRoutes::parseEvaluation),
            RestCalls.getOptions(call),
            response ->
                call.respond(HttpReply.createJson(ResourceViews.describeEvaluation(response))),
            failure -> RestCalls.sendFailure(call, failure));
  }

  private static EvaluateDecisionRequest parseEvaluation(JsonBody body) {
    return EvaluateDecisionRequest.newBuilder()
        .setDecisionId(body.takeString("decisionDefinitionId"))
        .setDecisionKey(body.takeLong("decisionDefinitionKey"))
        .setVariablesBytes(body.takeJson("variables"))
        .setTenantId(body.takeString("tenantId"))
        .build();
  }

  private void getStartForm(HttpCall call) {
    resources
        .forms()
        .getStartForm(
            RestCalls.getPathKey(call),
            RestCalls.getOptions(call),
            createFormResponder(call),
            failure -> RestCalls.sendFailure(call, failure));
  }

  private void getUserTaskForm(HttpCall call) {
    CallOptions options = RestCalls.getOptions(call);
    Consumer<CallResult> onFailure = failure -> RestCalls.sendFailure(call, failure);
    UserTaskRoutes.createTaskQuery(call)
        .submitQuery(
            api,
            options,
            result -> {
              if (result.isOk()) {
                UserTaskView task = result.response().getUserTask();
                resources
                    .forms()
                    .getUserTaskForm(task, options, createFormResponder(call), onFailure);
              } else {
                onFailure.accept(result);
              }
            });
  }

  private static Consumer<Optional<FormQueries.Form>> createFormResponder(HttpCall call) {
    return form ->
        call.respond(
            form.map(ResourceViews::describeSchema)
                .map(HttpReply::createJson)
                .orElse(HttpReply.NO_CONTENT));
  }
}
