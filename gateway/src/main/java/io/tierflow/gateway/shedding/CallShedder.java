package io.tierflow.gateway.shedding;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.routing.AdmissionGates;
import io.tierflow.gateway.routing.RoutingFailures;
import io.tierflow.protocol.Slots;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Stands between the HTTP/2 decoder of one connection and gRPC. It holds the headers of a
 * publication or a creation until the first DATA frame, and then either passes both on or refuses
 * the call. A gRPC call costs several kilobytes and most of a message's time on this thread, even
 * if it is refused. See journal/load-shedding.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The encoder closes the connection if a write fails.
final class CallShedder extends Http2FrameListenerDecorator {
  private static final AsciiString PUBLICATION = getPath(GatewayGrpc.getPublishMessageMethod());
  private static final AsciiString CREATION = getPath(GatewayGrpc.getCreateProcessInstanceMethod());
  private static final AsciiString CREATION_WITH_RESULT =
      getPath(GatewayGrpc.getCreateProcessInstanceWithResultMethod());

  private static final Http2Headers OVERLOAD_REFUSAL = createTrailers(RoutingFailures.OVERLOADED);
  private static final Http2Headers SIZE_REFUSAL =
      createTrailers(RoutingFailures.TOO_MANY_LARGE_CALLS);

  /** A stream that gRPC does not know, unlike those that have no state. */
  private sealed interface StreamState {}

  /** {@code sentNanos} is the latest time at which the client can have sent the headers. */
  private record Held(Http2Headers headers, boolean isPublication, long sentNanos)
      implements StreamState {}

  private enum Refused implements StreamState {
    INSTANCE
  }

  private final Http2ConnectionHandler handler;
  private final AdmissionGates gates;
  private final Http2Connection.PropertyKey stateKey;
  private final ConnectionDelay delay = new ConnectionDelay(System.nanoTime());

  CallShedder(Http2ConnectionHandler handler, AdmissionGates gates) {
    super(handler.decoder().frameListener());
    this.handler = handler;
    this.gates = gates;
    stateKey = handler.connection().newKey();
  }

  private static Http2Headers createTrailers(CallResult refusal) {
    return RequestFrames.createTrailers(
        Status.RESOURCE_EXHAUSTED.withDescription(refusal.response().getErrorMessage()));
  }

  private static AsciiString getPath(MethodDescriptor<?, ?> method) {
    return AsciiString.of("/" + method.getFullMethodName());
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
    CharSequence path = headers.path();
    boolean isPublication = PUBLICATION.contentEquals(path);
    if (!endsStream
        && (isPublication
            || CREATION.contentEquals(path)
            || CREATION_WITH_RESULT.contentEquals(path))) {
      long nowNanos = System.nanoTime();
      stream.setProperty(
          stateKey, new Held(headers, isPublication, nowNanos - delay.getDelayNanos(nowNanos)));
      if (delay.countCall(nowNanos)) {
        handler.encoder().writePing(context, false, nowNanos, context.newPromise());
      }
    } else {
      super.onHeadersRead(
          context, streamId, headers, dependencyId, weight, isExclusive, padding, endsStream);
    }
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endsStream)
      throws Http2Exception {
    Http2Stream stream = handler.connection().stream(streamId);
    StreamState state = stream.getProperty(stateKey);
    if (state == null) {
      return super.onDataRead(context, streamId, data, padding, endsStream);
    }
    if (state instanceof Held held) {
      boolean hasAllowedSize = gates.tryAdmitSize(RequestFrames.getMessageBytes(data));
      if (hasAllowedSize && tryAdmit(held, data)) {
        stream.removeProperty(stateKey);
        super.onHeadersRead(
            context,
            streamId,
            held.headers,
            0,
            Http2CodecUtil.DEFAULT_PRIORITY_WEIGHT,
            false,
            0,
            false);
        return super.onDataRead(context, streamId, data, padding, endsStream);
      }
      stream.setProperty(stateKey, Refused.INSTANCE);
      handler
          .encoder()
          .writeHeaders(
              context,
              streamId,
              hasAllowedSize ? OVERLOAD_REFUSAL : SIZE_REFUSAL,
              0,
              true,
              context.newPromise());
    }
    return data.readableBytes() + padding;
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext context, long payload) throws Http2Exception {
    if (!delay.acknowledgePing(payload, System.nanoTime())) {
      super.onPingAckRead(context, payload);
    }
  }

  private boolean tryAdmit(Held call, ByteBuf data) {
    long nowNanos = System.nanoTime();
    long delayNanos = nowNanos - call.sentNanos;
    long timeoutNanos = RequestFrames.parseTimeoutNanos(call.headers);
    if (gates.isClusterOverloaded()) {
      delay.recordOverload(nowNanos);
    }
    if (delay.isTooLate(delayNanos, timeoutNanos, nowNanos)) {
      gates.countRefusal();
      return false;
    }
    if (!gates.hasCongestion()) {
      return true;
    }
    long remainingMillis = NANOSECONDS.toMillis(Math.max(0, timeoutNanos - delayNanos));
    if (!call.isPublication) {
      return gates.tryAdmitCreation(
          ThreadLocalRandom.current().nextInt(Slots.COUNT), remainingMillis);
    }
    String key = RequestFrames.findCorrelationKey(data);
    return key == null
        || gates.tryAdmitMessage(Slots.getSlotOfCorrelationKey(key), remainingMillis);
  }
}
