package io.tierflow.engine.execution;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import java.util.function.Consumer;

/**
 * Lets work continue in a later transaction.
 *
 * @param <C> the context that an action gets
 */
@FunctionalInterface
public interface ActionExecutor<C> {
  /** Runs {@code action} and all that it causes in {@code transaction}. */
  void executeAction(Transaction transaction, Consumer<? super C> action);

  default EngineHost.Task createTask(Consumer<? super C> action) {
    return transaction -> executeAction(transaction, action);
  }
}
