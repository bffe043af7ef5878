package io.tierflow.gateway.api;

import io.netty.channel.EventLoopGroup;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Passes work between the I/O threads and the core's loop, in batches in both directions: a wake-up
 * costs more CPU than a call does.
 */
public final class CoreBridge {
  /** Bounds the queued calls while the core's loop is stalled. */
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  /** The memory of a queued call besides its payload. */
  private static final int TASK_OVERHEAD_BYTES = 1024;

  private static final int MAX_TASKS_PER_DRAIN = 4096;

  private record Task(Consumer<GatewayCore> work, int sizeBytes) {}

  private final GatewayCore core;
  private final EventLoop loop;
  private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  /** While set, a drain is queued or running, and producers need not wake the loop. */
  private final AtomicBoolean isDraining = new AtomicBoolean();

  private final List<ReplyQueue> replyQueues = new ArrayList<>();

  public CoreBridge(GatewayCore core, EventLoop loop, EventLoopGroup ioThreads) {
    this.core = core;
    this.loop = loop;
    ioThreads.forEach(ioLoop -> replyQueues.add(new ReplyQueue(loop, ioLoop)));
  }

  /** Returns the reply queue of the calling I/O loop. Other callers get the first one. */
  public ReplyQueue getReplyQueue() {
    for (ReplyQueue replies : replyQueues) {
      if (replies.isOnIoThread()) {
        return replies;
      }
    }
    return replyQueues.getFirst();
  }

  /** Also true until this node has joined, so that a search gets UNAVAILABLE and is retried. */
  boolean hasIndex() {
    return core.getMetadata().getMembersCount() == 0
        || core.getSearchCalls().hasIndex(core.getMetadata().getHistory().getSettings());
  }

  int getFeatureLevel() {
    return core.getFeatureLevel();
  }

  Metadata getMetadata() {
    return core.getMetadata();
  }

  /** Queues a new call's {@code work}. Returns false if the queue is full. Thread-safe. */
  boolean offerCall(int sizeBytes, Consumer<GatewayCore> work) {
    if (queuedBytes.get() >= MAX_QUEUED_BYTES) {
      return false;
    }
    addTask(new Task(work, sizeBytes + TASK_OVERHEAD_BYTES));
    return true;
  }

  /** Queues {@code work} that belongs to an accepted call, in order with it. Thread-safe. */
  public void runOnCore(Consumer<GatewayCore> work) {
    addTask(new Task(work, 0));
  }

  /** Returns the core's loop. */
  public EventLoop getLoop() {
    return loop;
  }

  private void addTask(Task task) {
    queuedBytes.addAndGet(task.sizeBytes());
    tasks.add(task);
    wakeLoop();
  }

  private void wakeLoop() {
    if (!isDraining.get() && isDraining.compareAndSet(false, true)) {
      loop.execute(this::drainTasks);
    }
  }

  private void drainTasks() {
    int taskCount = 0;
    long sizeBytes = 0;
    for (Task task; taskCount < MAX_TASKS_PER_DRAIN && (task = tasks.poll()) != null; taskCount++) {
      sizeBytes += task.sizeBytes();
      task.work().accept(core);
    }
    queuedBytes.addAndGet(-sizeBytes);
    if (taskCount == MAX_TASKS_PER_DRAIN) {
      loop.execute(this::drainTasks);
    } else {
      isDraining.set(false);
      if (!tasks.isEmpty()) {
        wakeLoop();
      }
    }
  }
}
