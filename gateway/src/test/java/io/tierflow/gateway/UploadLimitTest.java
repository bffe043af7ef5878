package io.tierflow.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Status;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Response;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clients that send more than the server may buffer. */
@Timeout(60)
class UploadLimitTest {
  private static final PublishMessageRequest SMALL_REQUEST =
      PublishMessageRequest.newBuilder().setName("tracking").setCorrelationKey("k").build();

  /** It has no name, so it gets INVALID_ARGUMENT once it has been received completely. */
  private static final PublishMessageRequest LARGE_REQUEST =
      PublishMessageRequest.newBuilder().setVariables("x".repeat(3 << 20)).build();

  @Test
  void refusesInterleavedGrpcMessagesBeyondTheBudgetAndReleasesIt() throws Exception {
    try (ServerFixture fixture = new ServerFixture()) {
      // The connected channel's loop queues all calls before it writes, so HTTP/2 interleaves them.
      startCall(fixture, SMALL_REQUEST).get();
      List<CompletableFuture<Status>> calls =
          fixture
              .channelLoop
              .submit(() ->
                  IntStream.range(0, 48).mapToObj(_ -> startCall(fixture, LARGE_REQUEST)).toList())
              .get();
      assertThat(startCall(fixture, SMALL_REQUEST).get().getCode()).isEqualTo(Status.Code.OK);

      Map<Status.Code, List<Status>> statusesByCode =
          calls.stream()
              .map(CompletableFuture::join)
              .collect(Collectors.groupingBy(Status::getCode));
      assertThat(statusesByCode)
          .containsOnlyKeys(Status.Code.RESOURCE_EXHAUSTED, Status.Code.INVALID_ARGUMENT);
      assertThat(statusesByCode.get(Status.Code.RESOURCE_EXHAUSTED))
          .allMatch(status -> BufferBudget.REFUSAL.equals(status.getDescription()));

      // 20 requests of 3 MiB fit only if all earlier bytes were released.
      assertThat(IntStream.range(0, 20).mapToObj(_ -> startCall(fixture, LARGE_REQUEST)).toList())
          .allMatch(call -> call.join().getCode() == Status.Code.INVALID_ARGUMENT);
    }
  }

  @Test
  void countsCompleteUnaryRequestsUntilTheirCallsAreHalfClosed() throws Exception {
    try (ServerFixture fixture = new ServerFixture()) {
      List<ClientCall<?, ?>> openCalls = new ArrayList<>();
      // Each request arrives completely before the next starts. The budget holds 21.
      for (int index = 0; index < 21; index++) {
        ClientCall<PublishMessageRequest, ?> call = openCall(fixture, new CompletableFuture<>());
        call.sendMessage(LARGE_REQUEST);
        openCalls.add(call);

        do {
          startCall(fixture, SMALL_REQUEST).get();
        } while (!call.isReady());
      }
      assertThat(startCall(fixture, LARGE_REQUEST).get().getCode())
          .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);

      openCalls.forEach(ClientCall::halfClose);
      assertThat(startCall(fixture, LARGE_REQUEST).get().getCode())
          .isEqualTo(Status.Code.INVALID_ARGUMENT);
    }
  }

  @Test
  void cancelsAUnaryCallWithASecondRequest() throws Exception {
    try (ServerFixture fixture = new ServerFixture()) {
      assertThat(startCall(fixture, SMALL_REQUEST, SMALL_REQUEST).get(10, SECONDS).getCode())
          .isEqualTo(Status.Code.CANCELLED);
    }
  }

  @Test
  void stopsReadingPipelinedHttpBodiesBehindAnUnansweredCall() throws Exception {
    HttpRoute silentRoute = new HttpRoute("POST", "/silent", _ -> {});
    // One array, so that no read ends exactly between two requests.
    int bodyBytes = 2 << 20;
    byte[] requests =
        ("POST /silent HTTP/1.1\r\nContent-Length: "
                + bodyBytes
                + "\r\n\r\n"
                + "x".repeat(bodyBytes))
            .repeat(24)
            .getBytes(US_ASCII);
    try (ServerFixture fixture = new ServerFixture(silentRoute);
        Socket socket = new Socket("127.0.0.1", fixture.server.getHttpPort())) {
      OutputStream output = socket.getOutputStream();
      FutureTask<Void> upload =
          new FutureTask<>(() -> {
            output.write(requests);
            return null;
          });
      Thread.startVirtualThread(upload);

      assertThatThrownBy(() -> upload.get(2, SECONDS)).isInstanceOf(TimeoutException.class);
    }
  }

  @Test
  void refusesLargeQueriesWhileEarlierResponsesAreUnread() throws Exception {
    try (ServerFixture fixture = new ServerFixture()) {
      ByteString variables = ByteString.copyFromUtf8("{\"a\":\"" + "x".repeat(15 << 20) + "\"}");
      fixture.cluster.responder =
          _ -> Response.newBuilder().setInstance(InstanceView.newBuilder().setVariables(variables));
      List<Socket> sockets = new ArrayList<>();
      List<String> statusLines = new ArrayList<>();
      for (int index = 0; index < 5; index++) {
        statusLines.add(readStatusLine(fixture, sockets));
      }
      assertThat(statusLines).startsWith("HTTP/1.1 200").endsWith("HTTP/1.1 503");

      for (Socket socket : sockets) {
        socket.close();
      }
      while (!readStatusLine(fixture, sockets).equals("HTTP/1.1 200")) {
        sockets.getLast().close();
      }
      sockets.getLast().close();
    }
  }

  /** Queries an instance on a new connection, and leaves the rest of the response unread. */
  private static String readStatusLine(ServerFixture fixture, List<Socket> sockets)
      throws IOException {
    Socket socket = new Socket("127.0.0.1", fixture.server.getHttpPort());
    sockets.add(socket);
    socket
        .getOutputStream()
        .write("GET /v2/process-instances/1 HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
  }

  private static CompletableFuture<Status> startCall(
      ServerFixture fixture, PublishMessageRequest... requests) {
    CompletableFuture<Status> result = new CompletableFuture<>();
    ClientCall<PublishMessageRequest, ?> call = openCall(fixture, result);
    Arrays.stream(requests).forEach(call::sendMessage);
    call.halfClose();
    return result;
  }

  private static ClientCall<PublishMessageRequest, ?> openCall(
      ServerFixture fixture, CompletableFuture<Status> result) {
    return fixture.openStreamingCall(
        GatewayGrpc.getPublishMessageMethod(), CallOptions.DEFAULT, result);
  }
}
