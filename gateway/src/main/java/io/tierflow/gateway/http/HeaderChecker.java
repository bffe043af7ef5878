package io.tierflow.gateway.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.ReferenceCountUtil;
import io.tierflow.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Decides from a request's headers whether its body is buffered or discarded. It also finds all
 * that the aggregator behind it would refuse, whose response would overtake pipelined ones.
 */
final class HeaderChecker extends ChannelInboundHandlerAdapter {
  /** Above the payload limit, so that most oversized payloads get an error that names the limit. */
  static final int MAX_BODY_BYTES = 2 * Limits.MAX_PAYLOAD_BYTES;

  /** A header of 3 bytes takes over 100 on the heap. */
  static final int MAX_HEADER_COUNT = 100;

  static final String MALFORMED =
      "The HTTP request is malformed, or has more than 8 KiB of headers or more than "
          + MAX_HEADER_COUNT
          + " headers";

  private final HttpServer server;
  private final HttpConnection connection;

  /** The call whose body is arriving, unless it has been passed to the connection already. */
  private @Nullable HttpCall call;

  private boolean isBuffering;
  private long bodyBytes;

  HeaderChecker(HttpServer server, HttpConnection connection) {
    this.server = server;
    this.connection = connection;
  }

  static HttpDecoderConfig createDecoderConfig() {
    HttpHeadersFactory factory =
        new HttpHeadersFactory() {
          @Override
          public HttpHeaders newHeaders() {
            return new LimitedHeaders();
          }

          @Override
          public HttpHeaders newEmptyHeaders() {
            return new LimitedHeaders();
          }
        };
    return new HttpDecoderConfig().setHeadersFactory(factory).setTrailersFactory(factory);
  }

  private static final class LimitedHeaders extends DefaultHttpHeaders {
    @Override
    public HttpHeaders add(CharSequence name, Object value) {
      if (size() >= MAX_HEADER_COUNT) {
        throw new TooLongHttpHeaderException(MALFORMED);
      }
      return super.add(name, value);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest request) {
      startRequest(request);
    } else if (message instanceof HttpContent part && call != null) {
      checkPart(context, call, part);
    }
    if (isBuffering) {
      context.fireChannelRead(message);
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  private void startRequest(HttpRequest request) {
    call = null;
    isBuffering = false;
    bodyBytes = 0;
    HttpCall started = connection.startCall(request);
    if (started == null) {
      return;
    }
    server.checkAccess(started);
    if (started.isAuthenticated) {
      connection.markAuthenticated();
    }
    boolean hasExpectation = request.headers().contains(HttpHeaderNames.EXPECT);
    boolean isOversized = HttpUtil.getContentLength(request, 0L) > MAX_BODY_BYTES;
    if (started.refusal == null && isOversized) {
      refuseOversized(started);
    } else if (started.refusal == null
        && hasExpectation
        && !request.headers().contains(HttpHeaderNames.EXPECT, "100-continue", true)) {
      started.setRefusal(417, "INVALID_ARGUMENT", "The Expect header can only be 100-continue");
    }
    isBuffering = started.refusal == null && started.isAuthenticated;
    if (isBuffering) {
      call = started;
      return;
    }
    started.releaseRequest();
    if (hasExpectation || isOversized) {
      // A client with an expectation may or may not send the body after this response.
      started.isKeepAlive &= !hasExpectation;
      connection.finishRequest();
    } else {
      call = started;
    }
  }

  private void checkPart(ChannelHandlerContext context, HttpCall receiving, HttpContent part) {
    bodyBytes += part.content().readableBytes();
    if (part.decoderResult().isFailure() && !isBuffering) {
      call = null;
      connection.refuseAndClose(400, "INVALID_ARGUMENT", MALFORMED);
    } else if (isBuffering && bodyBytes > MAX_BODY_BYTES) {
      call = null;
      isBuffering = false;
      refuseOversized(receiving);
      context.fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
    } else if (part instanceof LastHttpContent) {
      call = null;
      if (!isBuffering) {
        connection.finishRequest();
      }
    }
  }

  private static void refuseOversized(HttpCall oversized) {
    oversized.setRefusal(
        413, "INVALID_ARGUMENT", "The body has more than " + MAX_BODY_BYTES + " bytes");
  }
}
