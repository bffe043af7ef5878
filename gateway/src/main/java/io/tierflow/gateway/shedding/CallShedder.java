package io.tierflow.gateway.shedding;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import io.tierflow.gateway.core.AdmissionGates;
import io.tierflow.gateway.core.CallResult;
import io.tierflow.gateway.core.RoutingFailures;
import io.tierflow.protocol.Slots;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/**
 * Stands between the HTTP/2 decoder of one connection and gRPC. It holds the headers of a
 * publication or a creation until the first DATA frame, and then either passes both on or refuses
 * the call. A gRPC call costs several kilobytes and most of a message's time on this thread, even
 * if it is refused. See journal/load-shedding.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The encoder closes the connection if a write fails.
public final class CallShedder extends Http2FrameListenerDecorator {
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
  private final Predicate<String> isClientAuthorization;
  private final Http2Connection.PropertyKey stateKey;
  private final ConnectionDelay delay = new ConnectionDelay(System.nanoTime());

  private CallShedder(
      Http2ConnectionHandler handler,
      AdmissionGates gates,
      Predicate<String> isClientAuthorization) {
    super(handler.decoder().frameListener());
    this.handler = handler;
    this.gates = gates;
    this.isClientAuthorization = isClientAuthorization;
    stateKey = handler.connection().newKey();
  }

  /** Returns a handler for the listener's pipeline, which must precede its acceptor. */
  public static ChannelHandler createAcceptHandler(
      AdmissionGates gates, Predicate<String> isClientAuthorization) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object connection) {
        ((Channel) connection).pipeline().addFirst(new Installer(gates, isClientAuthorization));
        context.fireChannelRead(connection);
      }
    };
  }

  /** gRPC adds its HTTP/2 handler only after the protocol negotiation. */
  private static final class Installer extends ChannelInboundHandlerAdapter {
    private final AdmissionGates gates;
    private final Predicate<String> isClientAuthorization;

    Installer(AdmissionGates gates, Predicate<String> isClientAuthorization) {
      this.gates = gates;
      this.isClientAuthorization = isClientAuthorization;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Http2ConnectionHandler handler = context.pipeline().get(Http2ConnectionHandler.class);
      if (handler != null) {
        handler.decoder().frameListener(new CallShedder(handler, gates, isClientAuthorization));
        context.pipeline().remove(this);
      }
      context.fireChannelRead(message);
    }
  }

  private static Http2Headers createTrailers(CallResult refusal) {
    return ReadOnlyHttp2Headers.serverHeaders(
        false,
        AsciiString.of("200"),
        AsciiString.of("content-type"),
        AsciiString.of("application/grpc"),
        AsciiString.of("grpc-status"),
        AsciiString.of(Integer.toString(Status.Code.RESOURCE_EXHAUSTED.value())),
        AsciiString.of("grpc-message"),
        AsciiString.of(refusal.response().getErrorMessage()));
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
    if (stream.getProperty(stateKey) != null) {
      // Requests have no trailers.
      throw Http2Exception.streamError(
          streamId, Http2Error.PROTOCOL_ERROR, "Unexpected HEADERS frame");
    } else if (!endsStream
        && (isPublication
            || CREATION.contentEquals(path)
            || CREATION_WITH_RESULT.contentEquals(path))
        && isAuthorized(headers)) {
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

  /** gRPC rejects any other call, which must neither take a permit nor count as demand. */
  private boolean isAuthorized(Http2Headers headers) {
    CharSequence authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
    return isClientAuthorization.test(authorization == null ? "" : authorization.toString());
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
