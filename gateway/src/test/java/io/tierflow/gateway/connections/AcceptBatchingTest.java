package io.tierflow.gateway.connections;

import static io.tierflow.gateway.connections.AcceptBatching.MAX_ACCEPTS_PER_ITERATION;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AcceptBatchingTest {
  @Test
  void acceptsABoundedBatchPerIteration() throws Exception {
    assertThat(measureFirstBatchSize(AcceptBatching.createAllocator()))
        .isEqualTo(MAX_ACCEPTS_PER_ITERATION);
  }

  /** When this fails after an upgrade of Netty, {@link AcceptBatching} can be deleted. */
  @Test
  void nettyAcceptsOneConnectionPerIterationByDefault() throws Exception {
    assertThat(measureFirstBatchSize(null)).isEqualTo(1);
  }

  private static int measureFirstBatchSize(@Nullable RecvByteBufAllocator allocator)
      throws Exception {
    CompletableFuture<Integer> batchSize = new CompletableFuture<>();
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try {
      Channel listener =
          new ServerBootstrap()
              .group(loops)
              .channel(EpollServerSocketChannel.class)
              .option(ChannelOption.AUTO_READ, false)
              .option(ChannelOption.RECVBUF_ALLOCATOR, allocator)
              .handler(
                  new ChannelInboundHandlerAdapter() {
                    private int acceptedCount;

                    @Override
                    public void channelRead(ChannelHandlerContext context, Object connection) {
                      acceptedCount++;
                      context.fireChannelRead(connection);
                    }

                    @Override
                    public void channelReadComplete(ChannelHandlerContext context) {
                      batchSize.complete(acceptedCount);
                    }
                  })
              .childHandler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel connection) {}
                  })
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      for (int index = 0; index < 2 * MAX_ACCEPTS_PER_ITERATION; index++) {
        try (Socket socket = new Socket()) {
          socket.connect(listener.localAddress());
        }
      }
      listener.config().setAutoRead(true);
      return batchSize.get(30, SECONDS);
    } finally {
      loops.shutdownGracefully(0, 1, SECONDS).sync();
    }
  }
}
