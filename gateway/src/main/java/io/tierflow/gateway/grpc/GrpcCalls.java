package io.tierflow.gateway.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.protocol.schema.Response;
import java.util.function.Function;

/** What all gRPC methods share: options, statuses and the handling of a single request. */
final class GrpcCalls {
  static final Metadata.Key<String> IDEMPOTENCY_KEY =
      Metadata.Key.of(CallOptions.IDEMPOTENCY_KEY, Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> USER_AGENT =
      Metadata.Key.of("user-agent", Metadata.ASCII_STRING_MARSHALLER);

  /** The gateway answers this long before a deadline, so that the client learns the outcome. */
  private static final long MAX_DEADLINE_MARGIN_MILLIS = 200;

  /** A status travels in a header, and clients accept 8 KiB of headers with percent-encoding. */
  private static final int MAX_DESCRIPTION_BYTES = 2000;

  /** Handles the one request of a call. May throw InvalidRequestException. */
  interface RequestHandler<Q, R> {
    void handleRequest(Q request, CallOptions options, ServerCall<Q, R> call);
  }

  private GrpcCalls() {}

  static <Q, R> ServerCallHandler<Q, R> createHandler(RequestHandler<Q, R> handler) {
    return (call, headers) ->
        new SingleRequestListener<Q, R>(call) {
          @Override
          void handleRequest(Q request) {
            handler.handleRequest(
                request,
                new CallOptions(
                    getTimeoutMillis(), headers.get(IDEMPOTENCY_KEY), call::isCancelled),
                call);
          }
        };
  }

  /**
   * Replaces DEADLINE_EXCEEDED by INTERNAL for Node.js clients. Their SDK repeats a call without
   * limit after that status, and each repeat of a creation starts another instance.
   */
  static <Q, R> ServerCallHandler<Q, R> preventNodeRetries(ServerCallHandler<Q, R> handler) {
    return (call, headers) -> {
      if (!isNodeClient(headers)) {
        return handler.startCall(call, headers);
      }
      return handler.startCall(
          new SimpleForwardingServerCall<>(call) {
            @Override
            public void close(Status status, Metadata trailers) {
              super.close(
                  status.getCode() == Status.Code.DEADLINE_EXCEEDED
                      ? Status.INTERNAL.withDescription(status.getDescription())
                      : status,
                  trailers);
            }
          },
          headers);
    };
  }

  static boolean isNodeClient(Metadata headers) {
    return String.valueOf(headers.get(USER_AGENT)).contains("grpc-node-js");
  }

  /** Returns the time that the current call has left. */
  static long getTimeoutMillis() {
    Deadline deadline = Context.current().getDeadline();
    if (deadline == null) {
      return GatewayCore.MAX_WAIT_MILLIS;
    }
    long remainingMillis = Math.max(0, deadline.timeRemaining(MILLISECONDS));
    return remainingMillis - Math.min(remainingMillis / 10, MAX_DEADLINE_MARGIN_MILLIS);
  }

  static <R> void sendResponse(ServerCall<?, R> call, R response) {
    call.sendHeaders(new Metadata());
    call.sendMessage(response);
    call.close(Status.OK, new Metadata());
  }

  static <R> void sendResult(
      ServerCall<?, R> call, CallResult result, Function<Response, R> translation) {
    if (result.isOk()) {
      sendResponse(call, translation.apply(result.response()));
    } else {
      sendFailure(call, result);
    }
  }

  static void sendFailure(ServerCall<?, ?> call, CallResult failure) {
    sendStatus(call, getCode(failure), failure.response().getErrorMessage());
  }

  static void sendStatus(ServerCall<?, ?> call, Status.Code code, String description) {
    byte[] bytes = description.getBytes(UTF_8);
    String shortened = new String(bytes, 0, Math.min(bytes.length, MAX_DESCRIPTION_BYTES), UTF_8);
    call.close(code.toStatus().withDescription(shortened), new Metadata());
  }

  static Status.Code getCode(CallResult result) {
    return switch (result.outcome()) {
      case OK -> Status.Code.OK;
      case INVALID_ARGUMENT -> Status.Code.INVALID_ARGUMENT;
      case NOT_FOUND -> Status.Code.NOT_FOUND;
      case ALREADY_EXISTS -> Status.Code.ALREADY_EXISTS;
      case FAILED_PRECONDITION -> Status.Code.FAILED_PRECONDITION;
      case OVERLOADED -> Status.Code.RESOURCE_EXHAUSTED;
      case UNAVAILABLE -> Status.Code.UNAVAILABLE;
      case RESULT_TIMEOUT -> Status.Code.DEADLINE_EXCEEDED;
      case RESULT_TOO_LARGE -> Status.Code.OUT_OF_RANGE;
      case INTERNAL -> Status.Code.INTERNAL;
      // No stock client retries INTERNAL by itself, and some retry DEADLINE_EXCEEDED.
      case UNKNOWN ->
          result.isSafeToRepeat() ? Status.Code.DEADLINE_EXCEEDED : Status.Code.INTERNAL;
    };
  }
}
