package io.tierflow.partition.command;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.api.WorkMeter;
import io.tierflow.partition.commit.CommitPipeline;
import io.tierflow.partition.commit.PartitionClock;
import io.tierflow.partition.commit.PartitionCounters;
import io.tierflow.partition.commit.SlotDirectory;
import io.tierflow.partition.commit.StateOverlay;
import io.tierflow.partition.host.CommandResources;
import io.tierflow.partition.host.PartitionEnvironment;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.runtime.BatchTrigger;
import io.tierflow.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs commands one at a time, and parks those that wait for a record to load. */
public final class CommandScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(CommandScheduler.class);

  /** After this long, heartbeats and other partitions can run on the event loop. */
  private static final long MAX_RUN_NANOS = 2_000_000;

  /** The same bound in counted work, which also holds in a simulation, where no time passes. */
  private static final long MAX_RUN_WORK = 2 * MAX_RUN_NANOS / WorkMeter.NANOS_PER_UNIT;

  /** Longer than the interval at which any failed task or slot command is repeated. */
  private static final long FAILURE_REPORT_NANOS = SECONDS.toNanos(30);

  private final EventLoop loop;
  private final PartitionEnvironment environment;
  private final StateOverlay overlay;
  private final DecodedRecordCache decodedRecords;
  private final PartitionCounters counters;
  private final PartitionClock clock;
  private final CommitPipeline pipeline;
  private final SlotDirectory directory;
  private final BatchTrigger runTrigger;
  private final StartQueue newCommands = new StartQueue(MAX_RUN_WORK / 4);
  private final ArrayDeque<Command> resumedCommands = new ArrayDeque<>();

  private final ArrayDeque<Command> prefetchCommands = new ArrayDeque<>();
  private final Map<Object, KeyQueue> keyQueues = new HashMap<>();

  private final Map<Command, CommandResources> resourcesByCommand = new LinkedHashMap<>();

  private final BooleanSupplier transactionDeadline = this::isTransactionOverdue;
  private final Consumer<Command> commandResumer = this::resumeCommand;
  private final Function<Command, CommandResources> resourceFinder = this::getResources;
  private long runWork;
  private String backgroundFailure = "";
  private long backgroundFailureNanos;
  private int commandCount;
  private long commandBytes;
  private long runStartNanos;
  private long busyNanos;
  private boolean stopped;

  CommandScheduler(
      PartitionEnvironment environment,
      StateOverlay overlay,
      PartitionCounters counters,
      PartitionClock clock,
      CommitPipeline pipeline,
      SlotDirectory directory) {
    this.loop = environment.context.loop();
    this.environment = environment;
    this.overlay = overlay;
    this.decodedRecords = new DecodedRecordCache(environment.context);
    this.counters = counters;
    this.clock = clock;
    this.pipeline = pipeline;
    this.directory = directory;
    this.runTrigger = new BatchTrigger(loop, 0, this::runCommands);
  }

  public void submitCommand(Command command) {
    commandCount++;
    commandBytes += command.sizeBytes;
    newCommands.addCommand(command);
    runTrigger.requestRun();
  }

  /** Continues after the pipeline had no capacity, or the time was unknown. */
  public void requestRun() {
    if (!newCommands.isEmpty() || !resumedCommands.isEmpty() || !prefetchCommands.isEmpty()) {
      runTrigger.requestRun();
    }
  }

  public void stop() {
    stopped = true;
    resourcesByCommand.values().forEach(CommandResources::release);
  }

  /**
   * Describes the latest failure of work that no client is told about, or returns "" if it is old.
   */
  public String getRecentFailure() {
    return loop.getMonotonicNanos() - backgroundFailureNanos < FAILURE_REPORT_NANOS
        ? backgroundFailure
        : "";
  }

  /** Returns the elapsed time of all runs so far. */
  public long getBusyNanos() {
    return busyNanos;
  }

  /** Counts parked commands too. */
  public int getCommandCount() {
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
    if (stopped || !clock.advanceTime()) {
      return;
    }
    runStartNanos = loop.getMonotonicNanos();
    // No request arrives during a run. After either wait, a tick requests the next one.
    if (!counters.canGenerateKeys(getRunStartMillis())
        || !pipeline.cutPauses.tryBeginRun(runStartNanos)) {
      return;
    }
    long deadlineNanos = runStartNanos + MAX_RUN_NANOS;
    runWork = 0;
    while (pipeline.ensureCapacity()) {
      if (!resumedCommands.isEmpty()) {
        continueCommand(resumedCommands.remove());
      } else if (!prefetchCommands.isEmpty()) {
        prefetchRecords(prefetchCommands.remove());
      } else if (!newCommands.isEmpty()) {
        startCommand(newCommands.removeNext());
      } else {
        break;
      }
      if (runWork >= MAX_RUN_WORK || loop.getMonotonicNanos() > deadlineNanos) {
        requestRun();
        break;
      }
    }
    busyNanos += loop.getMonotonicNanos() - runStartNanos;
    environment.observer.onCommandsRun(runWork, environment.loadBudget.getReservedBytes());
  }

  private void startCommand(Command command) {
    Object orderingKey = command.orderingKey;
    KeyQueue queue = orderingKey == null || keyQueues.isEmpty() ? null : keyQueues.get(orderingKey);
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
    CommandResources resources =
        resourcesByCommand.isEmpty() ? null : resourcesByCommand.remove(command);
    if (resources != null) {
      resources.release();
    }
    command.onDequeued();
  }

  /** Returns false if the command was parked. */
  private boolean tryExecute(Command command) {
    if (!command.pinnedCells.isEmpty()) {
      command.pinnedCells.forEach(StateOverlay.Cell::unpinCell);
      command.pinnedCells = List.of();
    }
    if (command.isAbandoned()) {
      return true;
    }
    if (!isExecutable(command)) {
      command.onSlotNotOwned();
      return true;
    }
    OverlayTransaction transaction = createTransaction(command, commandResumer, resourceFinder);
    RuntimeException failure = executeCatching(command, transaction);
    if (transaction.hasMissed()) {
      CommandResources resources =
          resourcesByCommand.isEmpty() ? null : resourcesByCommand.get(command);
      if (resources == null || !resources.isWaitingForMemory()) {
        pinCells(command, transaction);
      }
      return false;
    }
    if (failure == null) {
      transaction.commitTo(pipeline.openEntry());
    } else {
      LOG.error("A command on slot {} failed and left no mutation", command.slot, failure);
      environment.observer.onCommandFailed();
      if (!command.hasCaller()) {
        backgroundFailure = "slot " + command.slot + ": " + failure;
        backgroundFailureNanos = loop.getMonotonicNanos();
      }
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
        createTransaction(command, resolved -> resolved.isPrefetching = false, null);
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

  private OverlayTransaction createTransaction(
      Command command,
      Consumer<Command> onMissResolved,
      @Nullable Function<Command, CommandResources> resources) {
    return new OverlayTransaction(
        overlay, decodedRecords, counters, command, onMissResolved, resources);
  }

  private CommandResources getResources(Command command) {
    return resourcesByCommand.computeIfAbsent(
        command, _ -> new CommandResources(environment, () -> resumeCommand(command)));
  }

  /** A transaction that starts at the end of a run still has the time of a whole run. */
  private boolean isTransactionOverdue() {
    return loop.getMonotonicNanos() - runStartNanos > 2 * MAX_RUN_NANOS;
  }

  private void resumeCommand(Command command) {
    resumedCommands.add(command);
    runTrigger.requestRun();
  }

  private static void pinCells(Command command, OverlayTransaction transaction) {
    command.pinnedCells = transaction.getReadCells();
    command.pinnedCells.forEach(StateOverlay.Cell::pinCell);
  }

  private @Nullable RuntimeException executeCatching(Command command, Transaction transaction) {
    transaction.getWorkMeter().setDeadline(transactionDeadline);
    try {
      command.executeCommand(transaction);
      return null;
    } catch (RuntimeException failure) {
      return failure;
    } catch (StackOverflowError overflow) {
      // The gateway would retry the command on each new leader, so it must not stop the node.
      return new IllegalStateException("The step nests too deeply", overflow);
    } finally {
      long work = transaction.getWorkMeter().getLoopWork();
      runWork += work;
      newCommands.recordWork(command, work);
    }
  }
}
