package io.tierflow.gateway.grpc;

import io.grpc.ServerCall;
import io.grpc.Status;
import io.tierflow.gateway.validation.InvalidRequestException;
import org.jspecify.annotations.Nullable;

/** Listens to a call that has one request, and refuses that request if it is invalid. */
abstract class SingleRequestListener<Q, R> extends ServerCall.Listener<Q> {
  final ServerCall<Q, R> call;
  private @Nullable Q request;

  SingleRequestListener(ServerCall<Q, R> call) {
    this.call = call;
    call.request(1);
  }

  /** May throw InvalidRequestException. */
  abstract void handleRequest(Q request);

  @Override
  public final void onMessage(@Nullable Q message) {
    request = message;
  }

  @Override
  public final void onHalfClose() {
    Q received = request;
    request = null;
    try {
      if (received == null) {
        throw new InvalidRequestException(RequestParsing.MALFORMED);
      }
      handleRequest(received);
    } catch (InvalidRequestException e) {
      GrpcCalls.sendStatus(call, Status.Code.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
  }
}
