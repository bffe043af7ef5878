package io.tierflow.gateway.grpc;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CancelProcessInstanceResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CompleteJobResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceWithResultRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceWithResultResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeleteResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeleteResourceResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluateDecisionRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluateDecisionResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.FailJobResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ResolveIncidentResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.SetVariablesResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ThrowErrorResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.UpdateJobRetriesResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.UpdateJobTimeoutResponse;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.api.ReplyQueue;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.deployment.DecisionCalls;
import io.tierflow.gateway.deployment.Deployer;
import io.tierflow.gateway.deployment.DeploymentResponses;
import io.tierflow.gateway.deployment.ResourceApi;
import io.tierflow.gateway.grpc.transport.GrpcCall;
import io.tierflow.gateway.validation.Commands;
import io.tierflow.gateway.validation.RepairRequests;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import java.util.function.Function;

/** Zeebe's gateway_protocol.Gateway. gRPC answers UNIMPLEMENTED for the methods not listed here. */
public final class GatewayService {
  /** Like {@code DeployResource}, but an unchanged resource keeps its versions. For the CLI. */
  private static final MethodDescriptor<DeployResourceRequest, DeployResourceResponse>
      DEPLOY_CHANGED_METHOD =
          GatewayGrpc.getDeployResourceMethod().toBuilder()
              .setFullMethodName(GatewayGrpc.SERVICE_NAME + "/DeployChangedResources")
              .build();

  private final ClientApi api;
  private final Deployer deployer;
  private final DecisionCalls decisions;
  private final ServerServiceDefinition.Builder service =
      ServerServiceDefinition.builder(GatewayGrpc.SERVICE_NAME);

  public GatewayService(ClientApi api, ResourceApi resources) {
    this.api = api;
    deployer = resources.deployer();
    decisions = resources.decisions();
  }

  /** Call once. */
  public ServerServiceDefinition createDefinition() {
    addCommand(
        GatewayGrpc.getPublishMessageMethod(),
        Commands::publishMessage,
        Responses::describePublication);
    addCommand(
        GatewayGrpc.getBroadcastSignalMethod(),
        Commands::broadcastSignal,
        Responses::describeBroadcast);
    addCommand(
        GatewayGrpc.getSetVariablesMethod(),
        Commands::setVariables,
        response -> SetVariablesResponse.newBuilder().setKey(response.getKey()).build());
    addCommand(
        GatewayGrpc.getCancelProcessInstanceMethod(),
        Commands::cancelInstance,
        response -> CancelProcessInstanceResponse.getDefaultInstance());
    addCommand(
        GatewayGrpc.getResolveIncidentMethod(),
        Commands::resolveIncident,
        response -> ResolveIncidentResponse.getDefaultInstance());
    addCommand(
        GatewayGrpc.getModifyProcessInstanceMethod(),
        RepairRequests::modifyInstance,
        response -> GatewayOuterClass.ModifyProcessInstanceResponse.getDefaultInstance());
    addCommand(
        GatewayGrpc.getMigrateProcessInstanceMethod(),
        RepairRequests::migrateInstance,
        response -> GatewayOuterClass.MigrateProcessInstanceResponse.getDefaultInstance());
    addJobMethods();
    addDeployProcess();
    addMethod(GatewayGrpc.getDeleteResourceMethod(), this::deleteResource);
    addMethod(GatewayGrpc.getEvaluateDecisionMethod(), this::evaluateDecision);
    addMethod(GatewayGrpc.getCreateProcessInstanceMethod(), this::createInstance);
    addMethod(GatewayGrpc.getCreateProcessInstanceWithResultMethod(), this::createWithResult);
    addMethod(GatewayGrpc.getTopologyMethod(), (request, options, call) -> sendTopology(call));
    addMethod(
        GatewayGrpc.getDeployResourceMethod(),
        (request, options, call) ->
            deployResources(
                request, false, options, call, DeploymentResponses::describeDeployment));
    addMethod(
        DEPLOY_CHANGED_METHOD,
        (request, options, call) ->
            deployResources(request, true, options, call, DeploymentResponses::describeDeployment));
    return service.build();
  }

  private void addJobMethods() {
    service.addMethod(
        GatewayGrpc.getActivateJobsMethod(), (call, _) -> new JobCalls.PollListener(api, call));
    service.addMethod(
        GatewayGrpc.getStreamActivatedJobsMethod(),
        (call, _) -> new JobCalls.StreamListener(api, call));
    addCommand(
        GatewayGrpc.getCompleteJobMethod(),
        Commands::completeJob,
        response -> CompleteJobResponse.getDefaultInstance());
    addCommand(
        GatewayGrpc.getFailJobMethod(),
        Commands::failJob,
        response -> FailJobResponse.getDefaultInstance());
    addCommand(
        GatewayGrpc.getThrowErrorMethod(),
        Commands::throwError,
        response -> ThrowErrorResponse.getDefaultInstance());
    addCommand(
        GatewayGrpc.getUpdateJobRetriesMethod(),
        Commands::updateJobRetries,
        response -> UpdateJobRetriesResponse.getDefaultInstance());
    addCommand(
        GatewayGrpc.getUpdateJobTimeoutMethod(),
        Commands::updateJobTimeout,
        response -> UpdateJobTimeoutResponse.getDefaultInstance());
  }

  @SuppressWarnings("deprecation") // Older clients deploy through this method.
  private void addDeployProcess() {
    addMethod(
        GatewayGrpc.getDeployProcessMethod(),
        (request, options, call) -> {
          DeployResourceRequest.Builder resources = DeployResourceRequest.newBuilder();
          for (GatewayOuterClass.ProcessRequestObject process : request.getProcessesList()) {
            resources
                .addResourcesBuilder()
                .setName(process.getName())
                .setContent(process.getDefinition());
          }
          deployResources(
              resources.build(),
              false,
              options,
              call,
              deployment ->
                  GatewayOuterClass.DeployProcessResponse.newBuilder()
                      .setKey(deployment.getDeploymentKey())
                      .addAllProcesses(
                          DeploymentResponses.describeDeployment(deployment)
                              .getDeploymentsList()
                              .stream()
                              .filter(GatewayOuterClass.Deployment::hasProcess)
                              .map(GatewayOuterClass.Deployment::getProcess)
                              .toList())
                      .build());
        });
  }

  private <Q, R> void addMethod(
      MethodDescriptor<Q, R> method, GrpcCalls.RequestHandler<Q, R> handler) {
    service.addMethod(method, GrpcCalls.createHandler(handler));
  }

  private <Q, R> void addCommand(
      MethodDescriptor<Q, R> method,
      Function<Q, Request> command,
      Function<Response, R> translation) {
    addMethod(
        method,
        (request, options, call) ->
            api.submitCommand(
                command.apply(request),
                options,
                result -> GrpcCalls.sendResult(call, result, translation)));
  }

  private void createInstance(
      CreateProcessInstanceRequest request,
      CallOptions options,
      GrpcCall<?, CreateProcessInstanceResponse> call) {
    api.createInstance(
        Commands.createInstance(request, List.of()),
        false,
        options,
        result -> GrpcCalls.sendResult(call, result, Responses::describeCreation));
  }

  private void createWithResult(
      CreateProcessInstanceWithResultRequest request,
      CallOptions options,
      GrpcCall<?, CreateProcessInstanceWithResultResponse> call) {
    long timeoutMillis =
        Math.min(
            options.timeoutMillis(), ClientApi.getResultTimeoutMillis(request.getRequestTimeout()));
    api.createInstance(
        Commands.createInstance(request.getRequest(), request.getFetchVariablesList()),
        true,
        options.withTimeoutMillis(timeoutMillis),
        result -> {
          if (GrpcCalls.getCode(result) == Status.Code.DEADLINE_EXCEEDED
              && GrpcCalls.isNodeClient(call)) {
            // That SDK repeats a call without limit after this status, and each repeat would start
            // another instance.
            GrpcCalls.sendStatus(call, Status.Code.INTERNAL, result.response().getErrorMessage());
          } else {
            GrpcCalls.sendResult(call, result, Responses::describeResult);
          }
        });
  }

  private <R> void deployResources(
      DeployResourceRequest request,
      boolean keepsUnchangedVersions,
      CallOptions options,
      GrpcCall<?, R> call,
      Function<Deployment, R> translation) {
    ReplyQueue replies = api.getReplyQueue();
    deployer.deployResources(
        request,
        keepsUnchangedVersions,
        options,
        result ->
            replies.runOnIoThread(() ->
                GrpcCalls.sendResult(
                    call, result.call(), response -> translation.apply(result.deployment()))));
  }

  private void deleteResource(
      DeleteResourceRequest request,
      CallOptions options,
      GrpcCall<?, DeleteResourceResponse> call) {
    DeleteResourceResponse deleted =
        DeleteResourceResponse.newBuilder()
            .setResourceKey(Long.toString(request.getResourceKey()))
            .build();
    ReplyQueue replies = api.getReplyQueue();
    deployer.deleteResource(
        request,
        options,
        result -> replies.runOnIoThread(() -> GrpcCalls.sendResult(call, result, _ -> deleted)));
  }

  private void evaluateDecision(
      EvaluateDecisionRequest request,
      CallOptions options,
      GrpcCall<?, EvaluateDecisionResponse> call) {
    decisions.evaluateDecision(
        request,
        options,
        response -> GrpcCalls.sendResponse(call, response),
        // gateway.proto specifies INVALID_ARGUMENT for an unknown decision.
        failure ->
            GrpcCalls.sendFailure(
                call,
                failure.outcome() == Outcome.NOT_FOUND
                    ? new CallResult(Outcome.INVALID_ARGUMENT, failure.response())
                    : failure));
  }

  private void sendTopology(GrpcCall<?, TopologyResponse> call) {
    api.getTopology(
        topology -> GrpcCalls.sendResponse(call, topology),
        failure -> GrpcCalls.sendFailure(call, failure));
  }
}
