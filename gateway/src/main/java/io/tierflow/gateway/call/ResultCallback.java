package io.tierflow.gateway.call;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Receives the result of a call, and says whether anybody still waits for it. */
@FunctionalInterface
public interface ResultCallback extends Consumer<CallResult> {
  static ResultCallback create(Consumer<CallResult> consumer, BooleanSupplier isCancelled) {
    return new ResultCallback() {
      @Override
      public void accept(CallResult result) {
        consumer.accept(result);
      }

      @Override
      public boolean isCancelled() {
        return isCancelled.getAsBoolean();
      }
    };
  }

  /** If true, the call may end early with an unknown outcome. */
  default boolean isCancelled() {
    return false;
  }

  /** Returns a callback for one step of this call, which is cancelled with it. */
  default ResultCallback deriveCallback(Consumer<CallResult> consumer) {
    return create(consumer, this::isCancelled);
  }
}
