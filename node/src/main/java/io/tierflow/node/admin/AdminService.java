package io.tierflow.node.admin;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.tierflow.node.core.NodeCore;
import io.tierflow.protocol.Fencing;
import io.tierflow.protocol.Histories;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ClusterViewRequest;
import io.tierflow.protocol.schema.ConfirmDiskRequest;
import io.tierflow.protocol.schema.ContinueWithoutRequest;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.InitClusterResponse;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.EventLoop;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The gRPC service behind the operator commands. */
public final class AdminService {
  public static final String SERVICE_NAME = "tierflow.v1.Admin";
  public static final long CONTROL_TIMEOUT_MILLIS = 15_000;

  public static final MethodDescriptor<ClusterViewRequest, ClusterView> GET_CLUSTER_VIEW =
      describeMethod(
          "GetClusterView",
          ClusterViewRequest.getDefaultInstance(),
          ClusterView.getDefaultInstance());
  public static final MethodDescriptor<ControlRequest, ControlResponse> SUBMIT_OPERATION =
      describeMethod(
          "SubmitOperation",
          ControlRequest.getDefaultInstance(),
          ControlResponse.getDefaultInstance());

  /** The node that receives the call trusts its system clock, and returns that clock's millis. */
  public static final MethodDescriptor<Empty, Int64Value> CONFIRM_TIME =
      describeMethod("ConfirmTime", Empty.getDefaultInstance(), Int64Value.getDefaultInstance());

  /** Asks for the creation of a cluster. The caller repeats it until the response names one. */
  public static final MethodDescriptor<Empty, InitClusterResponse> INIT_CLUSTER =
      describeMethod(
          "InitCluster", Empty.getDefaultInstance(), InitClusterResponse.getDefaultInstance());

  /** Applies to the node that receives the call. */
  public static final MethodDescriptor<ConfirmDiskRequest, ControlResponse> CONFIRM_DISK =
      describeMethod(
          "ConfirmDisk",
          ConfirmDiskRequest.getDefaultInstance(),
          ControlResponse.getDefaultInstance());

  /** Applies to the node that receives the call. */
  public static final MethodDescriptor<ContinueWithoutRequest, ControlResponse> CONTINUE_WITHOUT =
      describeMethod(
          "ContinueWithout",
          ContinueWithoutRequest.getDefaultInstance(),
          ControlResponse.getDefaultInstance());

  private AdminService() {}

  public static ServerServiceDefinition createService(EventLoop loop, NodeCore core) {
    return ServerServiceDefinition.builder(SERVICE_NAME)
        .addMethod(GET_CLUSTER_VIEW, createHandler(loop, core::collectClusterView))
        .addMethod(
            SUBMIT_OPERATION,
            createHandler(
                loop,
                (ControlRequest request, Consumer<ControlResponse> callback) ->
                    submitOperation(
                        core::getMetadata,
                        (next, onResponse) ->
                            core.getControlPlane()
                                .submitRequest(next, CONTROL_TIMEOUT_MILLIS, onResponse),
                        request,
                        callback)))
        .addMethod(
            CONFIRM_TIME,
            createHandler(
                loop,
                (Empty _, Consumer<Int64Value> callback) ->
                    callback.accept(Int64Value.of(loop.getWallClock().confirmSystemClock()))))
        .addMethod(
            INIT_CLUSTER,
            createHandler(
                loop,
                (Empty _, Consumer<InitClusterResponse> callback) ->
                    callback.accept(core.getControlPlane().initCluster())))
        .addMethod(
            CONFIRM_DISK,
            createHandler(
                loop,
                (ConfirmDiskRequest request, Consumer<ControlResponse> callback) ->
                    core.getRecoveryCommands().confirmDisk(request, callback)))
        .addMethod(
            CONTINUE_WITHOUT,
            createHandler(
                loop,
                (ContinueWithoutRequest request, Consumer<ControlResponse> callback) ->
                    core.getRecoveryCommands().continueWithout(request, callback)))
        .build();
  }

  private static <Q, R> ServerCallHandler<Q, R> createHandler(
      EventLoop loop, BiConsumer<Q, Consumer<R>> operation) {
    return ServerCalls.asyncUnaryCall((request, observer) -> {
      // With a handler set, an answer to a cancelled call is dropped instead of throwing on the
      // loop.
      ((ServerCallStreamObserver<R>) observer).setOnCancelHandler(() -> {});
      loop.execute(() ->
          operation.accept(
              request,
              response -> {
                observer.onNext(response);
                observer.onCompleted();
              }));
    });
  }

  private static <Q extends Message, R extends Message> MethodDescriptor<Q, R> describeMethod(
      String name, Q request, R response) {
    return MethodDescriptor.newBuilder(
            ProtoUtils.marshaller(request), ProtoUtils.marshaller(response))
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, name))
        .build();
  }

  /**
   * A control leader of 0.4.0 lacks the refusals, and this node's metadata can be outdated. The
   * response to a query of that leader follows once this node has the leader's metadata.
   */
  static void submitOperation(
      Supplier<Metadata> metadata,
      BiConsumer<ControlRequest, Consumer<ControlResponse>> control,
      ControlRequest request,
      Consumer<ControlResponse> callback) {
    Runnable submitUnlessRefused =
        () -> {
          String refusal = findRefusal(metadata.get(), request);
          if (refusal == null) {
            control.accept(request, callback);
          } else {
            callback.accept(
                ControlResponse.newBuilder()
                    .setStatus(ControlResponse.Status.REFUSED)
                    .setErrorMessage(refusal)
                    .build());
          }
        };
    boolean isRefusable =
        request.hasScheduleBackups()
            || request.hasDrainNodeId()
            || request.hasRemoveNodeId()
            || request.getHistory().getConfigure().hasIndexNodeId();
    if (!isRefusable || metadata.get().getFeatureLevel() >= Fencing.FEATURE_LEVEL) {
      submitUnlessRefused.run();
      return;
    }
    control.accept(
        ControlRequest.newBuilder()
            .setGetStatus(ControlRequest.GetStatus.getDefaultInstance())
            .build(),
        response -> {
          if (response.getStatus() == ControlResponse.Status.OK) {
            submitUnlessRefused.run();
          } else {
            callback.accept(response);
          }
        });
  }

  /** Returns why this node does not pass {@code request} to the control leader, or null. */
  static @Nullable String findRefusal(Metadata metadata, ControlRequest request) {
    if (request.hasDeploy()) {
      return "Use DeployResource, which validates the resources";
    }
    return request.hasScheduleBackups()
        ? Fencing.findScheduleRefusal(metadata, request.getScheduleBackups())
        : Histories.findMoveRefusal(metadata, request);
  }
}
