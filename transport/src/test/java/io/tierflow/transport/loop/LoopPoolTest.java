package io.tierflow.transport.loop;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@SuppressWarnings("FutureReturnValueIgnored")
class LoopPoolTest {
  private static final int THREAD_COUNT = 3;

  private final CompletableFuture<Throwable> fatalFailure = new CompletableFuture<>();
  private final LoopPool pool = new LoopPool("test", THREAD_COUNT, fatalFailure::complete);
  private final MovableLoop first = pool.createLoop("first");
  private final MovableLoop second = pool.createLoop("second");
  private final Set<Thread> usedThreads = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isRunning = new AtomicBoolean(true);

  @AfterEach
  void stopLoops() {
    isRunning.set(false);
    pool.getLoops().forEach(loop -> loop.shutdownGracefully().awaitUninterruptibly());
  }

  @Test
  void loopsOnOneThreadAreStillSeparate() throws Exception {
    assertThat(first.submit(Thread::currentThread).get())
        .isEqualTo(second.submit(Thread::currentThread).get());
    assertThat(first.submit(() -> List.of(first.inEventLoop(), second.inEventLoop())).get())
        .containsExactly(true, false);
  }

  @Test
  void exceptionOutsideALoopsTaskReachesTheFatalHandler() throws Exception {
    RuntimeException failure = new IllegalStateException("deferred task");
    Executor deferring = pool.deferToIterationEnd(Runnable::run);

    first.execute(() ->
        deferring.execute(() -> {
          throw failure;
        }));

    assertThat(fatalFailure.get()).isSameAs(failure);
    assertThat(second.submit(second::getName).get()).isEqualTo("second");
  }

  @Test
  void channelThatCannotBeRegisteredAfterAMoveReachesTheFatalHandler() throws Exception {
    FileDescriptor[] pipe = FileDescriptor.pipe();
    // epoll_ctl refuses a descriptor that does not support polling.
    FileDescriptor nullDevice = FileDescriptor.from("/dev/null");
    AtomicReference<FileDescriptor> descriptor = new AtomicReference<>(pipe[0]);
    IoRegistration registration =
        first
            .register(
                new EpollIoHandle() {
                  @Override
                  public FileDescriptor fd() {
                    return descriptor.get();
                  }

                  @Override
                  public void handle(IoRegistration unused, IoEvent event) {}

                  @Override
                  public void close() throws IOException {
                    pipe[0].close();
                    pipe[1].close();
                    nullDevice.close();
                  }
                })
            .get();
    first.submit(() -> registration.submit(EpollIoOps.EPOLLIN)).get();
    descriptor.set(nullDevice);

    pool.moveLoop(first, 1);

    assertThat(fatalFailure.get()).hasStackTraceContaining("epoll_ctl");
  }

  @Test
  void tasksKeepTheirOrderAndTimersFireAcrossMoves() throws Exception {
    startMovingLoops();
    List<Integer> numbers = new ArrayList<>();
    int taskCount = 0;
    while (usedThreads.size() < THREAD_COUNT || taskCount < 20_000) {
      CountDownLatch timers = new CountDownLatch(100);
      for (int index = 0; index < 100; index++) {
        int number = taskCount++;
        first.execute(() ->
            second.execute(() -> {
              numbers.add(number);
              usedThreads.add(Thread.currentThread());
              second.schedule(timers::countDown, 300, MICROSECONDS);
            }));
      }
      timers.await();
    }

    assertThat(second.submit(() -> List.copyOf(numbers)).get())
        .isEqualTo(IntStream.range(0, taskCount).boxed().toList());
  }

  @Test
  void connectionsLoseNoBytesAcrossMoves() throws Exception {
    int port = startEchoServer();
    startMovingLoops();
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 60 || usedThreads.size() < THREAD_COUNT; round++) {
      // The large ones fill the socket, so the loop moves while it waits to write.
      byte[] sent = new byte[round % 10 == 0 ? 8 << 20 : 100];
      random.nextBytes(sent);
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket.setSoTimeout(20_000);
        socket.getOutputStream().write(sent);
        assertThat(socket.getInputStream().readNBytes(sent.length)).isEqualTo(sent);
      }
    }
  }

  @Test
  void addsAThreadForBusyLoopsAndRemovesItAfterwards() {
    keepBusy(first);
    keepBusy(second);
    waitForThreadCount(2);

    isRunning.set(false);
    first.scheduleAtFixedRate(() -> {}, 0, 20_000, MICROSECONDS);
    waitForThreadCount(1);
    assertThat(first.getBusyNanos()).isPositive();
  }

  @Test
  void deferredTasksFollowTheTasksAndTheFlushesOfAllLoops() throws Exception {
    // A task's first run may exceed the iteration's time limit, so any of many rounds counts.
    List<String> expected = List.of("task", "flush", "deferred");
    Executor deferring = pool.deferToIterationEnd(Runnable::run);
    List<List<String>> rounds = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      List<String> events = new ArrayList<>();
      CompletableFuture<List<String>> result = new CompletableFuture<>();
      second.execute(() -> {
        deferring.execute(() -> {
          events.add("deferred");
          result.complete(List.copyOf(events));
        });
        second.executeAfterIteration(() -> events.add("flush"));
        first.execute(() -> events.add("task"));
      });
      rounds.add(result.get());
    }

    assertThat(rounds).contains(expected);
  }

  @Test
  void shutdownClosesOnlyTheLoopsOwnChannels() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), startEchoServer())) {
      echoByte(socket);
      first.shutdownGracefully().await();
      echoByte(socket);
      assertThatThrownBy(() -> first.execute(() -> {}))
          .isInstanceOf(RejectedExecutionException.class);

      Thread thread = second.submit(Thread::currentThread).get();
      second.shutdownGracefully().await();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      thread.join();
    }
  }

  private static void echoByte(Socket socket) throws IOException {
    socket.getOutputStream().write(7);
    assertThat(socket.getInputStream().read()).isEqualTo(7);
  }

  /** The first loop accepts, and the second one serves. */
  private int startEchoServer() throws InterruptedException {
    Channel server =
        new ServerBootstrap()
            .group(first, second)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new EchoHandler());
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    return ((InetSocketAddress) server.localAddress()).getPort();
  }

  private void startMovingLoops() {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          SplittableRandom random = new SplittableRandom(2);
          while (isRunning.get()) {
            pool.moveLoop(random.nextBoolean() ? first : second, random.nextInt(THREAD_COUNT));
            LockSupport.parkNanos(100_000);
          }
        });
  }

  private void keepBusy(MovableLoop loop) {
    if (isRunning.get()) {
      loop.execute(() -> {
        LockSupport.parkNanos(500_000);
        keepBusy(loop);
      });
    }
  }

  private void waitForThreadCount(int threadCount) {
    while (pool.getThreadCount() != threadCount && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(5_000_000);
    }
    assertThat(pool.getThreadCount()).isEqualTo(threadCount);
  }

  private final class EchoHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      usedThreads.add(Thread.currentThread());
      context.writeAndFlush(bytes);
    }
  }
}
