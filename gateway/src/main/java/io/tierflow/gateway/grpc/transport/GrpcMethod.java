package io.tierflow.gateway.grpc.transport;

import io.grpc.MethodDescriptor;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.shedding.CallShedder;

/** A method with what its calls would otherwise derive from it again. */
record GrpcMethod<Q, R>(
    MethodDescriptor<Q, R> descriptor,
    ServerCallHandler<Q, R> handler,
    RequestParser<Q> parser,
    CallShedder.CallKind kind,
    boolean isHealthCheck) {

  GrpcMethod(ServerMethodDefinition<Q, R> method) {
    this(
        method,
        GrpcAuthorizer.HEALTH_SERVICE_NAME.equals(method.getMethodDescriptor().getServiceName()));
  }

  private GrpcMethod(ServerMethodDefinition<Q, R> method, boolean isHealthCheck) {
    this(
        method.getMethodDescriptor(),
        method.getServerCallHandler(),
        RequestParser.create(method.getMethodDescriptor(), isHealthCheck),
        CallShedder.getKind(method.getMethodDescriptor()),
        isHealthCheck);
  }

  boolean hasSingleRequest() {
    return descriptor.getType().clientSendsOneMessage();
  }

  boolean isUnary() {
    return descriptor.getType() == MethodDescriptor.MethodType.UNARY;
  }
}
