package io.tierflow.engine.execution;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.api.StateMiss;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.execution.start.SuspendedStarts;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs the transactions of one engine. */
public record TransactionExecutor(
    EngineServices services,
    Function<FlowNode, Behavior> behaviors,
    SuspendedStarts suspendedStarts)
    implements ActionExecutor<Execution> {
  /**
   * Runs {@code body}, which ends with {@link Execution#finishExecution}. A step that throws raises
   * an incident; see {@link StepGuard}. Any other failure reaches the host. The actions that the
   * caller has registered survive each rerun.
   */
  public void runTransaction(Transaction transaction, Consumer<Execution> body) {
    StepGuard guard = new StepGuard();
    int callerActionCount = transaction.getSuccessActionCount();
    while (true) {
      try {
        body.accept(new Execution(this, transaction, guard));
        return;
      } catch (RuntimeException | StackOverflowError failure) {
        StepGuard next = failure instanceof StateMiss ? null : guard.planNextRun(failure);
        if (next == null) {
          throw failure;
        }
        transaction.discardChanges(callerActionCount);
        transaction.getWorkMeter().replayClockReads();
        guard = next;
      }
    }
  }

  @Override
  public void executeAction(Transaction transaction, Consumer<? super Execution> action) {
    runTransaction(
        transaction,
        execution -> {
          action.accept(execution);
          execution.finishExecution();
        });
  }

  /** Runs {@code body} like {@link #runTransaction}, and discards its effects. */
  public void runAndDiscard(Transaction transaction, Consumer<Execution> body) {
    int callerActionCount = transaction.getSuccessActionCount();
    runTransaction(transaction, body);
    transaction.discardChanges(callerActionCount);
  }
}
