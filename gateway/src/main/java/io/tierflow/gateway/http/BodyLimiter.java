package io.tierflow.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.tierflow.gateway.connections.BufferBudget;

/**
 * Bounds what the aggregator behind it buffers. The last part of a body is not counted, because the
 * request then leaves the aggregator at once.
 */
final class BodyLimiter extends ChannelDuplexHandler {
  /** The aggregator keeps several objects for each part. */
  private static final int MIN_CHARGED_BYTES = 256;

  private final BufferBudget.Transfer upload;
  private final HttpConnection connection;
  private boolean isRefused;

  BodyLimiter(BufferBudget budget, HttpConnection connection) {
    this.upload = budget.createTransfer(connection::resetChannel);
    this.connection = connection;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isRefused) {
      ReferenceCountUtil.release(message);
    } else if (message instanceof LastHttpContent) {
      upload.releaseBytes();
      context.fireChannelRead(message);
    } else if (message instanceof HttpContent part) {
      bufferPart(context, part);
    } else {
      context.fireChannelRead(message);
    }
  }

  private void bufferPart(ChannelHandlerContext context, HttpContent part) {
    ByteBuf content = part.content();
    isRefused = !upload.reserveBytes(Math.max(content.readableBytes(), MIN_CHARGED_BYTES));
    if (isRefused) {
      part.release();
      connection.refuseAndClose(503, "RESOURCE_EXHAUSTED", BufferBudget.REFUSAL);
    } else if (content.unwrap() == null) {
      context.fireChannelRead(part);
    } else {
      // A slice would keep the whole buffer of the read.
      HttpContent copy = part.copy();
      part.release();
      context.fireChannelRead(copy);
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
