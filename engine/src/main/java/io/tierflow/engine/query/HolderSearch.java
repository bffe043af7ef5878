package io.tierflow.engine.query;

import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.execution.TransactionExecutor;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.message.Mailbox;
import io.tierflow.engine.state.message.StartLock;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.List;

/**
 * A start lock of version 0.1.0 does not name its holder. The first search by its key finds that
 * instance among those that the key has placed, and stores it in the lock.
 */
final class HolderSearch {
  private static final int PAGE_SIZE = 32;

  private final TransactionExecutor executor;
  private final SearchCall call;

  HolderSearch(TransactionExecutor executor, SearchCall call) {
    this.executor = executor;
    this.call = call;
  }

  static boolean lacksHolder(Mailbox mailbox) {
    return mailbox.loadStartLocks().stream().anyMatch(HolderSearch::lacksHolder);
  }

  private static boolean lacksHolder(StartLock lock) {
    return lock.getHolderKey() == 0 && !lock.isInTransition();
  }

  /**
   * Examines the instances in {@code range} one page at a time, and then runs the search by key.
   */
  void scanInstances(KeyRange range) {
    call.scanRanges(
        List.of(range),
        PAGE_SIZE,
        pages -> {
          if (!call.tryRefuseMovedSlot()) {
            call.host()
                .submitTask(
                    call.request().getSlot(),
                    transaction ->
                        executor.executeAction(
                            transaction,
                            execution -> examinePage(execution, range, pages.getFirst())));
          }
        });
  }

  private void examinePage(Execution execution, KeyRange range, List<KeyValue> page) {
    Mailbox mailbox =
        execution.getState().getMailbox(call.request().getFindInstances().getCorrelationKey());
    List<Long> keys = page.stream().map(entry -> KeyBuilder.readLastLong(entry.key())).toList();
    keys.forEach(
        key -> execution.getTransaction().prefetchKey(RecordKind.PUBLIC_KEY.createKey(key)));
    keys.forEach(key -> storeIfHolder(execution, mailbox, key));
    if (mailbox.getInstanceKey() != 0) {
      storeIfHolder(execution, mailbox, mailbox.getInstanceKey());
    }
    if (page.size() == PAGE_SIZE && lacksHolder(mailbox)) {
      execution
          .getTransaction()
          .runAfterSuccess(() -> scanInstances(range.getRangeAfter(page.getLast().key())));
    } else {
      new KeySearch(execution, call).collectHits();
    }
  }

  private static void storeIfHolder(Execution execution, Mailbox mailbox, long instanceKey) {
    Element root = execution.getState().findLiveElement(instanceKey);
    if (root != null && root.getInstance().getAttributes().getHoldsStartLock()) {
      StartLock lock = mailbox.findStartLock(root.getMessageProcessId());
      if (lock != null && lacksHolder(lock)) {
        lock.finishTransition(instanceKey);
      }
    }
  }
}
