package io.tierflow.gateway.grpc;

import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.gateway.grpc.transport.GrpcCall;
import io.tierflow.protocol.schema.Response;
import java.util.function.Function;

/** What all gRPC methods share: options, statuses and the handling of a single request. */
final class GrpcCalls {
  private static final AsciiString IDEMPOTENCY_KEY =
      AsciiString.cached(CallOptions.IDEMPOTENCY_KEY);

  /** The gateway answers this long before a deadline, so that the client learns the outcome. */
  private static final long MAX_DEADLINE_MARGIN_MILLIS = 200;

  /** Handles the one request of a call. May throw InvalidRequestException. */
  interface RequestHandler<Q, R> {
    void handleRequest(Q request, CallOptions options, GrpcCall<Q, R> call);
  }

  private GrpcCalls() {}

  static <Q, R> ServerCallHandler<Q, R> createHandler(RequestHandler<Q, R> handler) {
    return (serverCall, _) ->
        new SingleRequestListener<Q, R>(serverCall) {
          @Override
          void handleRequest(Q request) {
            handler.handleRequest(request, getOptions(call), call);
          }
        };
  }

  static boolean isNodeClient(GrpcCall<?, ?> call) {
    return String.valueOf(call.getHeader(HttpHeaderNames.USER_AGENT)).contains("grpc-node-js");
  }

  /** May throw InvalidRequestException. */
  static CallOptions getOptions(GrpcCall<?, ?> call) {
    long remainingMillis = Math.max(0, call.getRemainingMillis());
    return new CallOptions(
        call.hasDeadline()
            ? remainingMillis - Math.min(remainingMillis / 10, MAX_DEADLINE_MARGIN_MILLIS)
            : GatewayCore.MAX_WAIT_MILLIS,
        call.getHeader(IDEMPOTENCY_KEY),
        call::isCancelled);
  }

  static <R> void sendResponse(GrpcCall<?, R> call, R response) {
    call.sendMessage(response);
    call.close(Status.OK);
  }

  static <R> void sendResult(
      GrpcCall<?, R> call, CallResult result, Function<Response, R> translation) {
    if (result.isOk()) {
      sendResponse(call, translation.apply(result.response()));
    } else {
      sendFailure(call, result);
    }
  }

  static void sendFailure(GrpcCall<?, ?> call, CallResult failure) {
    sendStatus(call, getCode(failure), failure.response().getErrorMessage());
  }

  static void sendStatus(GrpcCall<?, ?> call, Status.Code code, String description) {
    call.close(code.toStatus().withDescription(description));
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
