package io.tierflow.gateway.grpc;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.ClientConnection;
import io.tierflow.gateway.connections.ConnectionLimiter;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.connections.RequestInput;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the messages that gRPC buffers for all calls. HTTP/2 flow control does not, because gRPC
 * reopens the window for each part of a message that the call has requested. Only a tracer sees
 * those parts. The single request of a call stays buffered until the client half-closes, and the
 * single response until the client has read it.
 */
public final class MessageLimiter extends ServerStreamTracer.Factory {
  private static final String HEALTH_METHOD_PREFIX = GrpcAuthorizer.HEALTH_SERVICE_NAME + "/";
  private static final Context.Key<CallTracer> TRACER = Context.key("tracer");

  private final BufferBudget uploads;
  private final BufferBudget responses;
  private final ConnectionLimiter connections;

  public MessageLimiter(
      BufferBudget uploads, BufferBudget responses, ConnectionLimiter connections) {
    this.uploads = uploads;
    this.responses = responses;
    this.connections = connections;
  }

  /** Uncounts the current call's single request. Otherwise it counts until the call ends. */
  static void releaseRequest() {
    TRACER.get().upload.releaseBytes();
  }

  /**
   * If a request of the current feed exceeds a limit, the rest of its input is discarded, and
   * {@code listener} must close the call with the status.
   */
  static void setRefusalListener(Consumer<Status> listener) {
    TRACER.get().refusalListener = listener;
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String fullMethodName, Metadata headers) {
    return new CallTracer(fullMethodName.startsWith(HEALTH_METHOD_PREFIX));
  }

  private final class CallTracer extends ServerStreamTracer {
    private final BufferBudget.Transfer upload = uploads.createTransfer(this::closeConnection);

    /** Such a call needs no token, and has a budget of its connection instead. */
    private final boolean isHealthCall;

    private BufferBudget.@Nullable Transfer response;
    private volatile @Nullable ServerCallInfo<?, ?> call;
    private MethodType type = MethodType.UNKNOWN;
    private long messageBytes;
    private final @Nullable RequestInput input =
        RequestInput.CURRENT.isBound() ? RequestInput.CURRENT.get() : null;
    private @Nullable Consumer<Status> refusalListener;

    /** gRPC still reports a response to a cancelled call, and nothing would release its bytes. */
    private boolean isClosed;

    CallTracer(boolean isHealthCall) {
      this.isHealthCall = isHealthCall;
    }

    @Override
    public Context filterContext(Context context) {
      return context.withValue(TRACER, this);
    }

    @Override
    public void serverCallStarted(ServerCallInfo<?, ?> startedCall) {
      call = startedCall;
      type = startedCall.getMethodDescriptor().getType();
    }

    @Override
    public void inboundMessage(int sequence) {
      messageBytes = 0;
    }

    @Override
    public void inboundWireSize(long partBytes) {
      messageBytes += partBytes;
      boolean isWithinBudget = isClosed || isHealthCall || upload.reserveBytes(partBytes);
      if (messageBytes > RequestParsing.MAX_MESSAGE_BYTES) {
        // gRPC's own limit answers RESOURCE_EXHAUSTED, which clients retry without end.
        refuseMessage(
            Status.INVALID_ARGUMENT.withDescription(
                RequestParsing.describeSizeLimit(RequestParsing.MAX_MESSAGE_BYTES)));
      } else if (!isWithinBudget) {
        refuseMessage(Status.RESOURCE_EXHAUSTED.withDescription(BufferBudget.REFUSAL));
      }
    }

    private void refuseMessage(Status status) {
      if (input == null || refusalListener == null) {
        upload.releaseBytes();
        // The deframer frees its buffers and sends the status.
        throw status.asRuntimeException();
      }
      input.discardFrames();
      refusalListener.accept(status);
    }

    @Override
    public void inboundMessageRead(int sequence, long wireBytes, long uncompressedBytes) {
      if (!type.clientSendsOneMessage()) {
        upload.releaseBytes();
      }
    }

    /** Streams of jobs and feed results have bounds of their own. */
    @Override
    public void outboundWireSize(long sizeBytes) {
      if (!isClosed && type == MethodType.UNARY && sizeBytes >= BufferBudget.MIN_RESPONSE_BYTES) {
        response = responses.createTransfer(this::closeConnection);
        // It is too late to refuse this response, but it keeps later ones out.
        response.reserveBytes(sizeBytes);
      }
    }

    @Override
    public void streamClosed(Status status) {
      isClosed = true;
      upload.releaseBytes();
      if (response != null) {
        response.releaseBytes();
      }
    }

    /** gRPC cannot discard the buffers of a single call that it has already closed. */
    private void closeConnection() {
      ServerCallInfo<?, ?> startedCall = call;
      ClientConnection connection =
          startedCall == null ? null : connections.findConnection(startedCall.getAttributes());
      if (connection != null) {
        connection.closeChannel();
      }
    }
  }
}
