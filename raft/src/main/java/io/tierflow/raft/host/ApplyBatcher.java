package io.tierflow.raft.host;

import io.tierflow.raft.api.RaftSettings;
import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.LoopContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Hands the committed entries of all groups of a loop to the state writer, one batch at a time. */
final class ApplyBatcher {
  private final EventLoop loop;
  private final BlockingExecutor stateWriter;
  private final Ticker ticker;
  private final long intervalNanos;
  private final List<Participant> appliers = new ArrayList<>();
  private EventLoop.@Nullable Timer timer;
  private long earliestStartNanos;
  private boolean urgent;
  private boolean writing;
  private long writeStartTick;

  /** {@code work} runs on the state writer, and then {@code continuation} on the loop. */
  record Write(Runnable work, Runnable continuation) {}

  /** A replica with entries to apply. */
  interface Participant {
    /**
     * Adds the next write to {@code writes}, if its entries are in memory. No write is in progress.
     */
    void prepareWrite(List<Write> writes);
  }

  ApplyBatcher(LoopContext context, RaftSettings settings, Ticker ticker) {
    this.loop = context.loop();
    this.stateWriter = context.bindExecutor(context.stateWriter());
    this.ticker = ticker;
    this.intervalNanos = TimeUnit.MILLISECONDS.toNanos(settings.applyIntervalMillis());
  }

  /**
   * Includes {@code applier} in the next batch, which skips its pacing delay if {@code isUrgent}.
   */
  void addApplier(Participant applier, boolean isUrgent) {
    if (!appliers.contains(applier)) {
      appliers.add(applier);
    }
    urgent |= isUrgent;
    scheduleBatch();
  }

  /**
   * Runs {@code continuation} after the continuations of the batch in progress, if there is one.
   */
  void runAfterCurrentBatch(Runnable continuation) {
    stateWriter.run(() -> {}, continuation);
  }

  /** Returns the age of the batch in progress. */
  long getPendingTicks() {
    return writing ? ticker.getTickCount() - writeStartTick : 0;
  }

  private void scheduleBatch() {
    if (writing || appliers.isEmpty()) {
      return;
    }
    long delayNanos = earliestStartNanos - loop.getMonotonicNanos();
    if (urgent || delayNanos <= 0) {
      startBatch();
    } else if (timer == null) {
      timer = loop.schedule(delayNanos, this::startBatch);
    }
  }

  private void startBatch() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    List<Write> writes = new ArrayList<>();
    appliers.forEach(applier -> applier.prepareWrite(writes));
    appliers.clear();
    urgent = false;
    if (writes.isEmpty()) {
      return;
    }
    writing = true;
    writeStartTick = ticker.getTickCount();
    earliestStartNanos = loop.getMonotonicNanos() + intervalNanos;
    stateWriter.run(
        () -> writes.forEach(write -> write.work().run()),
        () -> {
          writes.forEach(write -> write.continuation().run());
          writing = false;
          scheduleBatch();
        });
  }
}
