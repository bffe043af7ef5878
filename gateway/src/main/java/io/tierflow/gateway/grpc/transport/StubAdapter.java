package io.tierflow.gateway.grpc.transport;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a service what grpc-java's stubs expect: a context, and answers from any thread. */
public final class StubAdapter implements ServerInterceptor {
  private static final Logger LOG = LoggerFactory.getLogger(StubAdapter.class);

  private StubAdapter() {}

  public static ServerServiceDefinition adaptService(ServerServiceDefinition service) {
    return ServerInterceptors.intercept(service, new StubAdapter());
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Context.CancellableContext context = Context.ROOT.withCancellation();
    return new SimpleForwardingServerCallListener<>(
        Contexts.interceptCall(context, new QueuingCall<>((GrpcCall<Q, R>) call), headers, next)) {
      @Override
      public void onCancel() {
        context.close();
        super.onCancel();
      }

      @Override
      public void onComplete() {
        super.onComplete();
        context.close();
      }
    };
  }

  /**
   * Queues each operation, also on the I/O thread, so that those of all threads keep their order.
   */
  private static final class QueuingCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private final GrpcCall<Q, R> call;

    QueuingCall(GrpcCall<Q, R> call) {
      super(call);
      this.call = call;
    }

    @Override
    public void request(int messageCount) {
      queueOperation(() -> call.request(messageCount));
    }

    @Override
    public void sendHeaders(Metadata headers) {
      queueOperation(() -> call.sendHeaders(headers));
    }

    @Override
    public void sendMessage(R message) {
      queueOperation(() -> call.sendMessage(message));
    }

    @Override
    public void close(Status status, Metadata trailers) {
      queueOperation(() -> call.close(status));
    }

    private void queueOperation(Runnable operation) {
      try {
        call.getExecutor().execute(operation);
      } catch (RejectedExecutionException e) {
        LOG.debug("A response was dropped because the server has stopped", e);
      }
    }
  }
}
