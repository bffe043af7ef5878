package io.tierflow.gateway.shedding;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.ssl.SslHandler;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.ClientConnection;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.routing.AdmissionGates;
import java.util.concurrent.atomic.AtomicLong;

/** Puts a {@link CallLimiter} and a {@link CallShedder} in front of gRPC on each connection. */
public final class FrameListeners {
  private final AdmissionGates gates;
  private final GrpcAuthorizer authorizer;
  private final BufferBudget uploads;
  private final AtomicLong openCallBytes = new AtomicLong();

  public FrameListeners(AdmissionGates gates, GrpcAuthorizer authorizer, BufferBudget uploads) {
    this.gates = gates;
    this.authorizer = authorizer;
    this.uploads = uploads;
  }

  /** Returns a handler for the listener's pipeline, which must precede its acceptor. */
  public ChannelHandler createAcceptHandler() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object connection) {
        ((Channel) connection).pipeline().addFirst(new Installer(), new AnonymousWriteLimiter());
        context.fireChannelRead(connection);
      }
    };
  }

  /** gRPC adds its HTTP/2 handler only after the protocol negotiation. */
  private final class Installer extends ChannelInboundHandlerAdapter {
    private boolean isAfterTls;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ChannelPipeline pipeline = context.pipeline();
      Http2ConnectionHandler handler = pipeline.get(Http2ConnectionHandler.class);
      ChannelHandlerContext tls = pipeline.context(SslHandler.class);
      if (handler != null) {
        handler.decoder().frameListener(new CallShedder(handler, gates));
        handler
            .decoder()
            .frameListener(new CallLimiter(handler, authorizer, uploads, openCallBytes));
        pipeline.remove(this);
      } else if (tls != null && !isAfterTls) {
        // The read that ends the handshake can also contain the first calls.
        Installer next = new Installer();
        next.isAfterTls = true;
        pipeline.addAfter(tls.name(), null, next).remove(this);
      }
      context.fireChannelRead(message);
    }
  }

  /** Closes a connection without a token that does not read, such as acknowledgements of frames. */
  private static final class AnonymousWriteLimiter extends ChannelInboundHandlerAdapter {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (!context.channel().isWritable() && ClientConnection.isAnonymous(context.channel())) {
        context.close();
      }
      context.fireChannelWritabilityChanged();
    }
  }
}
