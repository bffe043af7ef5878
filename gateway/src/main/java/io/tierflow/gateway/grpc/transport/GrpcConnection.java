package io.tierflow.gateway.grpc.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2LocalFlowController;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.tierflow.gateway.connections.ClientConnection;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The settings, liveness and end of one HTTP/2 connection. {@link CallDispatcher} has its calls.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The encoder closes the connection if a write fails.
final class GrpcConnection extends Http2ConnectionHandler {
  private static final Logger LOG = LoggerFactory.getLogger(GrpcConnection.class);

  /** A paused feed buffers one window. */
  private static final int WINDOW_BYTES = 1 << 20;

  private static final int MAX_CALL_COUNT = 65_536;
  private static final long TICK_SECONDS = 10;

  /** A silent client gets a PING after 30 s, and a vanished one is disconnected after 50 s. */
  private static final int PING_TICK_COUNT = 3;

  private static final int DISCONNECT_TICK_COUNT = 5;
  private static final long KEEPALIVE_PAYLOAD = 1;
  private static final long GO_AWAY_PAYLOAD = 2;

  enum Event {
    CANCEL_CALLS
  }

  private final ResponseWriter writer;
  private final CallDispatcher dispatcher;
  private @Nullable ChannelHandlerContext context;
  private @Nullable Future<?> ticker;
  private @Nullable Future<?> goAwayTimeout;
  private int silentTickCount;
  private long readByteCount;

  private GrpcConnection(
      GrpcServer server,
      Channel channel,
      Http2ConnectionDecoder decoder,
      Http2ConnectionEncoder encoder,
      Http2Settings settings) {
    super(decoder, encoder, settings);
    writer = new ResponseWriter(encoder);
    dispatcher = new CallDispatcher(server, this, writer, channel);
    decoder.frameListener(dispatcher);
  }

  static void addHandlers(GrpcServer server, Channel channel) {
    GrpcConnection connection = new Builder(server, channel).createConnection();
    channel.pipeline().addLast(connection.writer, connection);
  }

  ChannelHandlerContext getContext() {
    return requireNonNull(context);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext addedContext) throws Exception {
    context = addedContext;
    super.handlerAdded(addedContext);
    ticker =
        addedContext
            .executor()
            .scheduleWithFixedDelay(this::checkLiveness, TICK_SECONDS, TICK_SECONDS, SECONDS);
  }

  @Override
  public void channelActive(ChannelHandlerContext activeContext) throws Exception {
    super.channelActive(activeContext);
    if (activeContext.channel().isActive()) {
      decoder()
          .flowController()
          .incrementWindowSize(
              connection().connectionStream(), WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext removedContext) throws Exception {
    requireNonNull(ticker).cancel(false);
    if (goAwayTimeout != null) {
      goAwayTimeout.cancel(false);
    }
    super.handlerRemoved0(removedContext);
  }

  @Override
  public void channelRead(ChannelHandlerContext readContext, Object message) throws Exception {
    readByteCount += message instanceof ByteBuf bytes ? bytes.readableBytes() : 0;
    super.channelRead(readContext, message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext readContext) throws Exception {
    silentTickCount = 0;
    dispatcher.shedder.recordRead(readByteCount);
    readByteCount = 0;
    dispatcher.chargeIncompleteRequests();
    super.channelReadComplete(readContext);
  }

  /**
   * Closes a connection without a token that does not read, such as acknowledgements of frames.
   * Netty's own method would search all streams for waiting frames.
   */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext changedContext) {
    Channel channel = changedContext.channel();
    if (channel.isWritable()) {
      writer.scheduleFlush();
    } else if (ClientConnection.isAnonymous(channel)) {
      ClientConnection.closeChannel(channel);
    }
  }

  /**
   * The first GOAWAY refuses no stream. A client acknowledges the PING behind all calls that it has
   * started before, so the second refuses none either.
   */
  @Override
  public void close(ChannelHandlerContext closeContext, ChannelPromise promise) {
    closeContext.channel().closeFuture().addListener(_ -> promise.trySuccess());
    if (!closeContext.channel().isActive() || !decoder().prefaceReceived()) {
      closeContext.close();
    } else if (goAwayTimeout == null && !connection().goAwaySent()) {
      goAwayTimeout = closeContext.executor().schedule(this::finishGoAway, TICK_SECONDS, SECONDS);
      sendGoAway(Integer.MAX_VALUE);
      sendPing(GO_AWAY_PAYLOAD);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext eventContext, Object event)
      throws Http2Exception {
    if (event == Event.CANCEL_CALLS) {
      connection()
          .forEachActiveStream(stream -> {
            resetStream(stream.id(), Http2Error.CANCEL);
            return true;
          });
      flush(eventContext);
      ClientConnection.closeChannel(eventContext.channel());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext failedContext, Throwable cause) {
    LOG.debug("A gRPC connection failed", cause);
    ClientConnection.closeChannel(failedContext.channel());
  }

  void onPingAcknowledged(long payload) {
    if (payload == GO_AWAY_PAYLOAD && goAwayTimeout != null && goAwayTimeout.cancel(false)) {
      finishGoAway();
    }
  }

  void sendPing(long payload) {
    encoder().writePing(getContext(), false, payload, getContext().newPromise());
    writer.scheduleFlush();
  }

  void resetStream(int streamId, Http2Error error) {
    resetStream(getContext(), streamId, error.code(), getContext().newPromise());
    writer.scheduleFlush();
  }

  private void sendGoAway(int lastStreamId) {
    goAway(
        getContext(),
        lastStreamId,
        Http2Error.NO_ERROR.code(),
        Unpooled.EMPTY_BUFFER,
        getContext().newPromise());
  }

  private void finishGoAway() {
    sendGoAway(connection().remote().lastStreamCreated());
    try {
      super.close(getContext(), getContext().newPromise());
    } catch (Exception e) {
      exceptionCaught(getContext(), e);
    }
  }

  /** The first tick after a read ends less than a whole period of silence. */
  private void checkLiveness() {
    if (silentTickCount == DISCONNECT_TICK_COUNT) {
      ClientConnection.closeChannel(getContext().channel());
    } else if (silentTickCount++ == PING_TICK_COUNT) {
      sendPing(KEEPALIVE_PAYLOAD);
    }
  }

  private static final class Builder
      extends AbstractHttp2ConnectionHandlerBuilder<GrpcConnection, Builder> {
    private final GrpcServer server;
    private final Channel channel;

    Builder(GrpcServer server, Channel channel) {
      this.server = server;
      this.channel = channel;
    }

    GrpcConnection createConnection() {
      Http2Connection connection = new DefaultHttp2Connection(true);
      UniformStreamByteDistributor distributor = new UniformStreamByteDistributor(connection);
      distributor.minAllocationChunk(Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
      connection
          .remote()
          .flowController(new DefaultHttp2RemoteFlowController(connection, distributor));
      // The connection's window refills at once, so that a paused feed stops no other call.
      connection
          .local()
          .flowController(
              new DefaultHttp2LocalFlowController(
                  connection, DefaultHttp2LocalFlowController.DEFAULT_WINDOW_UPDATE_RATIO, true));
      return connection(connection)
          .initialSettings(
              Http2Settings.defaultSettings()
                  .initialWindowSize(WINDOW_BYTES)
                  .maxConcurrentStreams(MAX_CALL_COUNT))
          .headerSensitivityDetector(ResponseWriter.NO_INDEXING)
          .validateHeaders(false)
          .gracefulShutdownTimeoutMillis(-1)
          // A client cancels each call that reaches its deadline, and a proxy those of many
          // clients.
          .decoderEnforceMaxRstFramesPerWindow(0, 0)
          .encoderEnforceMaxRstFramesPerWindow(0, 0)
          .decoderEnforceMaxConsecutiveEmptyDataFrames(0)
          .build();
    }

    @Override
    protected GrpcConnection build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new GrpcConnection(server, channel, decoder, encoder, settings);
    }
  }
}
