package io.tierflow.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyResponse;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.ConnectionLimiter;
import org.junit.jupiter.api.Test;

class MessageLimiterTest {
  private final BufferBudget responses = new BufferBudget(System::nanoTime);

  @Test
  void countsAResponseUntilItsStreamIsClosed() {
    ServerStreamTracer tracer = startUnaryCall();
    tracer.outboundWireSize(60_000);
    assertThat(responses.getTotalBytes()).isEqualTo(60_000);

    tracer.streamClosed(Status.OK);
    assertThat(responses.getTotalBytes()).isZero();
  }

  @Test
  void doesNotCountTheResponseToACancelledCall() {
    ServerStreamTracer tracer = startUnaryCall();
    tracer.streamClosed(Status.CANCELLED);
    tracer.outboundWireSize(60_000);

    assertThat(responses.getTotalBytes()).isZero();
  }

  private ServerStreamTracer startUnaryCall() {
    ServerStreamTracer tracer =
        new MessageLimiter(
                new BufferBudget(System::nanoTime), responses, new ConnectionLimiter(1, 1))
            .newServerStreamTracer("", new Metadata());
    tracer.serverCallStarted(
        new ServerStreamTracer.ServerCallInfo<TopologyRequest, TopologyResponse>() {
          @Override
          public MethodDescriptor<TopologyRequest, TopologyResponse> getMethodDescriptor() {
            return GatewayGrpc.getTopologyMethod();
          }

          @Override
          public Attributes getAttributes() {
            return Attributes.EMPTY;
          }

          @Override
          public String getAuthority() {
            return "";
          }
        });
    return tracer;
  }
}
