package io.tierflow.audit.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageResponse;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.tierflow.audit.history.Outcome;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Both the server and the library produce UNAVAILABLE; only the server's means "not applied". */
class CallerTest {
  private Server server;

  private static Outcome publishMessage(Gateways gateways, String name) {
    try {
      GatewayGrpc.newBlockingStub(gateways.getChannel(0))
          .publishMessage(PublishMessageRequest.newBuilder().setName(name).build());
      return Outcome.OK;
    } catch (StatusRuntimeException exception) {
      return Caller.classifyFailure(exception);
    }
  }

  @Test
  void distinguishesRefusalFromBrokenConnection() throws Exception {
    var service =
        new GatewayGrpc.GatewayImplBase() {
          @Override
          public void publishMessage(
              PublishMessageRequest request, StreamObserver<PublishMessageResponse> response) {
            if (request.getName().equals("CRASH")) {
              server.shutdownNow();
            } else {
              response.onError(Status.Code.valueOf(request.getName()).toStatus().asException());
            }
          }
        };
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .addService(service)
            .build()
            .start();
    try (Gateways gateways = new Gateways(List.of("127.0.0.1:" + server.getPort()))) {
      assertThat(publishMessage(gateways, "UNAVAILABLE")).isEqualTo(Outcome.REFUSED);
      assertThat(publishMessage(gateways, "RESOURCE_EXHAUSTED")).isEqualTo(Outcome.REFUSED);
      assertThat(publishMessage(gateways, "INTERNAL")).isEqualTo(Outcome.UNKNOWN);
      assertThat(publishMessage(gateways, "CRASH")).isEqualTo(Outcome.UNKNOWN);
    } finally {
      server.shutdownNow().awaitTermination();
    }
  }
}
