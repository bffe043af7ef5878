package io.tierflow.transport;

import io.netty.channel.IoEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.WakeUpPacer;
import io.tierflow.runtime.WallClock;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread that runs tasks, timers and sockets. It requires Linux, for epoll. */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final long CLOCK_ORIGIN_NANOS = System.nanoTime();
  private static final WallClock WALL_CLOCK = new WallClock(new SystemClocks());

  /** How long tasks may run before the sockets are flushed and polled again. */
  private static final long TASK_QUANTUM_NANOS = 1_000_000;

  private final IoLoop ioLoop;
  private final Consumer<Throwable> fatalHandler;

  /**
   * @param fatalHandler receives, on this loop, whatever a task or a network listener throws
   */
  public NettyEventLoop(String threadName, Consumer<Throwable> fatalHandler) {
    this.ioLoop = new IoLoop(threadName);
    this.fatalHandler = fatalHandler;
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

  /** Runs {@code task} before the loop next polls its sockets. Call from this loop only. */
  void executeAfterIteration(Runnable task) {
    if (!ioLoop.isShuttingDown()) {
      ioLoop.executeAfterEventLoopIteration(() -> runTask(task));
    }
  }

  /** Netty would log an exception and continue with a state machine in an unknown state. */
  void runTask(Runnable task) {
    // Netty stops only once its queue is empty, which a task that resubmits itself would prevent.
    if (ioLoop.isShuttingDown()) {
      return;
    }
    try {
      task.run();
    } catch (Throwable failure) {
      fatalHandler.accept(failure);
    }
  }

  /** Netty checks its own quantum only after every 64th task, which is too late for long tasks. */
  private static final class IoLoop extends SingleThreadIoEventLoop {
    private final WakeUpPacer pacer = new WakeUpPacer();
    private long quantumEndNanos;
    private boolean firstTask;

    IoLoop(String threadName) {
      super(null, new DefaultThreadFactory(threadName), EpollIoHandler.newFactory());
    }

    @Override
    protected int runIo() {
      if (!hasTasks()) {
        pacer.pauseIfBusy();
      }
      firstTask = true;
      return super.runIo();
    }

    @Override
    protected @Nullable Runnable pollTask() {
      long nowNanos = System.nanoTime();
      if (firstTask) {
        firstTask = false;
        quantumEndNanos = nowNanos + TASK_QUANTUM_NANOS;
      }
      return nowNanos - quantumEndNanos < 0 ? super.pollTask() : null;
    }
  }
}
