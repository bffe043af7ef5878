package io.tierflow.gateway.shedding;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.ClientConnection;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.connections.RequestInput;
import io.tierflow.gateway.grpc.FeedService;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Checks the token of each call on one connection, and charges for the memory of its HTTP/2 stream.
 * A stream can precede its gRPC call, and outlives it until the client has ended its request and
 * read the response, so only the frames show what the node holds.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The encoder closes the connection if a write fails.
final class CallLimiter extends Http2FrameListenerDecorator {
  /** Holds the limits of pending calls and of workers together, with the stock clients' headers. */
  private static final long MAX_OPEN_CALL_BYTES = 320 << 20;

  /** Of one connection. These calls need no token, so they take nothing from a shared budget. */
  private static final int MAX_HEALTH_CALL_BYTES = 16 << 10;

  private static final int CALL_OVERHEAD_BYTES = 1280;
  private static final int HEADER_OVERHEAD_BYTES = 64;
  private static final int FRAME_OVERHEAD_BYTES = 128;

  /** A compressed request that waits for its half-close has a decompressor in native memory. */
  private static final int INFLATER_BYTES = 8 << 10;

  private static final AsciiString ENCODING_HEADER = AsciiString.cached("grpc-encoding");

  /** The overhead of a frame of this size is negligible. */
  private static final int MIN_LARGE_FRAME_BYTES = 1 << 10;

  private static final int MAX_UNSENT_REFUSAL_COUNT = 128;
  private static final String FEED_PATH = "/" + FeedService.PUBLISH_MESSAGES.getFullMethodName();
  private static final Status TOO_MANY_CALLS =
      Status.RESOURCE_EXHAUSTED.withDescription(
          "The node has too many open calls. This one was not applied; retry later");
  private static final Status TOO_MANY_HEALTH_CALLS =
      Status.RESOURCE_EXHAUSTED.withDescription(
          "The open health calls of one connection are limited to "
              + MAX_HEALTH_CALL_BYTES
              + " bytes");

  /** What one stream has reserved. */
  private static final class Charge {
    final boolean isHealthCall;
    long sizeBytes;

    /** Set only for a feed. */
    @Nullable RequestInput input;

    /** Counts the stream until its request has ended, so that a stalled one can be aborted. */
    BufferBudget.@Nullable Transfer upload;

    /** The most bytes so far that gRPC has buffered without reading them. */
    int maxUnreadBytes;

    Charge(boolean isHealthCall) {
      this.isHealthCall = isHealthCall;
    }

    void endUpload() {
      if (upload != null) {
        upload.releaseBytes();
        upload = null;
      }
    }
  }

  private final Http2ConnectionHandler handler;
  private final GrpcAuthorizer authorizer;
  private final BufferBudget uploads;
  private final AtomicLong openCallBytes;
  private final AtomicLong healthCallBytes = new AtomicLong();
  private final Http2Connection.PropertyKey chargeKey;
  private int unsentRefusalCount;

  /** {@code uploads} and {@code openCallBytes} are shared by all connections. */
  CallLimiter(
      Http2ConnectionHandler handler,
      GrpcAuthorizer authorizer,
      BufferBudget uploads,
      AtomicLong openCallBytes) {
    super(handler.decoder().frameListener());
    this.handler = handler;
    this.authorizer = authorizer;
    this.uploads = uploads;
    this.openCallBytes = openCallBytes;
    chargeKey = handler.connection().newKey();
    handler
        .connection()
        .addListener(
            new Http2ConnectionAdapter() {
              @Override
              public void onStreamClosed(Http2Stream stream) {
                releaseCharge(stream);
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
    Http2Stream stream = handler.connection().stream(streamId);
    if (stream.getProperty(chargeKey) != null) {
      // Requests have no trailers.
      throw Http2Exception.streamError(
          streamId, Http2Error.PROTOCOL_ERROR, "Unexpected HEADERS frame");
    }
    Status status = admitCall(context, stream, headers, endsStream);
    if (!status.isOk()) {
      releaseCharge(stream);
      refuseCall(context, streamId, status, endsStream);
      return;
    }
    ScopedValue.CallableOp<Boolean, Http2Exception> start =
        () -> {
          super.onHeadersRead(
              context, streamId, headers, dependencyId, weight, isExclusive, padding, endsStream);
          return true;
        };
    RequestInput input = stream.<Charge>getProperty(chargeKey).input;
    if (input == null) {
      start.call();
    } else {
      ScopedValue.where(RequestInput.CURRENT, input).call(start);
    }
  }

  private Status admitCall(
      ChannelHandlerContext context, Http2Stream stream, Http2Headers headers, boolean endsStream) {
    String path = Objects.toString(headers.path(), "");
    String serviceName =
        path.startsWith("/") ? MethodDescriptor.extractFullServiceName(path.substring(1)) : null;
    CharSequence authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
    Status status =
        authorizer.checkCall(serviceName, authorization == null ? null : authorization.toString());
    if (!status.isOk()) {
      return status;
    }
    Charge charge = new Charge(GrpcAuthorizer.HEALTH_SERVICE_NAME.equals(serviceName));
    stream.setProperty(chargeKey, charge);
    long sizeBytes = estimateCallBytes(headers);
    long uploadBytes = sizeBytes + (isCompressed(headers) && !endsStream ? INFLATER_BYTES : 0);
    if (charge.isHealthCall) {
      return tryReserveBytes(charge, uploadBytes) ? Status.OK : TOO_MANY_HEALTH_CALLS;
    }
    ClientConnection.markAuthenticated(context.channel());
    if (path.equals(FEED_PATH)) {
      // The request of a feed never ends, so it is not counted as an upload.
      charge.input = new RequestInput();
    } else if (!endsStream) {
      charge.upload = uploads.createTransfer(() -> closeChannel(context));
      if (!charge.upload.reserveBytes(uploadBytes)) {
        return TOO_MANY_CALLS;
      }
    }
    return tryReserveBytes(charge, sizeBytes) ? Status.OK : TOO_MANY_CALLS;
  }

  private static boolean isCompressed(Http2Headers headers) {
    return AsciiString.contentEquals(headers.get(ENCODING_HEADER), "gzip");
  }

  private static long estimateCallBytes(Http2Headers headers) {
    long sizeBytes = CALL_OVERHEAD_BYTES;
    for (Map.Entry<CharSequence, CharSequence> header : headers) {
      sizeBytes += HEADER_OVERHEAD_BYTES + header.getKey().length() + header.getValue().length();
    }
    return sizeBytes;
  }

  /** The stream is charged to no budget, so it must not wait for the client. */
  private void refuseCall(
      ChannelHandlerContext context, int streamId, Status status, boolean endsStream) {
    Http2Headers trailers = RequestFrames.createTrailers(status);
    ChannelFuture write =
        handler.encoder().writeHeaders(context, streamId, trailers, 0, true, context.newPromise());
    if (!endsStream) {
      handler.resetStream(context, streamId, Http2Error.NO_ERROR.code(), context.newPromise());
    }
    unsentRefusalCount++;
    write.addListener(_ -> unsentRefusalCount--);
    if (unsentRefusalCount >= MAX_UNSENT_REFUSAL_COUNT) {
      context.flush();
      if (unsentRefusalCount >= MAX_UNSENT_REFUSAL_COUNT) {
        closeChannel(context);
      }
    }
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endsStream)
      throws Http2Exception {
    Http2Stream stream = handler.connection().stream(streamId);
    Charge charge = stream.getProperty(chargeKey);
    int sizeBytes = data.readableBytes();
    if (charge == null || (charge.input != null && charge.input.isDiscarding())) {
      return sizeBytes + padding;
    }
    if (charge.isHealthCall && !tryReserveBytes(charge, sizeBytes + FRAME_OVERHEAD_BYTES)) {
      throw createStreamError(streamId);
    }
    if (endsStream) {
      charge.endUpload();
      return super.onDataRead(context, streamId, data, padding, true);
    }
    // gRPC may keep the frame, which is a slice that would keep the whole buffer of the read.
    ByteBuf copy = context.alloc().buffer(sizeBytes).writeBytes(data);
    int processedBytes;
    try {
      processedBytes = super.onDataRead(context, streamId, copy, padding, false);
    } finally {
      copy.release();
    }
    if (charge.upload != null) {
      int unreadBytes = handler.decoder().flowController().unconsumedBytes(stream) - processedBytes;
      int addedBytes =
          Math.max(0, unreadBytes - charge.maxUnreadBytes)
              + (sizeBytes < MIN_LARGE_FRAME_BYTES ? FRAME_OVERHEAD_BYTES : 0);
      charge.maxUnreadBytes = Math.max(charge.maxUnreadBytes, unreadBytes);
      if (addedBytes > 0 && !charge.upload.reserveBytes(addedBytes)) {
        throw createStreamError(streamId);
      }
    }
    return processedBytes;
  }

  /** Clients report this error code as RESOURCE_EXHAUSTED. */
  private static Http2Exception createStreamError(int streamId) {
    return Http2Exception.streamError(
        streamId, Http2Error.ENHANCE_YOUR_CALM, "The request exceeds a memory budget");
  }

  /** Counts {@code sizeBytes} until the stream is closed, even if the result is false. */
  private boolean tryReserveBytes(Charge charge, long sizeBytes) {
    charge.sizeBytes += sizeBytes;
    return charge.isHealthCall
        ? healthCallBytes.addAndGet(sizeBytes) <= MAX_HEALTH_CALL_BYTES
        : openCallBytes.addAndGet(sizeBytes) <= MAX_OPEN_CALL_BYTES;
  }

  private void releaseCharge(Http2Stream stream) {
    Charge charge = stream.removeProperty(chargeKey);
    if (charge != null) {
      charge.endUpload();
      (charge.isHealthCall ? healthCallBytes : openCallBytes).addAndGet(-charge.sizeBytes);
    }
  }

  private static void closeChannel(ChannelHandlerContext context) {
    ClientConnection.closeChannel(context.channel());
  }
}
