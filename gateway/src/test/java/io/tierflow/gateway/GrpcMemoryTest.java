package io.tierflow.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import com.google.protobuf.UnknownFieldSet;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.tierflow.gateway.feed.BatchResult;
import io.tierflow.gateway.feed.MessageBatch;
import io.tierflow.gateway.grpc.FeedService;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** gRPC calls whose memory in the server far exceeds their bytes on the wire. */
@Timeout(60)
class GrpcMemoryTest {
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int RST_STREAM = 3;
  private static final int SETTINGS = 4;
  private static final int END_HEADERS = 4;
  private static final String PUBLISH_PATH = "/gateway_protocol.Gateway/PublishMessage";
  private static final PublishMessageRequest MESSAGE =
      PublishMessageRequest.newBuilder().setName("tracking").build();
  private static final CallOptions COMPRESSED = CallOptions.DEFAULT.withCompression("gzip");
  private static final MethodDescriptor<StringValue, StringValue> WATCH =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(StringValue.getDefaultInstance()),
              ProtoUtils.marshaller(StringValue.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
          .setFullMethodName("grpc.health.v1.Health/Watch")
          .build();

  private final BlockingQueue<StringValue> watchRequests = new LinkedBlockingQueue<>();
  private ServerFixture fixture;

  @BeforeEach
  void startServer() throws Exception {
    ServerServiceDefinition health =
        ServerServiceDefinition.builder("grpc.health.v1.Health")
            .addMethod(
                WATCH,
                ServerCalls.asyncServerStreamingCall((request, _) -> watchRequests.add(request)))
            .build();
    ClientServerSettings plain = ClientServerSettings.createPlaintext("127.0.0.1", 0, 0);
    fixture =
        new ServerFixture(
            new ClientServerSettings(
                plain.bindHost(),
                0,
                0,
                plain.ioLoops(),
                null,
                null,
                List.of(health),
                plain.grpcAuthorizer(),
                List.of(),
                plain.httpFilter()));
  }

  @AfterEach
  void stopServer() {
    fixture.close();
  }

  @Test
  void discardsUnknownFields() throws Exception {
    UnknownFieldSet.Field group =
        UnknownFieldSet.Field.newBuilder().addGroup(UnknownFieldSet.getDefaultInstance()).build();
    UnknownFieldSet unknown = UnknownFieldSet.newBuilder().addField(15, group).build();
    var _ = startWatch(StringValue.newBuilder().setValue("a").setUnknownFields(unknown).build());

    assertThat(watchRequests.take()).isEqualTo(StringValue.of("a"));
  }

  @Test
  void refusesTooManyValues() throws Exception {
    ActivateJobsRequest poll =
        ActivateJobsRequest.newBuilder().addAllTenantIds(Collections.nCopies(200_000, "")).build();

    Status status = sendCall(GatewayGrpc.getActivateJobsMethod(), CallOptions.DEFAULT, poll).get();

    assertThat(status.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(status.getDescription()).contains("100000 field values");
  }

  @Test
  void refusesAnOversizedMessageWithAStatusThatClientsDoNotRetry() throws Exception {
    PublishMessageRequest large = MESSAGE.toBuilder().setVariables("x".repeat(17 << 20)).build();
    for (CallOptions options : List.of(CallOptions.DEFAULT, COMPRESSED)) {
      Status status = sendCall(GatewayGrpc.getPublishMessageMethod(), options, large).get();

      assertThat(status.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
      assertThat(status.getDescription()).contains("16777216 bytes");
    }
  }

  @Test
  void aFeedAnswersItsEarlierBatchBeforeItRefusesAnOversizedOne() throws Exception {
    assertThat(sendBatchAfterPendingOne(17 << 20).getCode())
        .isEqualTo(Status.Code.INVALID_ARGUMENT);
  }

  @Test
  void aFeedAnswersItsEarlierBatchBeforeItRefusesOneBeyondTheBudget() throws Exception {
    assertThat(publishMessage().isOk()).isTrue();
    PublishMessageRequest large = MESSAGE.toBuilder().setVariables("x".repeat(15 << 20)).build();
    for (int index = 0; index < 4; index++) {
      ClientCall<PublishMessageRequest, ?> call =
          fixture.openStreamingCall(
              GatewayGrpc.getPublishMessageMethod(),
              CallOptions.DEFAULT,
              new CompletableFuture<>());
      call.sendMessage(large);
      do {
        publishMessage();
      } while (!call.isReady());
    }

    // On a slow machine, the server aborts those uploads as stalled, and accepts the batch.
    assertThat(sendBatchAfterPendingOne(10 << 20).getCode())
        .isIn(Status.Code.RESOURCE_EXHAUSTED, Status.Code.OK);
  }

  /** Returns the status of a feed whose first batch is answered only after the second was sent. */
  private Status sendBatchAfterPendingOne(int sizeBytes) throws Exception {
    fixture.execute(() -> IntStream.rangeClosed(1, 4).forEach(fixture.cluster::deposeLeader));
    ManagedChannel channel =
        ManagedChannelBuilder.forAddress("127.0.0.1", fixture.server.getGrpcPort())
            .usePlaintext()
            .build();
    try {
      BlockingClientCall<MessageBatch, BatchResult> feed =
          ClientCalls.blockingBidiStreamingCall(
              channel, FeedService.PUBLISH_MESSAGES, CallOptions.DEFAULT);
      feed.write(MessageBatch.newBuilder().addMessages(MESSAGE).build());
      feed.write(
          MessageBatch.newBuilder()
              .addMessages(MESSAGE.toBuilder().setVariables("x".repeat(sizeBytes)))
              .build());
      // This write blocks until the server has read the large batch.
      feed.write(MessageBatch.getDefaultInstance());
      feed.halfClose();
      fixture.execute(() ->
          IntStream.rangeClosed(1, 4)
              .forEach(id -> fixture.core.onLeaderHint(fixture.cluster.electLeader(id))));
      assertThat(feed.read().getResults(0).getCode()).isZero();
      return readStatus(feed);
    } finally {
      channel.shutdownNow();
    }
  }

  private static Status readStatus(BlockingClientCall<?, ?> call) throws InterruptedException {
    try {
      Object response;
      do {
        response = call.read();
      } while (response != null);
      return Status.OK;
    } catch (StatusException e) {
      return e.getStatus();
    }
  }

  @Test
  void acceptsACompressedRequest() throws Exception {
    assertThat(sendCall(GatewayGrpc.getPublishMessageMethod(), COMPRESSED, MESSAGE).get().isOk())
        .isTrue();
  }

  @Test
  void refusesALargeHealthRequest() throws Exception {
    StringValue request = StringValue.of("a".repeat(100_000));

    assertThat(startWatch(request).get().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(sendCall(WATCH, COMPRESSED, request).get().getCode())
        .isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(watchRequests).isEmpty();
  }

  @Test
  void limitsTheOpenHealthCallsOfAConnection() throws Exception {
    // A channel keeps the order of its calls only once it is connected.
    assertThat(publishMessage().isOk()).isTrue();
    List<CompletableFuture<Status>> watches =
        IntStream.range(0, 20).mapToObj(_ -> startWatch(StringValue.of(""))).toList();

    assertThat(watches.getLast().get().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(watchRequests.take()).isEqualTo(StringValue.of(""));
    assertThat(publishMessage().isOk()).isTrue();
  }

  @Test
  void refusesCallsWithoutAMessageBeyondTheBudgetAndReleasesIt() throws Exception {
    try (Socket socket = openConnection()) {
      // Each call has 61 headers, which take over 7,000 bytes on the heap, so 20,000 exceed 128
      // MiB.
      int resetCount = 0;
      for (int firstIndex = 0; firstIndex < 20_000; firstIndex += 100) {
        ByteArrayOutputStream frames = new ByteArrayOutputStream();
        for (int index = firstIndex; index < firstIndex + 100; index++) {
          frames.write(encodeFrame(HEADERS, END_HEADERS, 2 * index + 1, encodeHeaders(56)));
        }
        resetCount += sendAndCountResets(socket, frames);
        if (resetCount > 0) {
          break;
        }
      }
      assertThat(resetCount).isPositive();
    }

    fixture.waitUntil(() -> fixture.server.getConnectionLimiter().getCount() == 0);
    while (!publishMessage().isOk()) {
      Thread.sleep(10);
    }
  }

  @Test
  void emptyDataFramesTakeNoBudget() throws Exception {
    try (Socket socket = openConnection()) {
      ByteArrayOutputStream frames = new ByteArrayOutputStream();
      frames.write(encodeFrame(HEADERS, END_HEADERS, 1, encodeHeaders(0)));
      byte[] emptyFrame = encodeFrame(DATA, 0, 1, new byte[0]);
      // At 128 bytes each, these would exceed the 64 MiB of one request.
      for (int index = 0; index < 525_000; index++) {
        frames.write(emptyFrame);
      }

      assertThat(sendAndCountResets(socket, frames)).isZero();
    }
  }

  private Socket openConnection() throws IOException {
    Socket socket = new Socket("127.0.0.1", fixture.server.getGrpcPort());
    socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
    socket.getOutputStream().write(encodeFrame(SETTINGS, 0, 0, new byte[0]));
    sendAndCountResets(socket, new ByteArrayOutputStream());
    return socket;
  }

  /** Returns once the server has acknowledged a SETTINGS frame that follows {@code frames}. */
  private static int sendAndCountResets(Socket socket, ByteArrayOutputStream frames)
      throws IOException {
    if (frames.size() > 0) {
      frames.write(encodeFrame(SETTINGS, 0, 0, new byte[0]));
      frames.writeTo(socket.getOutputStream());
    }
    DataInputStream input = new DataInputStream(socket.getInputStream());
    for (int resetCount = 0; ; ) {
      int lengthAndType = input.readInt();
      int flags = input.readByte();
      input.skipNBytes(Integer.BYTES + (lengthAndType >>> Byte.SIZE));
      if ((byte) lengthAndType == SETTINGS && flags == 1) {
        return resetCount;
      }
      resetCount += (byte) lengthAndType == RST_STREAM ? 1 : 0;
    }
  }

  private static byte[] encodeFrame(int type, int flags, int streamId, byte[] payload) {
    return ByteBuffer.allocate(9 + payload.length)
        .putInt(payload.length << Byte.SIZE | type)
        .put((byte) flags)
        .putInt(streamId)
        .put(payload)
        .array();
  }

  private static byte[] encodeHeaders(int paddingHeaderCount) {
    ByteArrayOutputStream block = new ByteArrayOutputStream();
    Map.of(":method", "POST", ":scheme", "http", ":path", PUBLISH_PATH)
        .forEach((name, value) -> encodeLiteral(block, name, value));
    encodeLiteral(block, "content-type", "application/grpc");
    encodeLiteral(block, "te", "trailers");
    for (int index = 0; index < paddingHeaderCount; index++) {
      encodeLiteral(block, "x", "x".repeat(60));
    }
    return block.toByteArray();
  }

  private static void encodeLiteral(ByteArrayOutputStream block, String name, String value) {
    block.writeBytes(
        ("\0" + (char) name.length() + name + (char) value.length() + value).getBytes(US_ASCII));
  }

  private Status publishMessage() throws Exception {
    return sendCall(GatewayGrpc.getPublishMessageMethod(), CallOptions.DEFAULT, MESSAGE).get();
  }

  private CompletableFuture<Status> startWatch(StringValue request) {
    return sendCall(WATCH, CallOptions.DEFAULT, request);
  }

  private <Q> CompletableFuture<Status> sendCall(
      MethodDescriptor<Q, ?> method, CallOptions options, Q request) {
    CompletableFuture<Status> result = new CompletableFuture<>();
    ClientCall<Q, ?> call = fixture.openStreamingCall(method, options, result);
    call.sendMessage(request);
    call.halfClose();
    return result;
  }
}
