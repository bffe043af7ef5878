package io.tierflow.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.StreamActivatedJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.tierflow.gateway.testing.FakeJobs;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** After GOAWAY, the Node.js SDK loses its job streams at its next keepalive ping. */
@Timeout(120)
@Tag("slow")
class NodeStreamConnectionTest {
  private static final String RETIREMENT_MESSAGE = "GOAWAY on the connection of a Node.js stream";

  private final ServerFixture fixture = new ServerFixture();
  private final ManagedChannel channel =
      ManagedChannelBuilder.forAddress("127.0.0.1", fixture.server.getGrpcPort())
          .usePlaintext()
          .userAgent("grpc-node-js")
          .build();
  private final GatewayGrpc.GatewayBlockingStub stub = GatewayGrpc.newBlockingStub(channel);
  private final ClientCall<StreamActivatedJobsRequest, ActivatedJob> stream =
      channel.newCall(GatewayGrpc.getStreamActivatedJobsMethod(), CallOptions.DEFAULT);
  private final CountDownLatch retirement = new CountDownLatch(1);

  NodeStreamConnectionTest() throws Exception {
    stream.start(new ClientCall.Listener<>() {}, new Metadata());
    stream.sendMessage(
        StreamActivatedJobsRequest.newBuilder().setType(FakeJobs.TYPE).setTimeout(600_000).build());
    stream.halfClose();
    fixture.waitForWorkers(1);
    channel.notifyWhenStateChanged(ConnectivityState.READY, retirement::countDown);
  }

  @AfterEach
  void closeFixture() {
    channel.shutdownNow();
    fixture.close();
  }

  @Test
  void failedCallRetiresTheConnectionOnlyAfterTheStreamHasEnded() throws Exception {
    fixture.hasNoEngine = true;

    assertTopologyFails();

    assertThat(retirement.await(1, SECONDS)).as(RETIREMENT_MESSAGE).isFalse();

    stream.cancel("The worker has stopped", null);
    fixture.waitForWorkers(0);
    assertTopologyFails();

    assertThat(retirement.await(20, SECONDS)).isTrue();
  }

  @Test
  void failedLongPollKeepsTheConnectionOfAStream() throws Exception {
    ActivateJobsRequest poll =
        ActivateJobsRequest.newBuilder()
            .setType("other")
            .setWorker("worker")
            .setTimeout(600_000)
            .setMaxJobsToActivate(1)
            .setRequestTimeout(500)
            .build();
    fixture.isCutOff = true;

    assertThatThrownBy(() -> stub.activateJobs(poll).hasNext())
        .hasMessageStartingWith("UNAVAILABLE");

    assertThat(retirement.await(20, SECONDS)).as(RETIREMENT_MESSAGE).isFalse();
  }

  private void assertTopologyFails() {
    assertThatThrownBy(() -> stub.topology(TopologyRequest.getDefaultInstance()))
        .hasMessageStartingWith("UNAVAILABLE");
  }
}
