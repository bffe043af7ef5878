package io.tierflow.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.StreamActivatedJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyRequest;
import io.grpc.ConnectivityState;
import io.grpc.StatusRuntimeException;
import io.tierflow.gateway.call.ClusterHealth;
import io.tierflow.gateway.testing.FakeJobs;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Which failed calls make a client reconnect. */
@Timeout(120)
class ConnectionRetirementTest {
  private static final TopologyRequest TOPOLOGY = TopologyRequest.getDefaultInstance();
  private static final String MODEL =
      "<definitions xmlns='http://www.omg.org/spec/BPMN/20100524/MODEL' targetNamespace='t'>"
          + "<process id='p' isExecutable='true'><startEvent id='s'/></process></definitions>";

  private final ServerFixture fixture = new ServerFixture();
  private final GatewayGrpc.GatewayBlockingStub stub = GatewayGrpc.newBlockingStub(fixture.channel);
  private final CountDownLatch retirement = new CountDownLatch(1);

  ConnectionRetirementTest() throws Exception {
    assertThat(stub.topology(TOPOLOGY).getPartitionsCount()).isPositive();
    fixture.channel.notifyWhenStateChanged(ConnectivityState.READY, retirement::countDown);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void failedDeploymentRetiresItsConnection() throws Exception {
    DeployResourceRequest.Builder request = DeployResourceRequest.newBuilder();
    request.addResourcesBuilder().setName("p.bpmn").setContent(ByteString.copyFromUtf8(MODEL));
    fixture.isCutOff = true;

    assertThatThrownBy(() -> stub.deployResource(request.build()))
        .hasMessageMatching("(UNAVAILABLE|DEADLINE_EXCEEDED).*");

    assertThat(retirement.await(20, SECONDS)).isTrue();
  }

  @Test
  void jobStreamOutlastsTheRetirementOfItsConnection() throws Exception {
    var jobs =
        stub.streamActivatedJobs(
            StreamActivatedJobsRequest.newBuilder()
                .setType(FakeJobs.TYPE)
                .setTimeout(600_000)
                .build());
    fixture.waitForWorkers(1);
    fixture.hasNoEngine = true;
    assertThatThrownBy(() -> stub.topology(TOPOLOGY)).hasMessageStartingWith("UNAVAILABLE");
    assertThat(retirement.await(20, SECONDS)).isTrue();

    fixture.hasNoEngine = false;
    long jobKey = fixture.callOnLoop(() -> fixture.cluster.jobs.createJob(0, "{}"));

    assertThat(jobs.next().getKey()).isEqualTo(jobKey);
  }

  @Test
  void failedRestTopologyRequestClosesItsConnection() throws Exception {
    fixture.hasNoEngine = true;
    URI address = URI.create("http://127.0.0.1:" + fixture.server.getHttpPort() + "/v2/topology");

    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          http.send(HttpRequest.newBuilder(address).build(), HttpResponse.BodyHandlers.ofString());

      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.headers().firstValue("connection")).hasValue("close");
    }
  }

  @Test
  void connectionStaysWhileAnotherPartitionServes() {
    PublishMessageRequest message =
        PublishMessageRequest.newBuilder().setName("m").setCorrelationKey("k").build();
    fixture.core.setClusterHealth(ClusterHealth.ALWAYS_HEALTHY);
    fixture.isCutOff = true;

    int refusalCount = 0;
    while (refusalCount < 10) {
      Throwable failure =
          assertThatThrownBy(
                  () -> stub.withDeadlineAfter(2_000, MILLISECONDS).publishMessage(message))
              .isInstanceOf(StatusRuntimeException.class)
              .actual();
      refusalCount += failure.toString().contains("try another node") ? 1 : 0;
    }

    assertThat(retirement.getCount()).isOne();
  }
}
