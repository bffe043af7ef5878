package io.tierflow.engine.batch;

import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.execution.SubscriptionBarrier;
import io.tierflow.engine.execution.TransactionExecutor;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.schema.SlotCursor;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.schema.BatchItem;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies a batch to the candidates of one slot in the order of their keys. An item's change, its
 * record and the slot's cursor are one transaction, so no item is applied twice.
 */
final class SlotWalk {
  private static final int PAGE_SIZE = 256;
  private static final int PAGE_BYTES = 256 << 10;
  private static final int FILTERED_PER_TRANSACTION = 32;
  private static final int FILTERED_PER_PERMIT = 4;
  private static final int MAX_MESSAGE_LENGTH = 1_000;

  private final TransactionExecutor executor;
  private final EngineHost host;
  private final BatchPacer pacer;
  private final BatchOperation operation;
  private final SlotProgress progress;
  private final Runnable onStopped;

  /** The matches precede the unfiltered candidates, and those precede the next page. */
  private final Deque<Candidate> matches = new ArrayDeque<>();

  private List<Candidate> unfiltered = List.of();
  private long lastScannedKey;
  private boolean hasNextPage = true;

  SlotWalk(
      TransactionExecutor executor,
      BatchPacer pacer,
      BatchOperation operation,
      SlotProgress progress,
      Runnable onStopped) {
    this.executor = executor;
    this.host = executor.services().host();
    this.pacer = pacer;
    this.operation = operation;
    this.progress = progress;
    this.onStopped = onStopped;
    this.lastScannedKey = progress.cursor.getLastItemKey();
  }

  void scanNextPage() {
    host.scanRanges(
        List.of(operation.getCandidateRange(progress.slot, lastScannedKey)),
        PAGE_SIZE,
        PAGE_BYTES,
        pages -> {
          List<KeyValue> page = pages.getFirst();
          hasNextPage = page.size() == PAGE_SIZE || KeyValue.sumSizeBytes(page) >= PAGE_BYTES;
          if (hasNextPage) {
            lastScannedKey = KeyBuilder.readLastLong(page.getLast().key());
          }
          unfiltered =
              page.stream()
                  .map(operation::parseCandidate)
                  .filter(operation::mayIncludeKey)
                  .toList();
          continueWalk();
        });
  }

  private void continueWalk() {
    if (progress.isAbandoned) {
      return;
    }
    if (!matches.isEmpty()) {
      pacer.runPaced(1, new ItemTask(matches.remove())::submitTask);
    } else if (!unfiltered.isEmpty()) {
      FilterTask task =
          new FilterTask(
              unfiltered.subList(0, Math.min(unfiltered.size(), FILTERED_PER_TRANSACTION)));
      pacer.runPaced(
          Math.ceilDiv(task.candidates.size(), FILTERED_PER_PERMIT),
          () -> host.submitTask(progress.slot, task));
    } else if (hasNextPage) {
      scanNextPage();
    } else {
      progress.isDone = true;
      onStopped.run();
    }
  }

  /** Reads several instances in one round of reads, and drops those that certainly do not match. */
  private final class FilterTask implements EngineHost.Task {
    final List<Candidate> candidates;

    FilterTask(List<Candidate> candidates) {
      this.candidates = candidates;
    }

    @Override
    public void executeTransaction(Transaction transaction) {
      WorkflowState state = new WorkflowState(transaction, executor.services().definitions());
      candidates.forEach(candidate -> candidate.prefetchInstance(transaction));
      List<Candidate> kept = new ArrayList<>();
      int count = 0;
      for (; count < candidates.size() && state.getBudget().allowsStep(); count++) {
        state.getBudget().beginStep();
        state.getBudget().chargeStep();
        if (operation.mayMatch(state, candidates.get(count))) {
          kept.add(candidates.get(count));
        }
      }
      int filteredCount = count;
      transaction.runAfterSuccess(() -> finishFilter(kept, filteredCount));
    }

    /** The candidate that has caused this then fails alone. */
    @Override
    public void onFailure(RuntimeException failure) {
      finishFilter(candidates, candidates.size());
    }

    private void finishFilter(List<Candidate> kept, int filteredCount) {
      matches.addAll(kept);
      unfiltered = unfiltered.subList(filteredCount, unfiltered.size());
      continueWalk();
    }
  }

  /** Is an input of its instance like a request, so it follows earlier timers and messages. */
  private final class ItemTask implements EngineHost.Task {
    final Candidate candidate;

    /** Set after a defect, which the next attempt records without reading the instance. */
    @Nullable String failureMessage;

    ItemTask(Candidate candidate) {
      this.candidate = candidate;
    }

    void submitTask() {
      host.submitTask(progress.slot, this);
    }

    @Override
    public void executeTransaction(Transaction transaction) {
      if (progress.isAbandoned) {
        return;
      }
      if (failureMessage == null) {
        executor.executeAction(transaction, this::applyOrHold);
      } else {
        recordItem(
            transaction,
            candidate
                .describeItem()
                .setState(BatchItem.State.FAILED)
                .setErrorMessage(failureMessage));
      }
    }

    @Override
    public void onFailure(RuntimeException failure) {
      if (failureMessage == null) {
        failureMessage = "The operation failed and was not applied: " + failure;
        submitTask();
      } else {
        progress.hasFailed = true;
        onStopped.run();
      }
    }

    private void applyOrHold(Execution execution) {
      Transaction transaction = execution.getTransaction();
      Instance instance = execution.getState().findInstance(candidate.instance());
      HeldInputs.Effect effect = operation.getEffect();
      SubscriptionBarrier barrier = execution.getSubscriptionBarrier();
      if (instance != null
          && !(effect == HeldInputs.Effect.CANCELLATION
              && execution.getInterpreter().acceptsCancellation(instance))
          && !barrier.acceptsInput(instance, this)) {
        if (!barrier.tryHoldInput(instance, new HeldInputs.Input(this, 0, this, effect, 0))) {
          transaction.runAfterSuccess(() -> pacer.runInLaterTick(1, this::submitTask));
        }
        return;
      }
      BatchItem.Builder item =
          instance == null
              ? null
              : operation.applyIfMatching(
                  execution, candidate, barrier.getArrivalMillis(instance, this));
      if (item == null) {
        transaction.runAfterSuccess(SlotWalk.this::continueWalk);
      } else {
        recordItem(transaction, item);
      }
    }

    private void recordItem(Transaction transaction, BatchItem.Builder item) {
      boolean hasFailed = item.getState() == BatchItem.State.FAILED;
      item.setTimeMillis(transaction.getCalendarMillis())
          .setErrorMessage(UnicodeText.truncateText(item.getErrorMessage(), MAX_MESSAGE_LENGTH));
      SlotCursor cursor =
          SlotCursor.newBuilder()
              .setLastItemKey(item.getKey())
              .setCompletedCount(progress.cursor.getCompletedCount() + (hasFailed ? 0 : 1))
              .setFailedCount(progress.cursor.getFailedCount() + (hasFailed ? 1 : 0))
              .build();
      transaction.put(
          BatchKeys.createItemKey(operation.getBatchKey(), item.getState(), item.getKey()),
          item.build().toByteString());
      transaction.put(
          BatchKeys.startSlotKey(progress.slot, operation.getBatchKey()).build(),
          cursor.toByteString());
      transaction.runAfterSuccess(() -> {
        progress.cursor = cursor;
        continueWalk();
      });
    }
  }
}
