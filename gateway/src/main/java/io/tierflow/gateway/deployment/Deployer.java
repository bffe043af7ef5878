package io.tierflow.gateway.deployment;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.MoreExecutors;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeleteResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.IdempotencyKeys;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Response;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Validates deployments, and has the control tier order them and deletions. Thread-safe. */
public final class Deployer {
  private static final Logger LOG = LoggerFactory.getLogger(Deployer.class);
  private static final int MAX_PENDING_BYTES = 8 * Limits.MAX_PAYLOAD_BYTES;
  private static final int DEPLOYMENT_OVERHEAD_BYTES = 32 << 10;
  private static final int RESOURCE_OVERHEAD_BYTES = 256;
  public static final int MAX_RESOURCES = 1000;

  public static final String RESOURCE_COUNT_LIMIT =
      "A deployment must have 1 to " + MAX_RESOURCES + " resources";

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
  private final IntSupplier featureLevel;

  /** Runs one validation at a time, which bounds their memory and leaves threads for installing. */
  private final Executor validator;

  private final Submitter control;
  private final Semaphore freeBytes = new Semaphore(MAX_PENDING_BYTES);

  public Deployer(
      ProcessCache processCache,
      IntSupplier featureLevel,
      Executor deploymentPool,
      Submitter control) {
    this.featureLevel = featureLevel;
    this.processCache = processCache;
    this.validator = MoreExecutors.newSequentialExecutor(deploymentPool);
    this.control = control;
  }

  /** Deploys all resources or none. Calls back on any thread. */
  public void deployResources(
      DeployResourceRequest request, CallOptions options, Consumer<Result> callback) {
    deployResources(request, false, options, callback);
  }

  /** Without {@code keepsUnchangedVersions}, one changed resource gives all a new version. */
  public void deployResources(
      DeployResourceRequest request,
      boolean keepsUnchangedVersions,
      CallOptions options,
      Consumer<Result> callback) {
    Checks.checkTenant(request.getTenantId());
    Checks.requireCondition(
        request.getResourcesCount() > 0 && request.getResourcesCount() <= MAX_RESOURCES,
        RESOURCE_COUNT_LIMIT);
    int contentBytes = 0;
    int nameBytes = 0;
    for (GatewayOuterClass.Resource resource : request.getResourcesList()) {
      Checks.requireName("A resource's name", resource.getName());
      contentBytes += resource.getContent().size();
      nameBytes += RESOURCE_OVERHEAD_BYTES + Character.BYTES * resource.getName().length();
    }
    Checks.checkPayloadSize("The deployment", contentBytes);
    int reservedBytes = contentBytes + nameBytes + DEPLOYMENT_OVERHEAD_BYTES;
    if (!freeBytes.tryAcquire(reservedBytes)) {
      callback.accept(new Result(ClientApi.QUEUE_FULL, Deployment.getDefaultInstance()));
      return;
    }
    Consumer<Result> finish =
        result -> {
          freeBytes.release(reservedBytes);
          callback.accept(result);
        };
    long deadlineNanos =
        System.nanoTime()
            + MILLISECONDS.toNanos(Math.min(options.timeoutMillis(), Limits.MAX_RETRY_MILLIS));
    validator.execute(() -> {
      DeploymentCompiler compiler = new DeploymentCompiler(processCache, featureLevel.getAsInt());
      Result failure = compileResources(request, compiler, deadlineNanos);
      if (failure == null) {
        submitRequest(
            ControlRequest.newBuilder()
                .setDeploy(
                    compiler.getDeployment().toBuilder()
                        .setKeepsUnchangedVersions(keepsUnchangedVersions)),
            options.withTimeoutMillis(NANOSECONDS.toMillis(deadlineNanos - System.nanoTime())),
            finish);
      } else {
        finish.accept(failure);
      }
    });
  }

  /** Calls back on any thread. */
  public void deleteResource(
      DeleteResourceRequest request, CallOptions options, Consumer<CallResult> callback) {
    Checks.requireAbsent("operationReference", request.getOperationReference() != 0);
    Checks.requireAbsent("deleteHistory", request.getDeleteHistory());
    submitRequest(
        ControlRequest.newBuilder().setDeleteDefinitionKey(request.getResourceKey()),
        options,
        result -> callback.accept(result.call()));
  }

  /** Returns null on success. */
  private static @Nullable Result compileResources(
      DeployResourceRequest request, DeploymentCompiler compiler, long deadlineNanos) {
    try {
      for (GatewayOuterClass.Resource resource : request.getResourcesList()) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          return Result.createFailure(
              Outcome.UNAVAILABLE, "The call timed out during validation. Nothing was deployed");
        }
        compiler.addResource(resource);
      }
      DeploymentReport report = compiler.finishReport();
      return report.getProblemCount() == 0
          ? null
          : Result.createFailure(Outcome.INVALID_ARGUMENT, report.describeRefusal());
    } catch (RuntimeException | StackOverflowError e) {
      LOG.error("The validation of a deployment failed", e);
      return Result.createFailure(Outcome.INTERNAL, "The validation failed. Nothing was deployed");
    }
  }

  private void submitRequest(
      ControlRequest.Builder request, CallOptions options, Consumer<Result> callback) {
    control.submitDeployment(
        IdempotencyKeys.applyKey(request.build(), options.idempotencyKey()),
        Math.clamp(options.timeoutMillis(), 1, Limits.MAX_RETRY_MILLIS),
        response -> callback.accept(translateResponse(response)));
  }

  private static Result translateResponse(ControlResponse response) {
    return switch (response.getStatus()) {
      case OK ->
          new Result(
              new CallResult(Outcome.OK, Response.getDefaultInstance()), response.getDeployment());
      case REFUSED -> Result.createFailure(Outcome.FAILED_PRECONDITION, response.getErrorMessage());
      case NOT_FOUND -> Result.createFailure(Outcome.NOT_FOUND, response.getErrorMessage());
      case OVERLOADED -> Result.createFailure(Outcome.OVERLOADED, response.getErrorMessage());
      case UNAVAILABLE -> Result.createFailure(Outcome.UNAVAILABLE, response.getErrorMessage());
      default ->
          new Result(
              CallResult.createRepeatableTimeout(
                  "The outcome is unknown: the call was not confirmed in time, and is safe to repeat (%s)"
                      .formatted(response.getErrorMessage())),
              Deployment.getDefaultInstance());
    };
  }
}
