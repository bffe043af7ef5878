package io.tierflow.transport.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReadFairnessTest {
  private static final int READ_COUNT = 10;

  private final LoopPool pool = new LoopPool("test", 1, Throwable::printStackTrace);
  private final MovableLoop loop = pool.createLoop("only");
  private final CompletableFuture<Integer> finalTaskCount = new CompletableFuture<>();
  private int taskCount;

  @Test
  void tasksGetAsMuchTimeAsTheReadsOfAFloodedSocket() throws Exception {
    InetAddress host = InetAddress.getLoopbackAddress();
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channel(EpollServerSocketChannel.class)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(1).maxMessagesPerRead(1))
            .childHandler(new SlowReader())
            .bind(host, 0)
            .sync()
            .channel();
    try (Socket client =
        new Socket(host, ((InetSocketAddress) listener.localAddress()).getPort())) {
      client.getOutputStream().write(new byte[READ_COUNT]);

      // A fixed budget of 1 ms would allow at most one task per read.
      assertThat(finalTaskCount.get()).isGreaterThan(2 * READ_COUNT);
    } finally {
      loop.shutdownGracefully().awaitUninterruptibly();
    }
  }

  private void runSlowTask() {
    long endNanos = System.nanoTime() + MILLISECONDS.toNanos(1);
    while (System.nanoTime() - endNanos <= 0) {
      Thread.onSpinWait();
    }
    taskCount++;
    if (!finalTaskCount.isDone()) {
      loop.execute(this::runSlowTask);
    }
  }

  private final class SlowReader extends SimpleChannelInboundHandler<ByteBuf> {
    private int readCount;

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf data) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(50));
      if (++readCount == 1) {
        loop.execute(ReadFairnessTest.this::runSlowTask);
      } else if (readCount == READ_COUNT) {
        finalTaskCount.complete(taskCount);
      }
    }
  }
}
