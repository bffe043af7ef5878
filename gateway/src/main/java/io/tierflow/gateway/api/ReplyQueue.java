package io.tierflow.gateway.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.tierflow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs tasks on one I/O thread, which owns the state of its calls. */
public final class ReplyQueue {
  private static final Logger LOG = LoggerFactory.getLogger(ReplyQueue.class);

  private final EventLoop coreLoop;
  private final EventExecutor ioThread;
  private List<Runnable> replies = new ArrayList<>();

  ReplyQueue(EventLoop coreLoop, EventExecutor ioThread) {
    this.coreLoop = coreLoop;
    this.ioThread = ioThread;
  }

  /** Call on the core's loop. The replies of one of its tasks share a wake-up, and keep order. */
  public void addReply(Runnable reply) {
    if (replies.isEmpty()) {
      coreLoop.execute(this::flushReplies);
    }
    replies.add(reply);
  }

  boolean isOnIoThread() {
    return ioThread.inEventLoop();
  }

  /** Thread-safe. */
  public void runOnIoThread(Runnable task) {
    try {
      ioThread.execute(task);
    } catch (RejectedExecutionException e) {
      LOG.debug("A reply was dropped because the server has stopped", e);
    }
  }

  /** Call on the I/O thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing cancels the task.
  public void scheduleOnIoThread(long delayMillis, Runnable task) {
    ioThread.schedule(task, delayMillis, MILLISECONDS);
  }

  private void flushReplies() {
    List<Runnable> batch = replies;
    replies = new ArrayList<>();
    runOnIoThread(() -> batch.forEach(ReplyQueue::runReply));
  }

  private static void runReply(Runnable reply) {
    try {
      reply.run();
    } catch (RuntimeException e) {
      LOG.error("A reply could not be written", e);
    }
  }
}
