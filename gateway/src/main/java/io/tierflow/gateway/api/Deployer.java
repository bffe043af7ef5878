package io.tierflow.gateway.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.tierflow.bpmn.BpmnCompiler;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.gateway.core.CallResult;
import io.tierflow.gateway.core.Outcome;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.Response;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Compiles resources on the background pool, and has the control tier order them. Thread-safe. */
public final class Deployer {
  private static final int MAX_PENDING_BYTES = 8 * Limits.MAX_PAYLOAD_BYTES;
  private static final int DEPLOYMENT_OVERHEAD_BYTES = 32 << 10;
  private static final int MAX_RESOURCES = 1000;

  /** Submits a request to the control tier, and calls back once on any thread. */
  public interface Submitter {
    void submitDeployment(
        ControlRequest request, long timeoutMillis, Consumer<ControlResponse> callback);
  }

  /** The deployment is empty unless the result is OK. */
  public record Result(CallResult call, Deployment deployment) {
    static Result createFailure(Outcome outcome, String message) {
      return new Result(
          CallResult.createFailure(outcome, message), Deployment.getDefaultInstance());
    }
  }

  private final ProcessCache processCache;
  private final Executor backgroundPool;
  private final Submitter control;
  private final Semaphore freeBytes = new Semaphore(MAX_PENDING_BYTES);

  public Deployer(ProcessCache processCache, Executor backgroundPool, Submitter control) {
    this.processCache = processCache;
    this.backgroundPool = backgroundPool;
    this.control = control;
  }

  /** Deploys all resources or none. Calls back on any thread. */
  public void deployResources(
      DeployResourceRequest request, long timeoutMillis, Consumer<Result> callback) {
    Checks.checkTenant(request.getTenantId());
    Checks.requireCondition(
        request.getResourcesCount() > 0 && request.getResourcesCount() <= MAX_RESOURCES,
        "A deployment must have 1 to " + MAX_RESOURCES + " resources");
    int contentBytes = 0;
    for (GatewayOuterClass.Resource resource : request.getResourcesList()) {
      Checks.requireName("A resource's name", resource.getName());
      Checks.requireCondition(
          !resource.getName().endsWith(".dmn") && !resource.getName().endsWith(".form"),
          "Resource '%s': decisions and forms are not supported. Deploy only BPMN files"
              .formatted(resource.getName()));
      contentBytes += resource.getContent().size();
    }
    Checks.checkPayloadSize("The deployment", contentBytes);
    int reservedBytes = contentBytes + DEPLOYMENT_OVERHEAD_BYTES;
    if (!freeBytes.tryAcquire(reservedBytes)) {
      callback.accept(new Result(ClientApi.QUEUE_FULL, Deployment.getDefaultInstance()));
      return;
    }
    Consumer<Result> finish =
        result -> {
          freeBytes.release(reservedBytes);
          callback.accept(result);
        };
    long startNanos = System.nanoTime();
    backgroundPool.execute(() -> {
      try {
        ControlRequest order =
            ControlRequest.newBuilder().setDeploy(compileDeployment(request)).build();
        long elapsedMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        control.submitDeployment(
            order,
            Math.clamp(timeoutMillis - elapsedMillis, 1, Limits.MAX_RETRY_MILLIS),
            response -> finish.accept(translateResponse(response)));
      } catch (InvalidModelException e) {
        finish.accept(
            Result.createFailure(Outcome.INVALID_ARGUMENT, String.valueOf(e.getMessage())));
      }
    });
  }

  private Deployment compileDeployment(DeployResourceRequest request) throws InvalidModelException {
    Deployment.Builder deployment = Deployment.newBuilder();
    Set<String> processIds = new HashSet<>();
    for (GatewayOuterClass.Resource source : request.getResourcesList()) {
      Resource.Builder resource =
          deployment
              .addResourcesBuilder()
              .setName(source.getName())
              .setContent(source.getContent());
      List<ExecutableProcess> processes =
          processCache.getOrCompile(source.getName(), source.getContent().toByteArray());
      resource.setIndexTables(ByteString.copyFrom(BpmnCompiler.encodeIndexTables(processes)));
      for (ExecutableProcess process : processes) {
        if (!processIds.add(process.getId())) {
          throw new InvalidModelException(
              source.getName(), "the deployment defines process '" + process.getId() + "' twice");
        }
        resource.addProcessesBuilder().setProcessId(process.getId());
      }
    }
    return deployment.build();
  }

  private static Result translateResponse(ControlResponse response) {
    return switch (response.getStatus()) {
      case OK ->
          new Result(
              new CallResult(Outcome.OK, Response.getDefaultInstance()), response.getDeployment());
      case REFUSED -> Result.createFailure(Outcome.FAILED_PRECONDITION, response.getErrorMessage());
      case OVERLOADED -> new Result(ClientApi.QUEUE_FULL, Deployment.getDefaultInstance());
      default ->
          Result.createFailure(
              Outcome.UNKNOWN,
              "The deployment was not confirmed in time. Deploying the same resources again is safe");
    };
  }
}
