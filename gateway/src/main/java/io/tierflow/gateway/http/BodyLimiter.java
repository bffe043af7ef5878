package io.tierflow.gateway.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the total size of the partly received request bodies of all connections. They are buffered
 * before any filter sees their requests. A small body is never refused.
 */
final class BodyLimiter extends ChannelInboundHandlerAdapter {
  private static final long MAX_TOTAL_BYTES = 64 << 20;
  private static final int MAX_EXEMPT_BYTES = 64 << 10;

  private final AtomicLong totalBytes;
  private final HttpConnection connection;
  private long bodyBytes;
  private boolean isRefused;

  /** {@code totalBytes} is shared by the limiters of one server. */
  BodyLimiter(AtomicLong totalBytes, HttpConnection connection) {
    this.totalBytes = totalBytes;
    this.connection = connection;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof LastHttpContent) {
      releaseBytes();
    } else if (message instanceof HttpContent part && !isRefused) {
      int partBytes = part.content().readableBytes();
      bodyBytes += partBytes;
      if (totalBytes.addAndGet(partBytes) > MAX_TOTAL_BYTES && bodyBytes > MAX_EXEMPT_BYTES) {
        isRefused = true;
        connection.refuseAndClose(
            503,
            "RESOURCE_EXHAUSTED",
            "The node is receiving too many large bodies. The request was not applied; retry later");
      }
    }
    if (isRefused) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    releaseBytes();
    context.fireChannelInactive();
  }

  private void releaseBytes() {
    totalBytes.addAndGet(-bodyBytes);
    bodyBytes = 0;
  }
}
