package io.tierflow.gateway.grpc;

import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * gRPC answers a message that it cannot parse, such as one with invalid UTF-8, with UNKNOWN and
 * logs a stack trace. Here the call's listener gets null instead, and refuses the request as
 * invalid.
 */
final class RequestParsing {
  static final String MALFORMED =
      "The request is missing, malformed, or has text that is not UTF-8";

  private RequestParsing() {}

  /** Returns {@code service} with methods that parse a malformed request to null. */
  static ServerServiceDefinition parseMalformedToNull(ServerServiceDefinition service) {
    ServerServiceDefinition.Builder wrapped =
        ServerServiceDefinition.builder(service.getServiceDescriptor().getName());
    service.getMethods().forEach(method -> wrapped.addMethod(wrapMethod(method)));
    return wrapped.build();
  }

  private static <Q, R> ServerMethodDefinition<Q, R> wrapMethod(
      ServerMethodDefinition<Q, R> method) {
    MethodDescriptor<Q, R> descriptor = method.getMethodDescriptor();
    return ServerMethodDefinition.create(
        descriptor.toBuilder()
            .setRequestMarshaller(new NullOnFailure<>(descriptor.getRequestMarshaller()))
            .build(),
        method.getServerCallHandler());
  }

  private record NullOnFailure<Q>(MethodDescriptor.Marshaller<Q> delegate)
      implements MethodDescriptor.Marshaller<Q> {
    @Override
    public InputStream stream(Q request) {
      return delegate.stream(request);
    }

    @Override
    public @Nullable Q parse(InputStream stream) {
      try {
        return delegate.parse(stream);
      } catch (StatusRuntimeException malformed) {
        return null;
      }
    }
  }
}
