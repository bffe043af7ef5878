package io.tierflow.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.grpc.ConnectivityState;
import io.grpc.StatusRuntimeException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CutOffNodeTest {
  private static final PublishMessageRequest MESSAGE =
      PublishMessageRequest.newBuilder().setName("m").setCorrelationKey("k").build();

  @Test
  void refusalsCloseTheConnectionsOfBothProtocols() throws Exception {
    try (ServerFixture fixture = new ServerFixture();
        HttpClient http = HttpClient.newHttpClient()) {
      var stub = GatewayGrpc.newBlockingStub(fixture.channel);
      assertThat(stub.publishMessage(MESSAGE).getKey()).isPositive();
      CountDownLatch disconnection = new CountDownLatch(1);
      fixture.channel.notifyWhenStateChanged(ConnectivityState.READY, disconnection::countDown);

      fixture.isCutOff = true;
      do {
        assertThatThrownBy(() -> stub.withDeadlineAfter(7, SECONDS).publishMessage(MESSAGE))
            .isInstanceOf(StatusRuntimeException.class);
      } while (!disconnection.await(1, SECONDS));

      URI address =
          URI.create(
              "http://127.0.0.1:" + fixture.server.getHttpPort() + "/v2/messages/publication");
      HttpRequest request =
          HttpRequest.newBuilder(address)
              .header("Content-Type", "application/json")
              .POST(
                  HttpRequest.BodyPublishers.ofString("{\"name\":\"m\",\"correlationKey\":\"k\"}"))
              .build();
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.headers().firstValue("connection")).hasValue("close");
    }
  }
}
