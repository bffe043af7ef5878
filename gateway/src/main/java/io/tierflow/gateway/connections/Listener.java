package io.tierflow.gateway.connections;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A bound port for clients. */
public final class Listener {
  private static final int ACCEPT_BACKLOG = 4096;

  private final Channel channel;
  private final int port;

  private Listener(Channel channel) {
    this.channel = channel;
    this.port = ((InetSocketAddress) channel.localAddress()).getPort();
  }

  /**
   * Binds {@code address}. Blocks.
   *
   * @param initializer adds the handlers that follow TLS to each admitted connection
   */
  public static Listener bind(
      ServerBootstrap bootstrap,
      InetSocketAddress address,
      @Nullable SslContext sslContext,
      ConnectionLimiter limiter,
      Consumer<Channel> initializer)
      throws IOException {
    ChannelFuture binding =
        bootstrap
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.RECVBUF_ALLOCATOR, AcceptBatching.createAllocator())
            .handler(limiter.createAcceptHandler())
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (sslContext != null) {
                      channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
                    }
                    initializer.accept(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(binding.cause());
    }
    return new Listener(binding.channel());
  }

  public int getPort() {
    return port;
  }

  /** Blocks. Accepted connections stay open. */
  public void close() {
    if (channel.isOpen()) {
      channel.close().awaitUninterruptibly();
    }
  }
}
