package io.tierflow.gateway.http;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.tierflow.gateway.connections.BufferBudget;

/** Bounds what the aggregator behind it buffers, which happens before any filter sees a request. */
final class BodyLimiter extends ChannelDuplexHandler {
  private final BufferBudget.Transfer upload;
  private final HttpConnection connection;
  private boolean isRefused;

  BodyLimiter(BufferBudget budget, HttpConnection connection) {
    this.upload = budget.createTransfer(connection::resetChannel);
    this.connection = connection;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof LastHttpContent) {
      upload.releaseBytes();
    } else if (message instanceof HttpContent part
        && !isRefused
        && !upload.reserveBytes(part.content().readableBytes())) {
      isRefused = true;
      connection.refuseAndClose(503, "RESOURCE_EXHAUSTED", BufferBudget.REFUSAL);
    }
    if (isRefused) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }

  /**
   * The aggregator requests more input whenever a read ends inside a body, even with auto-read off.
   * That would let a client pipeline bodies without limit behind a slow call.
   */
  @Override
  public void read(ChannelHandlerContext context) {
    if (context.channel().config().isAutoRead()) {
      context.read();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    upload.releaseBytes();
    context.fireChannelInactive();
  }
}
