package io.tierflow.transport;

import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.Future;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.WallClock;
import io.tierflow.transport.loop.LoopPool;
import io.tierflow.transport.loop.MovableLoop;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** An event loop that runs tasks, timers and sockets. It requires Linux, for epoll. */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final long CLOCK_ORIGIN_NANOS = System.nanoTime();
  private static final WallClock WALL_CLOCK = new WallClock(new SystemClocks());

  private final MovableLoop ioLoop;
  private final Consumer<Throwable> fatalHandler;

  /**
   * @param fatalHandler receives, on this loop, whatever a task or a network listener throws
   */
  public NettyEventLoop(MovableLoop ioLoop, Consumer<Throwable> fatalHandler) {
    this.ioLoop = ioLoop;
    this.fatalHandler = fatalHandler;
  }

  /** Creates a loop that has a thread of its own. */
  public NettyEventLoop(String threadName, Consumer<Throwable> fatalHandler) {
    this(new LoopPool(threadName, 1, fatalHandler).createLoop(threadName), fatalHandler);
  }

  /** Discards {@code task} if the loop is closed. */
  @Override
  public void execute(Runnable task) {
    try {
      ioLoop.execute(() -> runTask(task));
    } catch (RejectedExecutionException e) {
      if (!ioLoop.isShuttingDown()) {
        throw e;
      }
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    if (ioLoop.isShuttingDown()) {
      return () -> {};
    }
    Future<?> future = ioLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime() - CLOCK_ORIGIN_NANOS;
  }

  @Override
  public WallClock getWallClock() {
    return WALL_CLOCK;
  }

  public boolean isCurrentThread() {
    return ioLoop.inEventLoop();
  }

  /** Returns the Netty loop, on which other servers may run their channels too. */
  public IoEventLoop getIoEventLoop() {
    return ioLoop;
  }

  public static Class<? extends SocketChannel> getChannelType() {
    return EpollSocketChannel.class;
  }

  /** Closes the loop's channels and, from another thread, waits until the loop has stopped. */
  @Override
  public void close() {
    Future<?> termination = ioLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    if (!isCurrentThread()) {
      termination.awaitUninterruptibly();
    }
  }

  long getPeriodNanos() {
    return ioLoop.getPeriodNanos();
  }

  /** Runs {@code task} before the loop next polls its sockets. Call from this loop only. */
  void executeAfterIteration(Runnable task) {
    if (!ioLoop.isShuttingDown()) {
      ioLoop.executeAfterIteration(() -> runTask(task));
    }
  }

  /** Netty would log an exception and continue with a state machine in an unknown state. */
  void runTask(Runnable task) {
    // The loop stops only once its queue is empty, which a task that resubmits itself would
    // prevent.
    if (ioLoop.isShuttingDown()) {
      return;
    }
    try {
      task.run();
    } catch (Throwable failure) {
      fatalHandler.accept(failure);
    }
  }
}
