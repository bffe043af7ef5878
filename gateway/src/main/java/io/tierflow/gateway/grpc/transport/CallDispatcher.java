package io.tierflow.gateway.grpc.transport;

import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.tierflow.gateway.connections.CallAccess;
import io.tierflow.gateway.connections.ClientConnection;
import io.tierflow.gateway.shedding.CallShedder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Admits the calls of one connection, and passes their frames on. A call is charged for its memory
 * until its stream is closed: until the client has ended its request and read the response.
 */
final class CallDispatcher extends Http2FrameAdapter {
  /** Holds the limits of pending calls and of workers together, with the stock clients' headers. */
  private static final long MAX_OPEN_CALL_BYTES = 320 << 20;

  /** Of one connection. These calls need no token, so they take nothing from a shared budget. */
  private static final int MAX_HEALTH_CALL_BYTES = 16 << 10;

  private static final int CALL_OVERHEAD_BYTES = 1280;
  private static final int HEADER_OVERHEAD_BYTES = 64;
  private static final int MAX_UNSENT_REFUSAL_COUNT = 128;
  private static final Status TOO_MANY_CALLS =
      Status.RESOURCE_EXHAUSTED.withDescription(
          "The node has too many open calls. This one was not applied; retry later");
  static final Status TOO_MANY_HEALTH_CALLS =
      Status.RESOURCE_EXHAUSTED.withDescription(
          "The open health calls of one connection are limited to "
              + MAX_HEALTH_CALL_BYTES
              + " bytes");

  final GrpcServer server;
  final GrpcConnection connection;
  final ResponseWriter writer;
  final ClientConnection client;
  final CallShedder shedder;

  private final Http2Connection.PropertyKey callKey;
  private final TokenChecker tokenChecker = new TokenChecker();

  /** The calls that the current read has started. Most also end their request in it. */
  private final List<GrpcCall<?, ?>> newCalls = new ArrayList<>(0);

  private long healthCallBytes;
  private int unsentRefusalCount;

  CallDispatcher(
      GrpcServer server, GrpcConnection connection, ResponseWriter writer, Channel channel) {
    this.server = server;
    this.connection = connection;
    this.writer = writer;
    client = ClientConnection.get(channel);
    shedder = new CallShedder(server.gates, channel, connection::sendPing);
    callKey = connection.connection().newKey();
    connection
        .connection()
        .addListener(
            new Http2ConnectionAdapter() {
              @Override
              public void onStreamClosed(Http2Stream stream) {
                releaseCall(stream);
              }
            });
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int streamId,
      Http2Headers headers,
      int dependencyId,
      short weight,
      boolean isExclusive,
      int padding,
      boolean endsStream)
      throws Http2Exception {
    Http2Stream stream = connection.connection().stream(streamId);
    if (stream.getProperty(callKey) != null) {
      throw Http2Exception.streamError(
          streamId, Http2Error.PROTOCOL_ERROR, "A request has no trailers");
    }
    GrpcMethod<?, ?> method = server.findMethod(headers.path());
    CallAccess access = checkCall(method, headers);
    if (method == null || !access.status().isOk()) {
      refuseCall(stream, access.status(), endsStream);
      return;
    }
    GrpcCall<?, ?> call = new GrpcCall<>(this, stream, method, headers, access.recorder());
    stream.setProperty(callKey, call);
    if (access.token() != null) {
      tokenChecker.addCall(call, access.token());
    }
    if (!method.isHealthCheck()) {
      client.markAuthenticated();
    }
    if (!tryReserveBytes(call, estimateCallBytes(headers))) {
      refuseCall(
          stream, method.isHealthCheck() ? TOO_MANY_HEALTH_CALLS : TOO_MANY_CALLS, endsStream);
      return;
    }
    newCalls.add(call);
    call.reader.start(endsStream);
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endsStream) {
    GrpcCall<?, ?> call = connection.connection().stream(streamId).getProperty(callKey);
    return padding
        + (call == null ? data.readableBytes() : call.reader.readFrame(data, endsStream));
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext context, long payload) {
    if (!shedder.acknowledgePing(payload)) {
      connection.onPingAcknowledged(payload);
    }
  }

  /** Counts each new call whose request has not ended as an upload, which can be aborted. */
  void chargeIncompleteRequests() {
    for (GrpcCall<?, ?> call : newCalls) {
      if (!call.reader.tryChargeIncompleteRequest()) {
        refuseCall(call.stream, TOO_MANY_CALLS, false);
      }
    }
    newCalls.clear();
  }

  /** Counts {@code sizeBytes} until the stream is closed, even if the result is false. */
  boolean tryReserveBytes(GrpcCall<?, ?> call, long sizeBytes) {
    call.chargedBytes += sizeBytes;
    if (call.method.isHealthCheck()) {
      healthCallBytes += sizeBytes;
      return healthCallBytes <= MAX_HEALTH_CALL_BYTES;
    }
    return server.openCallBytes.addAndGet(sizeBytes) <= MAX_OPEN_CALL_BYTES;
  }

  /**
   * The token precedes the method, so that a client without one learns nothing about the methods.
   */
  private CallAccess checkCall(@Nullable GrpcMethod<?, ?> method, Http2Headers headers) {
    Status protocolStatus = GrpcHeaders.checkRequest(headers);
    if (!protocolStatus.isOk()) {
      return new CallAccess(protocolStatus, null);
    }
    String methodName =
        method == null
            ? Objects.toString(headers.path(), "").replaceFirst("^/", "")
            : method.descriptor().getFullMethodName();
    CallAccess access =
        server.authorizer.checkCall(
            methodName, Objects.toString(headers.get(HttpHeaderNames.AUTHORIZATION), null));
    return method == null && access.status().isOk()
        ? new CallAccess(
            Status.UNIMPLEMENTED.withDescription("Method not found: " + methodName), null)
        : access;
  }

  private static long estimateCallBytes(Http2Headers headers) {
    long sizeBytes = CALL_OVERHEAD_BYTES;
    for (Map.Entry<CharSequence, CharSequence> header : headers) {
      sizeBytes += HEADER_OVERHEAD_BYTES + header.getKey().length() + header.getValue().length();
    }
    return sizeBytes;
  }

  /** The stream is charged to no budget, so it must not wait for the client. */
  private void refuseCall(Http2Stream stream, Status status, boolean endsStream) {
    releaseCall(stream);
    unsentRefusalCount++;
    writer.writeTrailers(
        stream,
        status,
        write -> {
          unsentRefusalCount--;
          connection.closeStreamLocal(stream, write);
        });
    if (!endsStream) {
      connection.resetStream(stream.id(), Http2Error.NO_ERROR);
    }
    if (unsentRefusalCount >= MAX_UNSENT_REFUSAL_COUNT) {
      connection.getContext().flush();
      if (unsentRefusalCount >= MAX_UNSENT_REFUSAL_COUNT) {
        client.closeChannel();
      }
    }
  }

  private void releaseCall(Http2Stream stream) {
    GrpcCall<?, ?> call = stream.removeProperty(callKey);
    if (call != null) {
      tokenChecker.removeCall(call);
      tryReserveBytes(call, -call.chargedBytes);
      call.finishCall(false);
    }
  }
}
