package io.tierflow.cli;

import com.google.common.base.Throwables;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.tierflow.loadtest.client.Credentials;
import io.tierflow.node.admin.AdminService;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ClusterViewRequest;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Calls the first reachable node of a list. */
final class AdminClient implements AutoCloseable {
  private static final long VIEW_TIMEOUT_MILLIS = 5000;

  private final List<String> addresses;
  private final Credentials credentials;
  private final Map<String, ManagedChannel> channelByAddress = new HashMap<>();

  AdminClient(List<String> addresses, Credentials credentials) {
    this.credentials = credentials;
    this.addresses = addresses;
  }

  ClusterView getClusterView(ClusterViewRequest request) {
    return callAnyNode(AdminService.GET_CLUSTER_VIEW, request, VIEW_TIMEOUT_MILLIS);
  }

  ClusterView getClusterView() {
    return getClusterView(ClusterViewRequest.getDefaultInstance());
  }

  ControlResponse submitOperation(ControlRequest.Builder request) {
    return requireSuccess(
        callAnyNode(
            AdminService.SUBMIT_OPERATION,
            request.build(),
            AdminService.CONTROL_TIMEOUT_MILLIS + VIEW_TIMEOUT_MILLIS));
  }

  static ControlResponse requireSuccess(ControlResponse response) {
    return switch (response.getStatus()) {
      case OK -> response;
      case TIMEOUT ->
          throw new CommandException(
              "The control group did not answer, and the outcome is unknown. Check 'tierflow status'");
      default -> throw new CommandException(response.getErrorMessage());
    };
  }

  /** Tries the next node only if the call was not delivered, or cannot have changed anything. */
  <Q, R> R callAnyNode(MethodDescriptor<Q, R> method, Q request, long timeoutMillis) {
    List<String> failures = new ArrayList<>();
    for (String address : addresses) {
      try {
        return ClientCalls.blockingUnaryCall(
            channelByAddress.computeIfAbsent(address, this::openChannel),
            method,
            CallOptions.DEFAULT.withDeadlineAfter(timeoutMillis, TimeUnit.MILLISECONDS),
            request);
      } catch (StatusRuntimeException failure) {
        Status status = failure.getStatus();
        if (status.getCode() == Status.Code.UNAUTHENTICATED
            || status.getCode() == Status.Code.PERMISSION_DENIED) {
          throw new CommandException(
              "%s answered %s. Pass the operator's token with --token-file"
                  .formatted(address, failure.getMessage()));
        }
        if (status.getCode() != Status.Code.UNAVAILABLE
            && !method.equals(AdminService.GET_CLUSTER_VIEW)) {
          throw new CommandException(address + " answered " + failure.getMessage());
        }
        failures.add(address + ": " + Throwables.getRootCause(failure).getMessage());
        // A failed channel waits for its reconnect backoff; a new one connects at once.
        Objects.requireNonNull(channelByAddress.remove(address)).shutdownNow();
      }
    }
    throw new CommandException(
        "No node answered (%s). Start the cluster, or pass the gRPC address of a node with --address. A cluster with TLS requires --ca-file and --token-file"
            .formatted(String.join("; ", failures)));
  }

  @Override
  public void close() {
    channelByAddress.values().forEach(ManagedChannel::shutdownNow);
  }

  private ManagedChannel openChannel(String address) {
    if (!address.matches("\\S+:\\d{1,5}")) {
      throw new CommandException("--address must be HOST:PORT, but is '" + address + "'");
    }
    return credentials
        .configureChannel(NettyChannelBuilder.forTarget("dns:///" + address))
        .maxInboundMessageSize(Integer.MAX_VALUE)
        .build();
  }
}
