package io.tierflow.gateway.grpc;

import io.grpc.ServerCall;
import io.grpc.Status;
import io.tierflow.gateway.grpc.transport.GrpcCall;
import io.tierflow.gateway.validation.InvalidRequestException;

/** Listens to a call that has one request, and refuses that request if it is invalid. */
abstract class SingleRequestListener<Q, R> extends ServerCall.Listener<Q> {
  final GrpcCall<Q, R> call;

  SingleRequestListener(ServerCall<Q, R> call) {
    this.call = (GrpcCall<Q, R>) call;
  }

  /** May throw InvalidRequestException. */
  abstract void handleRequest(Q request);

  @Override
  public final void onMessage(Q request) {
    try {
      handleRequest(request);
    } catch (InvalidRequestException e) {
      GrpcCalls.sendStatus(call, Status.Code.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
  }
}
