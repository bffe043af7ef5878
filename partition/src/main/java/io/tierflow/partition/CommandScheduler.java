package io.tierflow.partition;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.engine.Transaction;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.runtime.BatchTrigger;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.LoopContext;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs commands one at a time, and parks those that wait for a record to load. */
final class CommandScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(CommandScheduler.class);

  /** After this long, heartbeats and other partitions can run on the event loop. */
  private static final long MAX_RUN_NANOS = 2_000_000;

  private static final int COMMANDS_PER_CLOCK_READ = 8;

  private final EventLoop loop;
  private final StateOverlay overlay;
  private final DecodedRecordCache decodedRecords;
  private final PartitionCounters counters;
  private final PartitionClock clock;
  private final CommitPipeline pipeline;
  private final SlotDirectory directory;
  private final BatchTrigger runTrigger;
  private final ArrayDeque<Command> newCommands = new ArrayDeque<>();
  private final ArrayDeque<Command> resumedCommands = new ArrayDeque<>();

  private final ArrayDeque<Command> prefetchCommands = new ArrayDeque<>();
  private final Map<Object, KeyQueue> keyQueues = new HashMap<>();

  private int commandCount;
  private long commandBytes;
  private long runStartNanos;
  private boolean stopped;

  CommandScheduler(
      LoopContext context,
      StateOverlay overlay,
      PartitionCounters counters,
      PartitionClock clock,
      CommitPipeline pipeline,
      SlotDirectory directory) {
    this.loop = context.loop();
    this.overlay = overlay;
    this.decodedRecords = new DecodedRecordCache(context);
    this.counters = counters;
    this.clock = clock;
    this.pipeline = pipeline;
    this.directory = directory;
    this.runTrigger = new BatchTrigger(loop, 0, this::runCommands);
  }

  void submitCommand(Command command) {
    commandCount++;
    commandBytes += command.sizeBytes;
    newCommands.add(command);
    runTrigger.requestRun();
  }

  /** Continues after the pipeline had no capacity. */
  void requestRun() {
    if (!newCommands.isEmpty() || !resumedCommands.isEmpty() || !prefetchCommands.isEmpty()) {
      runTrigger.requestRun();
    }
  }

  void stop() {
    stopped = true;
  }

  /** Counts parked commands too. */
  int getCommandCount() {
    return commandCount;
  }

  /** Returns the monotonic time of the running commands, without reading the clock for each. */
  long getRunStartMillis() {
    return NANOSECONDS.toMillis(runStartNanos);
  }

  long getCommandBytes() {
    return commandBytes;
  }

  private void runCommands() {
    if (stopped) {
      return;
    }
    clock.advanceTime();
    runStartNanos = loop.getMonotonicNanos();
    long deadlineNanos = runStartNanos + MAX_RUN_NANOS;
    for (int count = 1; pipeline.ensureCapacity(); count++) {
      if (!resumedCommands.isEmpty()) {
        continueCommand(resumedCommands.remove());
      } else if (!prefetchCommands.isEmpty()) {
        prefetchRecords(prefetchCommands.remove());
      } else if (!newCommands.isEmpty()) {
        startCommand(newCommands.remove());
      } else {
        return;
      }
      if (count % COMMANDS_PER_CLOCK_READ == 0 && loop.getMonotonicNanos() > deadlineNanos) {
        requestRun();
        return;
      }
    }
  }

  private void startCommand(Command command) {
    Object orderingKey = command.orderingKey;
    KeyQueue queue = orderingKey == null ? null : keyQueues.get(orderingKey);
    if (queue != null) {
      command.isBlocked = true;
      queue.addCommand(command);
    } else if (tryExecute(command)) {
      finishCommand(command);
    } else if (orderingKey != null) {
      keyQueues.put(orderingKey, new KeyQueue(command));
    }
  }

  private void continueCommand(Command command) {
    KeyQueue queue = command.orderingKey == null ? null : keyQueues.get(command.orderingKey);
    if (tryExecute(command)) {
      finishCommand(command);
      if (queue != null && queue.removeFirst()) {
        queue.getFirst().isBlocked = false;
        resumedCommands.add(queue.getFirst());
      } else if (queue != null) {
        keyQueues.remove(command.orderingKey);
      }
    } else if (queue != null) {
      queue.selectPrefetches(this::schedulePrefetch);
      command.isPrefetched = false;
    }
  }

  private void finishCommand(Command command) {
    commandCount--;
    commandBytes -= command.sizeBytes;
    command.onDequeued();
  }

  /** Returns false if the command was parked. */
  private boolean tryExecute(Command command) {
    command.pinnedCells.forEach(StateOverlay.Cell::unpinCell);
    command.pinnedCells = List.of();
    if (command.isAbandoned()) {
      return true;
    }
    if (!isExecutable(command)) {
      command.onSlotNotOwned();
      return true;
    }
    OverlayTransaction transaction = createTransaction(command, () -> resumeCommand(command));
    RuntimeException failure = executeCatching(command, transaction);
    if (transaction.hasMissed()) {
      pinCells(command, transaction);
      return false;
    }
    if (failure == null) {
      transaction.commitTo(pipeline.openEntry());
    } else {
      LOG.error("A command on slot {} failed and left no mutation", command.slot, failure);
      command.onFailure(failure);
    }
    return true;
  }

  private void schedulePrefetch(Command command) {
    if (!command.isPrefetching) {
      command.isPrefetching = true;
      prefetchCommands.add(command);
    }
  }

  private void prefetchRecords(Command command) {
    if (!command.isBlocked || command.isAbandoned() || !isExecutable(command)) {
      return;
    }
    OverlayTransaction transaction =
        createTransaction(command, () -> command.isPrefetching = false);
    executeCatching(command, transaction);
    command.isPrefetching = transaction.hasMissed();
    command.isPrefetched = !transaction.hasMissed();
    List<StateOverlay.Cell> earlierCells = command.pinnedCells;
    pinCells(command, transaction);
    earlierCells.forEach(StateOverlay.Cell::unpinCell);
  }

  private boolean isExecutable(Command command) {
    return command.slot == StorageKeys.DEFINITION_NAMESPACE || directory.isServing(command.slot);
  }

  private OverlayTransaction createTransaction(Command command, Runnable onMissResolved) {
    return new OverlayTransaction(overlay, decodedRecords, counters, command.slot, onMissResolved);
  }

  private void resumeCommand(Command command) {
    resumedCommands.add(command);
    runTrigger.requestRun();
  }

  private static void pinCells(Command command, OverlayTransaction transaction) {
    command.pinnedCells = transaction.getReadCells();
    command.pinnedCells.forEach(StateOverlay.Cell::pinCell);
  }

  private static @Nullable RuntimeException executeCatching(
      Command command, Transaction transaction) {
    try {
      command.executeCommand(transaction);
      return null;
    } catch (RuntimeException failure) {
      return failure;
    } catch (StackOverflowError overflow) {
      // The gateway would retry the command on each new leader, so it must not stop the node.
      return new IllegalStateException("The step nests too deeply", overflow);
    }
  }
}
