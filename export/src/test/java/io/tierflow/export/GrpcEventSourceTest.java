package io.tierflow.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Attributes;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.ServerCalls.ServerStreamingMethod;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.history.testing.FakeCluster;
import io.tierflow.history.testing.RunningConsumer;
import io.tierflow.protocol.event.AcknowledgeResponse;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GrpcEventSourceTest {
  private final FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
  private final List<Server> servers = new ArrayList<>();
  private final List<ManagedChannel> channels = new ArrayList<>();

  private final AtomicInteger connectionCount = new AtomicInteger();

  @AfterEach
  void stopGateways() {
    channels.forEach(ManagedChannel::shutdownNow);
    servers.forEach(Server::shutdownNow);
  }

  @Test
  void resumesThroughAnotherGateway() throws Exception {
    cluster.runCheckpoints(10);
    startGateway((_, responses) -> responses.onError(Status.UNAVAILABLE.asException()));
    startGateway((request, responses) -> {
      var stream = cluster.openStream(request);
      for (int index = 0; index < 20; index++) {
        responses.onNext(stream.createResponse());
      }
      responses.onCompleted();
    });
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (var consumer =
        new RunningConsumer(new GrpcEventSource(channels), () -> new JsonLinesSink(output))) {
      consumer.waitUntilAcknowledged(cluster);
    }
    RunningConsumer.assertDelivered(
        ExportedJson.parseEvents(output.toString(UTF_8).lines().toList()), cluster.getEvents());
  }

  @Test
  void distinguishesSilenceFromARefusal() throws Exception {
    startGateway((_, _) -> {});
    startGateway((_, responses) ->
        responses.onError(
            Status.FAILED_PRECONDITION.withDescription("another cluster").asException()));
    GrpcEventSource source = new GrpcEventSource(channels);
    try (var silent = source.openStream(ReadRequest.getDefaultInstance());
        var refused = source.openStream(ReadRequest.getDefaultInstance())) {
      assertThat(silent.pollResponse(Duration.ofMillis(10))).isNull();
      assertThatThrownBy(() -> refused.pollResponse(Duration.ofMinutes(1)))
          .isInstanceOf(PermanentFailureException.class)
          .hasMessageContaining("another cluster");
    }
  }

  @Test
  void opensANewConnectionForEachStream() throws Exception {
    startGateway((_, responses) -> responses.onNext(ReadResponse.getDefaultInstance()));
    GrpcEventSource source = new GrpcEventSource(channels);

    for (int index = 0; index < 2; index++) {
      try (var stream = source.openStream(ReadRequest.getDefaultInstance())) {
        assertThat(stream.pollResponse(Duration.ofMinutes(1))).isNotNull();
      }
    }

    assertThat(connectionCount).hasValue(2);
  }

  @Test
  void failureNamesItsRootCause() {
    Exception cause = new IOException("handshake", new CertificateException("not trusted"));

    assertThat(
            GrpcEventSource.requireTransientFailure(
                Status.UNAVAILABLE.withCause(cause).asException()))
        .hasMessageContaining("not trusted");
  }

  private void startGateway(ServerStreamingMethod<ReadRequest, ReadResponse> read)
      throws IOException {
    ServerServiceDefinition service =
        ServerServiceDefinition.builder("tierflow.v1.Events")
            .addMethod(GrpcEventSource.READ, ServerCalls.asyncServerStreamingCall(read))
            .addMethod(
                GrpcEventSource.ACKNOWLEDGE,
                ServerCalls.asyncUnaryCall((request, responses) -> {
                  cluster.sendAcknowledgement(request);
                  responses.onNext(AcknowledgeResponse.getDefaultInstance());
                  responses.onCompleted();
                }))
            .build();
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(service)
            .addTransportFilter(
                new ServerTransportFilter() {
                  @Override
                  public Attributes transportReady(Attributes attributes) {
                    connectionCount.incrementAndGet();
                    return attributes;
                  }
                })
            .build()
            .start();
    servers.add(server);
    channels.add(
        NettyChannelBuilder.forAddress(server.getListenSockets().getFirst())
            .usePlaintext()
            .build());
  }
}
