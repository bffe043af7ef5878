package io.tierflow.gateway.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.ClientConnection;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time and in order. Those that a client has
 * pipelined are served even if it disconnects, because they may be results of jobs.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** Announced in each response. Clients take no connection from their pool after this time. */
  private static final int KEEP_ALIVE_SECONDS = 5;

  /** Adds a margin for the response's way to the client, and for the next request's way back. */
  private static final long REUSE_NANOS = SECONDS.toNanos(KEEP_ALIVE_SECONDS + 1);

  /** The clients of other paths are probes, which a closed connection does not harm. */
  private static final String API_PATH_PREFIX = "/v2/";

  /** The calls that a client without a token can pipeline before it reads a response. */
  private static final int MAX_ANONYMOUS_CALL_COUNT = 4;

  /** The most bytes of a response that the node buffers for a call without a token. */
  private static final int ANONYMOUS_WRITE_BYTES = 8 << 10;

  private final HttpServer server;
  private final Channel channel;
  private boolean hasRefusedNextCall;
  private volatile boolean isEndedByServer;
  private volatile long reusableUntilNanos = System.nanoTime();

  /** The first call is being served. More are present only if the client pipelines. */
  private final Deque<HttpCall> calls = new ArrayDeque<>();

  /** The call whose request is arriving. */
  private @Nullable HttpCall nextCall;

  private final BufferBudget.Transfer pipelinedBodies;
  private final BufferBudget.Transfer unsentResponse;

  HttpConnection(HttpServer server, Channel channel) {
    this.server = server;
    this.channel = channel;
    // A socket that has failed a write can still hold requests. The end of its input closes it.
    channel.config().setAutoClose(false);
    pipelinedBodies = server.uploadBudget.createTransfer(this::abortPipeline);
    unsentResponse = server.responseBudget.createTransfer(this::resetChannel);
  }

  boolean isOpen() {
    return channel.isActive();
  }

  ScheduledExecutorService getExecutor() {
    return channel.eventLoop();
  }

  /** Returns whether an API client may still take this connection from its pool. Thread-safe. */
  boolean isReusable() {
    return System.nanoTime() - reusableUntilNanos < 0;
  }

  /**
   * Answers the next request of an idle connection in advance, for a client that ignores {@link
   * #KEEP_ALIVE_SECONDS}. If the server only closed the connection, a request on its way would have
   * an unknown outcome. Thread-safe.
   */
  void refuseNextCall() {
    channel
        .eventLoop()
        .execute(() -> {
          if (calls.isEmpty()) {
            hasRefusedNextCall = true;
            FullHttpResponse response =
                createResponse(
                    HttpReply.createProblem(503, "UNAVAILABLE", "The node is shutting down", "/"));
            HttpUtil.setKeepAlive(response, false);
            channel.writeAndFlush(response);
          }
        });
  }

  /** Drops the calls that have not started. Thread-safe. */
  void resetChannel() {
    isEndedByServer = true;
    channel.close();
  }

  /** The channel may be closed already, while its calls wait behind a slow one. Thread-safe. */
  private void abortPipeline() {
    resetChannel();
    channel.eventLoop().execute(this::dropCallsAfterClose);
  }

  private void dropCallsAfterClose() {
    if (!isOpen()) {
      if (!calls.isEmpty()) {
        notifyDisconnection(calls.getFirst());
      }
      if (isEndedByServer || (calls.size() == 1 && calls.getFirst().isStarted)) {
        dropCalls();
      }
    }
  }

  void markAuthenticated() {
    ClientConnection.markAuthenticated(channel);
  }

  /** Returns the call of a request whose body may follow, or null if that must be discarded. */
  @Nullable HttpCall startCall(HttpRequest request) {
    nextCall = hasRefusedNextCall ? null : parseCall(request);
    if (nextCall == null) {
      refuseAndClose(400, "INVALID_ARGUMENT", HeaderChecker.MALFORMED);
    }
    return nextCall;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (request.decoderResult().isFailure()) {
      refuseAndClose(400, "INVALID_ARGUMENT", HeaderChecker.MALFORMED);
    } else if (nextCall != null && nextCall.refusal == null) {
      nextCall.setBody(ByteBufUtil.getBytes(request.content()));
    }
    finishRequest();
  }

  /** Queues the call of the latest {@link #startCall}. */
  void finishRequest() {
    HttpCall call = nextCall;
    nextCall = null;
    if (call != null && !hasRefusedNextCall) {
      // No request behind the last response may take effect.
      hasRefusedNextCall = !call.isKeepAlive;
      addCall(call);
    }
  }

  private void addCall(HttpCall call) {
    calls.add(call);
    server.countCalls(1);
    ClientConnection.countCalls(channel, 1);
    if (calls.size() == 1) {
      server.serveCall(call);
      return;
    }
    // Reading goes on during a lone call, so that a poll learns of its client's disconnection.
    channel.config().setAutoRead(false);
    if (ClientConnection.isAnonymous(channel)
        ? calls.size() > MAX_ANONYMOUS_CALL_COUNT
        : !pipelinedBodies.reserveBytes(call.estimateHeapBytes())) {
      hasRefusedNextCall = true;
      resetChannel();
    }
  }

  /** Refuses the arriving request after the responses to all earlier ones. */
  void refuseAndClose(int status, String title, String detail) {
    nextCall =
        new HttpCall(this, new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"));
    nextCall.disableKeepAlive();
    nextCall.setRefusal(status, title, detail);
    finishRequest();
  }

  private @Nullable HttpCall parseCall(HttpRequest request) {
    try {
      return request.decoderResult().isSuccess() ? new HttpCall(this, request) : null;
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  void sendReply(HttpCall call, HttpReply reply) {
    if (!channel.eventLoop().inEventLoop()) {
      if (isOpen() || !channel.eventLoop().isShuttingDown()) {
        channel.eventLoop().execute(() -> sendReply(call, reply));
      }
      return;
    }
    if (!call.equals(calls.peek())) {
      return;
    }
    FullHttpResponse response = createResponse(reply);
    // Before the server's flag is read, so that a stopping server sees this or ends the connection.
    if (call.getPath().startsWith(API_PATH_PREFIX)) {
      reusableUntilNanos = System.nanoTime() + REUSE_NANOS;
    }
    boolean needsOtherNode =
        response.status().code() >= 500 && ClientConnection.isNodeIsolated(channel);
    boolean isKeepAlive = call.isKeepAlive && server.isKeepingConnections() && !needsOtherNode;
    HttpUtil.setKeepAlive(response, isKeepAlive);
    if (isKeepAlive) {
      response.headers().set("keep-alive", "timeout=" + KEEP_ALIVE_SECONDS);
    }
    ChannelPromise write = channel.newPromise();
    write.addListener(_ -> {
      unsentResponse.releaseBytes();
      call.writeListener.accept(write.isSuccess());
      // A client that is told of the end repeats its later requests on another connection.
      if (!isKeepAlive) {
        resetChannel();
      } else if (!write.isSuccess() && !(write.cause() instanceof IOException)) {
        channel.close();
      }
      finishCall(call);
    });
    if (call.isAuthenticated && reply.body().length >= BufferBudget.MIN_RESPONSE_BYTES) {
      // It is too late to refuse this response, but it keeps later ones out.
      unsentResponse.reserveBytes(reply.body().length);
    }
    if (call.isAuthenticated || reply.body().length <= ANONYMOUS_WRITE_BYTES) {
      channel.writeAndFlush(response, write);
    } else {
      channel.write(
          new DefaultHttpResponse(
              response.protocolVersion(), response.status(), response.headers()));
      writeParts(reply.body(), 0, write);
    }
  }

  /** A write copies its bytes, whereas all calls share the array of a static file. */
  private void writeParts(byte[] body, int offset, ChannelPromise completion) {
    int partBytes = Math.min(ANONYMOUS_WRITE_BYTES, body.length - offset);
    ByteBuf part = Unpooled.wrappedBuffer(body, offset, partBytes);
    if (offset + partBytes == body.length) {
      channel.writeAndFlush(new DefaultLastHttpContent(part), completion);
      return;
    }
    channel
        .writeAndFlush(new DefaultHttpContent(part))
        .addListener(write -> {
          if (write.isSuccess()) {
            channel.eventLoop().execute(() -> writeParts(body, offset + partBytes, completion));
          } else {
            completion.setFailure(write.cause());
          }
        });
  }

  private void finishCall(HttpCall call) {
    if (!calls.remove(call)) {
      return;
    }
    server.countCalls(-1);
    ClientConnection.countCalls(channel, -1);
    HttpCall next = calls.peek();
    if (next == null) {
      pipelinedBodies.releaseBytes();
      channel.config().setAutoRead(true);
    } else if (isEndedByServer) {
      dropCalls();
    } else {
      channel.eventLoop().execute(() -> serveQueuedCall(next));
    }
  }

  private void serveQueuedCall(HttpCall call) {
    if (call.equals(calls.peek())) {
      server.serveCall(call);
      if (!isOpen()) {
        notifyDisconnection(call);
      }
    }
  }

  private void notifyDisconnection(HttpCall call) {
    Runnable listener = call.disconnectListener;
    if (listener != null) {
      call.disconnectListener = null;
      listener.run();
      finishCall(call);
    }
  }

  private void dropCalls() {
    server.countCalls(-calls.size());
    calls.clear();
    pipelinedBodies.releaseBytes();
  }

  private static FullHttpResponse createResponse(HttpReply reply) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(reply.status()),
            Unpooled.wrappedBuffer(reply.body()));
    HttpUtil.setContentLength(response, reply.body().length);
    if (!reply.contentType().isEmpty()) {
      response.headers().set(HttpHeaderNames.CONTENT_TYPE, reply.contentType());
      response.headers().set("x-content-type-options", "nosniff");
    }
    reply.headers().forEach(response.headers()::set);
    return response;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    dropCallsAfterClose();
    context.fireChannelInactive();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && calls.isEmpty()) {
      channel.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("An HTTP connection failed", cause);
    channel.close();
  }
}
