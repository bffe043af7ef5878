package io.tierflow.cli;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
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
import io.tierflow.protocol.schema.NodeStatus;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Calls the first node of a list that answers. */
public final class AdminClient implements AutoCloseable {
  private static final long VIEW_TIMEOUT_MILLIS = 5000;
  private static final Metadata.Key<String> CONTENT_TYPE =
      Metadata.Key.of("content-type", Metadata.ASCII_STRING_MARSHALLER);

  /** It logs a stack trace for each name that does not resolve, which the commands report too. */
  private static final Logger CHANNEL_LOG = Logger.getLogger("io.grpc.internal.ManagedChannelImpl");

  static {
    CHANNEL_LOG.setLevel(Level.SEVERE);
  }

  record Answer<R>(String address, R response) {}

  /** None of the addresses has answered. */
  static final class NoAnswerException extends CommandException {
    private NoAnswerException(String causes) {
      super(
          "No node answered (%s). Start the cluster, or pass the gRPC address of a node with --address. A cluster with TLS requires --ca-file and --token-file"
              .formatted(causes));
    }
  }

  private final List<String> addresses;
  private final Credentials credentials;
  private final Map<String, ManagedChannel> channelByAddress = new HashMap<>();

  public AdminClient(List<String> addresses, Credentials credentials) {
    this.credentials = credentials;
    this.addresses = addresses;
  }

  ClusterView getClusterView(ClusterViewRequest request) {
    return queryMember(request).response();
  }

  ClusterView getClusterView() {
    return getClusterView(ClusterViewRequest.getDefaultInstance());
  }

  /** Returns the gRPC address of each node that answers, by node id. */
  Map<Integer, String> findRunningNodes() {
    Answer<ClusterView> answer = queryMember(ClusterViewRequest.getDefaultInstance());
    // The only member has answered itself, possibly through a forwarded port.
    boolean isOnlyMember = answer.response().getMetadata().getMembersCount() <= 1;
    Map<Integer, String> addressByNodeId = new TreeMap<>();
    for (NodeStatus node : answer.response().getNodesList()) {
      addressByNodeId.put(
          node.getNodeId(), isOnlyMember ? answer.address() : node.getGrpcAddress());
    }
    return addressByNodeId;
  }

  /** The empty metadata of a node that has not joined would look like the cluster's. */
  ClusterView getMemberView() {
    ClusterView view = getClusterView();
    if (view.getMetadata().getClusterId() == 0) {
      throw new CommandException(
          "The node has not joined a cluster. Pass a member's address with --address");
    }
    return view;
  }

  /** As {@link #getMemberView}, for a command that prints the view. */
  ClusterView getMemberView(PrintWriter warnings) {
    ClusterView view = getMemberView();
    if (!view.hasControlStatus()) {
      warnings.println("Warning: no control leader has answered, so this may be outdated");
      warnings.flush();
    }
    return view;
  }

  /** Returns the view of the node at {@code address}. */
  ClusterView queryNode(String address) {
    return callNode(
        address,
        AdminService.GET_CLUSTER_VIEW,
        ClusterViewRequest.getDefaultInstance(),
        VIEW_TIMEOUT_MILLIS);
  }

  ControlResponse submitOperation(ControlRequest.Builder request) {
    return requireSuccess(sendOperation(request));
  }

  ControlResponse sendOperation(ControlRequest.Builder request) {
    String address = queryMember(ClusterViewRequest.getDefaultInstance()).address();
    return callNode(
        address,
        AdminService.SUBMIT_OPERATION,
        request.build(),
        AdminService.CONTROL_TIMEOUT_MILLIS + VIEW_TIMEOUT_MILLIS);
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

  /** Avoids a node that has not joined or is cut off, which cannot reach the control group. */
  Answer<ClusterView> queryMember(ClusterViewRequest request) {
    return queryAnyNode(
        AdminService.GET_CLUSTER_VIEW,
        request,
        view ->
            view.hasControlStatus()
                || countReachedMembers(view) > view.getMetadata().getMembersCount() / 2,
        AdminClient::countReachedMembers);
  }

  private static int countReachedMembers(ClusterView view) {
    return view.getMetadata().getClusterId() == 0 ? 0 : view.getNodesCount();
  }

  /** Tries each node in turn, so {@code method} must not change anything. */
  <Q, R> Answer<R> queryAnyNode(MethodDescriptor<Q, R> method, Q request) {
    return queryAnyNode(method, request, _ -> true, _ -> 0);
  }

  /** Returns the first preferred answer, or else the first with the highest rank. */
  private <Q, R> Answer<R> queryAnyNode(
      MethodDescriptor<Q, R> method, Q request, Predicate<R> isPreferred, ToIntFunction<R> rank) {
    List<Answer<R>> answers = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    boolean hasAnswer = false;
    for (String address : addresses) {
      try {
        answers.add(
            new Answer<>(address, sendRequest(address, method, request, VIEW_TIMEOUT_MILLIS)));
        if (isPreferred.test(answers.getLast().response())) {
          return answers.getLast();
        }
      } catch (StatusRuntimeException failure) {
        hasAnswer |= isAnswer(failure);
        failures.add(describeFailure(address, failure));
      }
    }
    if (!answers.isEmpty()) {
      return Collections.max(
          answers, Comparator.comparingInt(answer -> rank.applyAsInt(answer.response())));
    }
    String causes = String.join("; ", failures);
    throw hasAnswer ? new CommandException(causes) : new NoAnswerException(causes);
  }

  /** Sends {@code request} once: a repeat after a lost response is a duplicate, or is refused. */
  public <Q, R> R callNode(
      String address, MethodDescriptor<Q, R> method, Q request, long timeoutMillis) {
    try {
      return sendRequest(address, method, request, timeoutMillis);
    } catch (StatusRuntimeException failure) {
      String cause = describeFailure(address, failure);
      throw new CommandException(
          isAnswer(failure)
              ? cause
              : "No response arrived (%s), so the outcome is unknown".formatted(cause));
    }
  }

  /** Returns one channel per address, which {@link #close} closes. */
  List<ManagedChannel> openChannels() {
    return addresses.stream()
        .map(address -> channelByAddress.computeIfAbsent(address, this::openChannel))
        .toList();
  }

  @Override
  public void close() {
    channelByAddress.values().forEach(ManagedChannel::shutdownNow);
  }

  private <Q, R> R sendRequest(
      String address, MethodDescriptor<Q, R> method, Q request, long timeoutMillis) {
    try {
      return ClientCalls.blockingUnaryCall(
          channelByAddress.computeIfAbsent(address, this::openChannel),
          method,
          CallOptions.DEFAULT.withDeadlineAfter(timeoutMillis, TimeUnit.MILLISECONDS),
          request);
    } catch (StatusRuntimeException failure) {
      // A failed channel waits for its reconnect backoff; a new one connects at once.
      Objects.requireNonNull(channelByAddress.remove(address)).shutdownNow();
      Status.Code code = failure.getStatus().getCode();
      if (code == Status.Code.UNAUTHENTICATED || code == Status.Code.PERMISSION_DENIED) {
        throw new CommandException(
            describeFailure(address, failure) + ". Pass the operator's token with --token-file");
      }
      throw failure;
    }
  }

  /** A status that the channel or an HTTP proxy has generated has no gRPC content type. */
  private static boolean isAnswer(StatusRuntimeException failure) {
    Metadata trailers = failure.getTrailers();
    String contentType = trailers == null ? null : trailers.get(CONTENT_TYPE);
    return contentType != null && contentType.startsWith("application/grpc");
  }

  private static String describeFailure(String address, StatusRuntimeException failure) {
    return address
        + (isAnswer(failure) ? " answered " : ": ")
        + Throwables.getRootCause(failure).getMessage();
  }

  private ManagedChannel openChannel(String address) {
    NettyChannelBuilder builder;
    try {
      HostAndPort target = HostAndPort.fromString(address);
      builder = NettyChannelBuilder.forAddress(target.getHost(), target.getPort());
    } catch (IllegalArgumentException | IllegalStateException invalid) {
      throw new CommandException(
          "--address must be HOST:PORT or [IPV6]:PORT, with a port up to 65535, but is '%s'"
              .formatted(address));
    }
    return credentials.configureChannel(builder).maxInboundMessageSize(Integer.MAX_VALUE).build();
  }
}
