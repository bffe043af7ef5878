package io.tierflow.gateway.grpc.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.util.concurrent.Futures;
import com.google.protobuf.StringValue;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.ConnectionLimiter;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.routing.AdmissionGates;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The protocol, with grpc-java's client and with frames that it would not send. */
@Timeout(60)
class GrpcTransportTest {
  private static final MethodDescriptor<StringValue, StringValue> ECHO =
      createMethod("Echo", MethodType.UNARY);
  private static final MethodDescriptor<StringValue, StringValue> FAIL =
      createMethod("Fail", MethodType.UNARY);
  private static final MethodDescriptor<StringValue, StringValue> HOLD =
      createMethod("Hold", MethodType.UNARY);
  private static final MethodDescriptor<StringValue, StringValue> ECHO_STREAM =
      createMethod("EchoStream", MethodType.BIDI_STREAMING);
  private static final MethodDescriptor<StringValue, StringValue> HOLD_STREAM =
      createMethod("HoldStream", MethodType.BIDI_STREAMING);

  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final BufferBudget responses = new BufferBudget(System::nanoTime);
  private final BlockingQueue<GrpcCall<?, StringValue>> heldCalls = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> endings = new LinkedBlockingQueue<>();
  private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();
  private GrpcServer server;
  private ManagedChannel channel;

  private record Frame(byte type, ByteBuf payload) {}

  @BeforeEach
  void startServer() throws IOException {
    ServerServiceDefinition.Builder service = ServerServiceDefinition.builder("Test");
    addMethod(service, ECHO, GrpcTransportTest::sendResponse);
    addMethod(service, HOLD, (call, _) -> heldCalls.add(call));
    addMethod(service, HOLD_STREAM, (call, _) -> heldCalls.add(call));
    addMethod(
        service, FAIL, (call, text) -> call.close(Status.ABORTED.withDescription(text.getValue())));
    addMethod(
        service,
        ECHO_STREAM,
        (call, text) -> {
          call.sendMessage(text);
          call.request(1);
        });
    server =
        new GrpcServer(
            List.of(service.build()), GrpcAuthorizer.ALLOW_ALL, new AdmissionGates(), responses);
    server.bind(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        threads,
        null,
        new ConnectionLimiter(10, 10));
    channel =
        NettyChannelBuilder.forAddress("127.0.0.1", server.getPort())
            .usePlaintext()
            .flowControlWindow(20_000)
            .build();
  }

  @AfterEach
  void stopServer() {
    channel.shutdownNow();
    threads.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  /** The sizes lie on both sides of a frame and of the client's windows. */
  @ParameterizedTest
  @ValueSource(strings = {"identity", "gzip"})
  void echoesConcurrentCallsAndAStreamOfAllSizes(String encoding) throws Exception {
    Random random = new Random(1);
    List<StringValue> texts =
        random
            .ints(400, 0, 20)
            .mapToObj(bits -> StringValue.of("x".repeat(random.nextInt(1 << bits))))
            .toList();
    CallOptions options = CallOptions.DEFAULT.withCompression(encoding);
    var calls =
        texts.stream()
            .map(text -> ClientCalls.futureUnaryCall(channel.newCall(ECHO, options), text))
            .toList();
    BlockingClientCall<StringValue, StringValue> stream =
        ClientCalls.blockingBidiStreamingCall(channel, ECHO_STREAM, options);
    for (StringValue text : texts) {
      stream.write(text);
    }
    stream.halfClose();

    List<StringValue> streamed = new ArrayList<>();
    while (stream.hasNext()) {
      streamed.add(stream.read());
    }
    assertThat(streamed.equals(texts)).isTrue();
    assertThat(Futures.allAsList(calls).get().equals(texts)).isTrue();
    for (int index = 0; index <= texts.size(); index++) {
      assertThat(endings.take()).isEqualTo("completed");
    }
    assertThat(responses.getTotalBytes()).isZero();
    assertThat(server.uploads.getTotalBytes()).isZero();
  }

  @Test
  void keepsTheTextOfAStatus() {
    String text = "100% \"Größe\" ~ 📦\r\ngrpc-status: 0";

    assertThat(getStatus(FAIL, text).getDescription()).isEqualTo(text);
    assertThat(getStatus(FAIL, "📦".repeat(5_000)).getDescription()).isEqualTo("📦".repeat(500));
  }

  @Test
  void namesAnUnknownMethod() {
    assertThat(getStatus(createMethod("Other", MethodType.UNARY), ""))
        .extracting(Status::getCode, Status::getDescription)
        .containsExactly(Status.Code.UNIMPLEMENTED, "Method not found: Test/Other");
  }

  @Test
  void readsARequestInSingleBytesForAClientWithoutAHeaderTable() throws Exception {
    decoder.maxHeaderTableSize(0);
    try (Socket socket = openConnection(Http2CodecUtil.SETTINGS_HEADER_TABLE_SIZE, 0)) {
      writeHeaders(socket, createHeaders(ECHO));
      for (byte next : ByteBufUtil.getBytes(encodeMessage("text"))) {
        writeFrame(socket, Http2FrameTypes.DATA, 0, Unpooled.buffer().writeByte(next));
      }
      writeFrame(socket, Http2FrameTypes.DATA, Http2Flags.END_STREAM, Unpooled.EMPTY_BUFFER);

      assertThat(readHeaders(socket).status()).hasToString("200");
      assertThat(readFrame(socket, Http2FrameTypes.DATA).payload())
          .isEqualTo(encodeMessage("text"));
      assertThat(readHeaders(socket).getInt("grpc-status")).isZero();
    }
  }

  /** An object per frame would take at least 16 MB. */
  @Test
  void pausedStreamKeepsOnlyThePayloadOfSmallFrames() throws Exception {
    byte[] frame = {0, 0, 1, Http2FrameTypes.DATA, 0, 0, 0, 0, 1, 0};
    try (Socket socket = openConnection(Http2CodecUtil.SETTINGS_ENABLE_PUSH, 0)) {
      readFrame(socket, Http2FrameTypes.SETTINGS);
      writeFrame(socket, Http2FrameTypes.SETTINGS, Http2Flags.ACK, Unpooled.EMPTY_BUFFER);
      writeHeaders(socket, createHeaders(HOLD_STREAM));
      writeFrame(socket, Http2FrameTypes.DATA, 0, encodeMessage("first"));
      GrpcCall<?, StringValue> call = heldCalls.take();
      readFrame(socket, Http2FrameTypes.SETTINGS);
      long startBytes = measureLiveHeapBytes();

      OutputStream output = new BufferedOutputStream(socket.getOutputStream());
      for (int index = 0; index < 1_000_000; index++) {
        output.write(frame);
      }
      output.flush();
      writeFrame(socket, Http2FrameTypes.SETTINGS, 0, Unpooled.EMPTY_BUFFER);
      readFrame(socket, Http2FrameTypes.SETTINGS);

      assertThat(measureLiveHeapBytes() - startBytes).isLessThan(12_000_000);
      assertThat(call.isCancelled()).isFalse();
    }
  }

  private static long measureLiveHeapBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  @Test
  void refusesATruncatedRequest() throws Exception {
    try (Socket socket = openConnection(Http2CodecUtil.SETTINGS_ENABLE_PUSH, 0)) {
      writeHeaders(socket, createHeaders(ECHO));
      writeFrame(
          socket,
          Http2FrameTypes.DATA,
          Http2Flags.END_STREAM,
          encodeMessage("text").writerIndex(7));

      assertThat(readHeaders(socket).getInt("grpc-status"))
          .isEqualTo(Status.Code.INVALID_ARGUMENT.value());
    }
  }

  @Test
  void countsAResponseThatWaitsForItsWindowUntilItsCallIsCancelled() throws Exception {
    try (Socket socket = openConnection(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE, 10)) {
      writeHeaders(socket, createHeaders(ECHO));
      writeFrame(
          socket, Http2FrameTypes.DATA, Http2Flags.END_STREAM, encodeMessage("x".repeat(2_000)));

      assertThat(readFrame(socket, Http2FrameTypes.DATA).payload().readableBytes()).isEqualTo(10);
      assertThat(responses.getTotalBytes()).isEqualTo(2_003);
    }
    assertThat(endings.take()).isEqualTo("cancelled");
    assertThat(responses.getTotalBytes()).isZero();
  }

  @Test
  void doesNotCountTheResponseToACancelledCall() throws Exception {
    var result =
        ClientCalls.futureUnaryCall(channel.newCall(HOLD, CallOptions.DEFAULT), StringValue.of(""));
    GrpcCall<?, StringValue> call = heldCalls.take();
    result.cancel(true);
    assertThat(endings.take()).isEqualTo("cancelled");

    threads.submit(() -> sendResponse(call, StringValue.of("x".repeat(60_000)))).get();

    assertThat(call.isCancelled()).isTrue();
    assertThat(responses.getTotalBytes()).isZero();
    assertThat(server.openCallBytes).hasValue(0);
  }

  @Test
  void endsAStreamAtItsDeadlineThoughTheClientIsSilent() throws Exception {
    try (Socket socket = openConnection(Http2CodecUtil.SETTINGS_ENABLE_PUSH, 0)) {
      writeHeaders(socket, createHeaders(ECHO_STREAM).add("grpc-timeout", "20m"));

      readFrame(socket, Http2FrameTypes.RST_STREAM);

      assertThat(endings.take()).isEqualTo("cancelled");
    }
  }

  @Test
  void endsAnIncompleteRequestAtItsDeadline() throws Exception {
    try (Socket socket = openConnection(Http2CodecUtil.SETTINGS_ENABLE_PUSH, 0)) {
      socket.setSoTimeout(15_000);
      writeHeaders(socket, createHeaders(ECHO).add("grpc-timeout", "20m"));

      assertThat(readFrame(socket, Http2FrameTypes.RST_STREAM).payload().readInt())
          .isEqualTo(Http2Error.CANCEL.code());
    }
  }

  @Test
  void refusesAnotherProtocolByItsHttpStatus() throws Exception {
    try (Socket socket = openConnection(Http2CodecUtil.SETTINGS_ENABLE_PUSH, 0)) {
      writeHeaders(socket, new DefaultHttp2Headers().method("GET").scheme("http").path("/"));

      assertThat(readHeaders(socket).status()).hasToString("415");
    }
  }

  /** UNAVAILABLE would promise that the call was not applied. */
  @Test
  void cancelsTheCallsThatOutlastAStop() throws Exception {
    var result =
        ClientCalls.futureUnaryCall(channel.newCall(HOLD, CallOptions.DEFAULT), StringValue.of(""));
    heldCalls.take();

    server.cancelCalls();

    assertThat(result)
        .failsWithin(30, SECONDS)
        .withThrowableThat()
        .withMessageContaining("CANCELLED");
  }

  private Status getStatus(MethodDescriptor<StringValue, StringValue> method, String text) {
    return assertThatExceptionOfType(StatusRuntimeException.class)
        .isThrownBy(() ->
            ClientCalls.blockingUnaryCall(
                channel, method, CallOptions.DEFAULT, StringValue.of(text)))
        .actual()
        .getStatus();
  }

  private static void sendResponse(GrpcCall<?, StringValue> call, StringValue text) {
    call.sendMessage(text);
    call.close(Status.OK);
  }

  private void addMethod(
      ServerServiceDefinition.Builder service,
      MethodDescriptor<StringValue, StringValue> method,
      BiConsumer<GrpcCall<?, StringValue>, StringValue> handler) {
    service.addMethod(
        method,
        (serverCall, _) -> {
          GrpcCall<StringValue, StringValue> call = (GrpcCall<StringValue, StringValue>) serverCall;
          call.request(1);
          return new ServerCall.Listener<>() {
            @Override
            public void onMessage(StringValue text) {
              handler.accept(call, text);
            }

            @Override
            public void onHalfClose() {
              if (method.getType() == MethodType.BIDI_STREAMING) {
                call.close(Status.OK);
              }
            }

            @Override
            public void onCancel() {
              endings.add("cancelled");
            }

            @Override
            public void onComplete() {
              endings.add("completed");
            }
          };
        });
  }

  private static MethodDescriptor<StringValue, StringValue> createMethod(
      String name, MethodType type) {
    var marshaller = ProtoUtils.marshaller(StringValue.getDefaultInstance());
    return MethodDescriptor.newBuilder(marshaller, marshaller)
        .setType(type)
        .setFullMethodName("Test/" + name)
        .build();
  }

  private Socket openConnection(char setting, int value) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
    writeFrame(
        socket, Http2FrameTypes.SETTINGS, 0, Unpooled.buffer().writeChar(setting).writeInt(value));
    return socket;
  }

  private static Http2Headers createHeaders(MethodDescriptor<?, ?> method) {
    return new DefaultHttp2Headers()
        .method("POST")
        .scheme("http")
        .path("/" + method.getFullMethodName())
        .add("content-type", "application/grpc+proto");
  }

  private static ByteBuf encodeMessage(String text) {
    byte[] bytes = StringValue.of(text).toByteArray();
    return Unpooled.buffer().writeByte(0).writeInt(bytes.length).writeBytes(bytes);
  }

  private static void writeHeaders(Socket socket, Http2Headers headers) throws Exception {
    ByteBuf block = Unpooled.buffer();
    new DefaultHttp2HeadersEncoder().encodeHeaders(1, headers, block);
    writeFrame(socket, Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, block);
  }

  private static void writeFrame(Socket socket, byte type, int flags, ByteBuf payload)
      throws IOException {
    ByteBuf frame = Unpooled.buffer().writeMedium(payload.readableBytes()).writeByte(type);
    frame.writeByte(flags).writeInt(type == Http2FrameTypes.SETTINGS ? 0 : 1).writeBytes(payload);
    socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
  }

  private Http2Headers readHeaders(Socket socket) throws Exception {
    return decoder.decodeHeaders(1, readFrame(socket, Http2FrameTypes.HEADERS).payload());
  }

  /** Skips the frames of other types. */
  private static Frame readFrame(Socket socket, byte type) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    Frame frame;
    do {
      int lengthAndType = input.readInt();
      input.skipNBytes(Byte.BYTES + Integer.BYTES);
      frame =
          new Frame(
              (byte) lengthAndType,
              Unpooled.wrappedBuffer(input.readNBytes(lengthAndType >>> Byte.SIZE)));
    } while (frame.type() != type);
    return frame;
  }
}
