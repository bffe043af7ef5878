package io.tierflow.gateway.grpc;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.ClientConnection;
import io.tierflow.gateway.connections.ConnectionLimiter;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the messages that gRPC buffers for all calls. HTTP/2 flow control does not, because gRPC
 * reopens the window for each part of a message that the call has requested. Only a tracer sees
 * those parts. The single request of a call stays buffered until the client half-closes, and the
 * single response until the client has read it.
 */
public final class MessageLimiter extends ServerStreamTracer.Factory {
  private static final Context.Key<BufferBudget.Transfer> UPLOAD = Context.key("upload");

  private final BufferBudget uploads = new BufferBudget(System::nanoTime);
  private final BufferBudget responses;
  private final ConnectionLimiter connections;

  public MessageLimiter(BufferBudget responses, ConnectionLimiter connections) {
    this.responses = responses;
    this.connections = connections;
  }

  /** Uncounts the current call's single request. Otherwise it counts until the call ends. */
  static void releaseRequest() {
    UPLOAD.get().releaseBytes();
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String fullMethodName, Metadata headers) {
    return new CallTracer();
  }

  private final class CallTracer extends ServerStreamTracer {
    private final BufferBudget.Transfer upload = uploads.createTransfer(this::closeConnection);
    private BufferBudget.@Nullable Transfer response;
    private volatile @Nullable ServerCallInfo<?, ?> call;
    private MethodType type = MethodType.UNKNOWN;

    @Override
    public Context filterContext(Context context) {
      return context.withValue(UPLOAD, upload);
    }

    @Override
    public void serverCallStarted(ServerCallInfo<?, ?> startedCall) {
      call = startedCall;
      type = startedCall.getMethodDescriptor().getType();
    }

    @Override
    public void inboundWireSize(long partBytes) {
      if (!upload.reserveBytes(partBytes)) {
        upload.releaseBytes();
        // As for an oversized message, the deframer frees its buffers and sends this status.
        throw Status.RESOURCE_EXHAUSTED.withDescription(BufferBudget.REFUSAL).asRuntimeException();
      }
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
      if (type == MethodType.UNARY && sizeBytes >= BufferBudget.MIN_RESPONSE_BYTES) {
        response = responses.createTransfer(this::closeConnection);
        // It is too late to refuse this response, but it keeps later ones out.
        response.reserveBytes(sizeBytes);
      }
    }

    @Override
    public void streamClosed(Status status) {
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
