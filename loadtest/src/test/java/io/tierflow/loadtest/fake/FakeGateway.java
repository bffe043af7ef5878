package io.tierflow.loadtest.fake;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CancelProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CancelProcessInstanceResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CompleteJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CompleteJobResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.FailJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.FailJobResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.StreamActivatedJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyResponse;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tierflow.loadtest.fake.FakeEngine.Consumer;
import io.tierflow.loadtest.fake.FakeEngine.Defect;
import java.util.function.Supplier;

/** The gRPC API of a {@link FakeEngine}. */
final class FakeGateway extends GatewayGrpc.GatewayImplBase implements ServerInterceptor {
  private static final Context.Key<String> IDEMPOTENCY_KEY = Context.key("idempotency-key");

  private final FakeEngine engine;

  /** While set, commands are applied and their responses are withheld. */
  volatile boolean isSilent;

  FakeGateway(FakeEngine engine) {
    this.engine = engine;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String key = headers.get(Metadata.Key.of("idempotency-key", Metadata.ASCII_STRING_MARSHALLER));
    return Contexts.interceptCall(
        Context.current().withValue(IDEMPOTENCY_KEY, key), call, headers, next);
  }

  private <R> void runCommand(StreamObserver<R> observer, Supplier<R> command) {
    try {
      R response;
      synchronized (engine) {
        engine.refuseIf(Defect.REFUSE_COMMAND);
        response = command.get();
      }
      if (!isSilent) {
        observer.onNext(response);
        observer.onCompleted();
      }
    } catch (StatusRuntimeException e) {
      observer.onError(e);
    }
  }

  private <R> void runAction(StreamObserver<R> observer, R response, Runnable action) {
    runCommand(
        observer,
        () -> {
          action.run();
          return response;
        });
  }

  @Override
  public void topology(TopologyRequest request, StreamObserver<TopologyResponse> observer) {
    runCommand(observer, TopologyResponse::getDefaultInstance);
  }

  @Override
  public void deployResource(
      DeployResourceRequest request, StreamObserver<DeployResourceResponse> observer) {
    runCommand(observer, DeployResourceResponse::getDefaultInstance);
  }

  @Override
  public void createProcessInstance(
      CreateProcessInstanceRequest request,
      StreamObserver<CreateProcessInstanceResponse> observer) {
    runCommand(
        observer,
        () ->
            CreateProcessInstanceResponse.newBuilder()
                .setProcessInstanceKey(engine.createInstance(request, IDEMPOTENCY_KEY.get()))
                .build());
  }

  @Override
  public void cancelProcessInstance(
      CancelProcessInstanceRequest request,
      StreamObserver<CancelProcessInstanceResponse> observer) {
    runAction(
        observer,
        CancelProcessInstanceResponse.getDefaultInstance(),
        () -> engine.cancelInstance(request.getProcessInstanceKey()));
  }

  @Override
  public void publishMessage(
      PublishMessageRequest request, StreamObserver<PublishMessageResponse> observer) {
    runAction(
        observer,
        PublishMessageResponse.getDefaultInstance(),
        () -> engine.publishMessage(request));
  }

  @Override
  public void completeJob(
      CompleteJobRequest request, StreamObserver<CompleteJobResponse> observer) {
    runAction(
        observer,
        CompleteJobResponse.getDefaultInstance(),
        () -> engine.completeJob(request.getJobKey(), request.getVariables()));
  }

  @Override
  public void failJob(FailJobRequest request, StreamObserver<FailJobResponse> observer) {
    runAction(
        observer,
        FailJobResponse.getDefaultInstance(),
        () -> engine.failJob(request.getJobKey(), request.getRetries(), IDEMPOTENCY_KEY.get()));
  }

  @Override
  public void activateJobs(
      ActivateJobsRequest request, StreamObserver<ActivateJobsResponse> observer) {
    Consumer poll =
        new Consumer(
            request.getType(),
            request.getTimeout(),
            job -> {
              observer.onNext(ActivateJobsResponse.newBuilder().addJobs(job).build());
              observer.onCompleted();
              return false;
            });
    synchronized (engine) {
      addConsumer(observer, poll);
      if (request.getRequestTimeout() < 0 && engine.removeConsumer(poll)) {
        observer.onCompleted();
      }
    }
  }

  @Override
  public void streamActivatedJobs(
      StreamActivatedJobsRequest request, StreamObserver<ActivatedJob> observer) {
    addConsumer(
        observer,
        new Consumer(
            request.getType(),
            request.getTimeout(),
            job -> {
              observer.onNext(job);
              return true;
            }));
  }

  private void addConsumer(StreamObserver<?> observer, Consumer consumer) {
    ((ServerCallStreamObserver<?>) observer)
        .setOnCancelHandler(() -> {
          synchronized (engine) {
            engine.removeConsumer(consumer);
          }
        });
    synchronized (engine) {
      engine.addConsumer(consumer);
    }
  }
}
