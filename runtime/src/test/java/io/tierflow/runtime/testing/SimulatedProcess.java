package io.tierflow.runtime.testing;

import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.Network;
import io.tierflow.runtime.WallClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a node's process; a restart creates another. A task takes no virtual time, so
 * the duration of blocking work is modelled as a random delay before its executor runs it.
 */
public final class SimulatedProcess {
  public static final Latency DEFAULT_DISK_LATENCY = Latency.ofMicros(50, 1_000);
  private static final Latency LOOP_LATENCY = Latency.ofMicros(1, 10);

  /** How a process ended. Only {@link #KILL} resets its connections. */
  public enum Termination {
    KILL,
    POWER_LOSS
  }

  private final Scheduler scheduler;
  private final int nodeId;
  private final SimulatedClock clock;
  private final long monotonicOffsetNanos;
  private final Gate pauseGate;
  private final Gate diskGate;
  private final Gate loopGate;
  private final List<Consumer<Termination>> terminationListeners = new ArrayList<>();
  private Latency diskLatency = DEFAULT_DISK_LATENCY;
  private @Nullable Consumer<RuntimeException> exceptionHandler;
  private @Nullable Object currentThread;
  private long loopPeriodNanos;
  private boolean alive = true;

  public SimulatedProcess(Scheduler scheduler, int nodeId) {
    this(scheduler, nodeId, new SimulatedClock(scheduler));
  }

  public SimulatedProcess(Scheduler scheduler, int nodeId, SimulatedClock clock) {
    this.scheduler = scheduler;
    this.nodeId = nodeId;
    this.clock = clock;
    clock.trustSystemClock();
    monotonicOffsetNanos = scheduler.getRandom().nextLong(1L << 40) - clock.getElapsedNanos();
    pauseGate = new Gate(scheduler);
    diskGate = new Gate(scheduler);
    loopGate = new Gate(scheduler);
  }

  public int getNodeId() {
    return nodeId;
  }

  public SimulatedClock getClock() {
    return clock;
  }

  public boolean isAlive() {
    return alive;
  }

  /** Returns a context with its own event loop, executors and random generator. */
  public LoopContext createLoopContext(Network network) {
    return new LoopContext(
        nodeId,
        createEventLoop(),
        scheduler.getRandom().split(),
        network,
        createConcurrentExecutor(),
        createSerialExecutor(),
        createConcurrentExecutor(),
        createConcurrentExecutor(),
        createConcurrentExecutor(),
        createConcurrentExecutor());
  }

  public EventLoop createEventLoop() {
    return new Loop();
  }

  /** Paces the loops as a busy node does: an idle loop resumes only at multiples of the period. */
  public void setLoopPeriodNanos(long periodNanos) {
    loopPeriodNanos = periodNanos;
  }

  /** Returns an executor for blocking work that runs tasks in submission order. */
  public Executor createSerialExecutor() {
    return new SerialExecutor(diskGate, () -> diskLatency);
  }

  /** Returns an executor for blocking work that runs tasks in any order. */
  public Executor createConcurrentExecutor() {
    Object pool = new Object();
    return task ->
        scheduler.schedule(
            diskLatency.sampleNanos(scheduler.getRandom()),
            () -> diskGate.runOrDefer(() -> runOnThread(pool, task)));
  }

  /** Runs {@code task} in this process now, after a pause has ended, or never if it is dead. */
  public void runTask(Runnable task) {
    runOnThread(null, task);
  }

  /** Discards all pending tasks. The caller applies the crash to the disks. */
  public void terminateProcess(Termination termination) {
    if (alive) {
      alive = false;
      terminationListeners.forEach(listener -> listener.accept(termination));
    }
  }

  public void addTerminationListener(Consumer<Termination> listener) {
    terminationListeners.add(listener);
  }

  /** Receives exceptions that escape a task. By default they propagate out of the scheduler. */
  public void setExceptionHandler(Consumer<RuntimeException> handler) {
    exceptionHandler = handler;
  }

  /** SIGSTOP and SIGCONT. The clocks keep running. */
  public void setPaused(boolean paused) {
    pauseGate.setClosed(paused);
  }

  /** Blocks all executors while the event loops keep running. */
  public void setDiskStalled(boolean stalled) {
    diskGate.setClosed(stalled);
  }

  /** Blocks all event loops while the executors keep running. */
  public void setLoopStalled(boolean stalled) {
    loopGate.setClosed(stalled);
  }

  /** Sets the duration of each executor task. */
  public void setDiskLatency(Latency latency) {
    diskLatency = latency;
  }

  private void runOnThread(@Nullable Object thread, Runnable task) {
    pauseGate.runOrDefer(() -> runIfAlive(thread, task));
  }

  private void runIfAlive(@Nullable Object thread, Runnable task) {
    if (!alive) {
      return;
    }
    SimulatedProcess previousProcess = scheduler.getCurrentProcess();
    Object previousThread = currentThread;
    scheduler.setCurrentProcess(this);
    currentThread = thread;
    try {
      task.run();
    } catch (SimulatedCrash crash) {
      terminateProcess(Termination.POWER_LOSS);
    } catch (RuntimeException exception) {
      if (exceptionHandler == null) {
        throw exception;
      }
      exceptionHandler.accept(exception);
    } finally {
      scheduler.setCurrentProcess(previousProcess);
      currentThread = previousThread;
    }
  }

  private class SerialExecutor implements Executor {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final Supplier<Latency> latency;
    private final Runnable dispatch;
    private boolean scheduled;

    SerialExecutor(Gate gate, Supplier<Latency> latency) {
      this.latency = latency;
      Runnable runHead = this::runNextTask;
      Runnable enterProcess = () -> runOnThread(this, runHead);
      dispatch = () -> gate.runOrDefer(enterProcess);
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      scheduleDispatch();
    }

    /** Saves one scheduler event if this executor is idle. Call from a scheduler event only. */
    void executeWithoutLatency(Runnable task) {
      tasks.add(task);
      if (!scheduled) {
        scheduled = true;
        dispatch.run();
      }
    }

    private void scheduleDispatch() {
      if (!scheduled && !tasks.isEmpty()) {
        scheduled = true;
        scheduler.schedule(
            getPauseNanos() + latency.get().sampleNanos(scheduler.getRandom()), dispatch);
      }
    }

    long getPauseNanos() {
      return 0;
    }

    private void runNextTask() {
      Runnable task = tasks.remove();
      scheduled = false;
      scheduleDispatch();
      task.run();
    }
  }

  private final class Loop extends SerialExecutor implements EventLoop {
    Loop() {
      super(loopGate, () -> LOOP_LATENCY);
    }

    @Override
    long getPauseNanos() {
      return loopPeriodNanos == 0 || currentThread == this
          ? 0
          : loopPeriodNanos - getMonotonicNanos() % loopPeriodNanos;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      if (currentThread != null && currentThread != this) {
        throw new IllegalStateException("EventLoop.schedule was called from another thread");
      }
      LoopTimer timer = new LoopTimer(task);
      timer.event =
          scheduler.schedule(clock.toTrueNanos(delayNanos), () -> executeWithoutLatency(timer));
      return timer;
    }

    @Override
    public long getMonotonicNanos() {
      return monotonicOffsetNanos + clock.getElapsedNanos();
    }

    @Override
    public WallClock getWallClock() {
      return clock.getProcessClock();
    }
  }

  /** Can be cancelled after it has expired, while it waits in the loop's queue. */
  private static final class LoopTimer implements EventLoop.Timer, Runnable {
    private @Nullable Runnable task;
    private EventLoop.@Nullable Timer event;

    LoopTimer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
      if (event != null) {
        event.cancel();
      }
    }
  }
}
