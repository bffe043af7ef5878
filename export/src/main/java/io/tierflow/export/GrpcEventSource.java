package io.tierflow.export;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.tierflow.history.stream.EventSource;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.protocol.event.AcknowledgeRequest;
import io.tierflow.protocol.event.AcknowledgeResponse;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Calls tierflow.v1.Events. Each new stream uses the next gateway, since any of them may be down.
 */
public final class GrpcEventSource implements EventSource {
  static final MethodDescriptor<ReadRequest, ReadResponse> READ =
      describeMethod(
          "Read",
          MethodType.SERVER_STREAMING,
          ReadRequest.getDefaultInstance(),
          ReadResponse.getDefaultInstance());
  static final MethodDescriptor<AcknowledgeRequest, AcknowledgeResponse> ACKNOWLEDGE =
      describeMethod(
          "Acknowledge",
          MethodType.UNARY,
          AcknowledgeRequest.getDefaultInstance(),
          AcknowledgeResponse.getDefaultInstance());

  private static final Set<Status.Code> PERMANENT_CODES =
      Set.of(
          Status.Code.INVALID_ARGUMENT,
          Status.Code.FAILED_PRECONDITION,
          Status.Code.PERMISSION_DENIED,
          Status.Code.UNAUTHENTICATED,
          Status.Code.UNIMPLEMENTED);

  private final List<ManagedChannel> channels;
  private int channelIndex;

  /** The caller closes {@code channels}, which carry the credentials. */
  public GrpcEventSource(List<ManagedChannel> channels) {
    this.channels = List.copyOf(channels);
    this.channelIndex = channels.size() - 1;
  }

  @Override
  public EventStream openStream(ReadRequest request) {
    channelIndex = (channelIndex + 1) % channels.size();
    return new GrpcStream(
        channels.get(channelIndex),
        ClientCalls.blockingV2ServerStreamingCall(
            channels.get(channelIndex), READ, CallOptions.DEFAULT, request));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The next acknowledgement replaces a lost one.
  public void sendAcknowledgement(AcknowledgeRequest request) {
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(10, SECONDS);
    ClientCalls.futureUnaryCall(channels.get(channelIndex).newCall(ACKNOWLEDGE, options), request);
  }

  /** Throws {@link PermanentFailureException} unless a repeat of the call may succeed. */
  public static IOException requireTransientFailure(StatusException failure) {
    if (PERMANENT_CODES.contains(failure.getStatus().getCode())) {
      throw new PermanentFailureException(
          "The cluster refuses the stream of events: " + failure.getMessage(), failure);
    }
    return new IOException("The stream of events failed: " + describeCauses(failure), failure);
  }

  /** The outer message alone often names no cause, as with a certificate that is not trusted. */
  static String describeCauses(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .map(cause -> cause.getMessage() == null ? cause.toString() : cause.getMessage())
        .distinct()
        .collect(Collectors.joining(": "));
  }

  private static <Q extends Message, R extends Message> MethodDescriptor<Q, R> describeMethod(
      String name, MethodType type, Q request, R response) {
    return MethodDescriptor.newBuilder(
            ProtoUtils.marshaller(request), ProtoUtils.marshaller(response))
        .setFullMethodName("tierflow.v1.Events/" + name)
        .setType(type)
        .build();
  }

  private record GrpcStream(ManagedChannel channel, BlockingClientCall<?, ReadResponse> call)
      implements EventStream {
    @Override
    public @Nullable ReadResponse pollResponse(Duration timeout)
        throws IOException, InterruptedException {
      try {
        ReadResponse response = call.read(timeout.toNanos(), NANOSECONDS);
        if (response == null) {
          throw new IOException("The gateway has ended the stream of events");
        }
        return response;
      } catch (TimeoutException e) {
        return null;
      } catch (StatusException e) {
        throw requireTransientFailure(e);
      }
    }

    @Override
    public void close() {
      call.cancel("The consumer has closed the stream", null);
      // Behind a load balancer, only a new connection can reach another node.
      channel.enterIdle();
    }
  }
}
