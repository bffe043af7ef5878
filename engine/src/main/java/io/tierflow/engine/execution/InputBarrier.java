package io.tierflow.engine.execution;

import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.Instance;
import org.jspecify.annotations.Nullable;

/** What steps, jobs and timers use of the {@link SubscriptionBarrier}. */
public interface InputBarrier {
  /** The result is final for this transaction only after {@link MessageContext#runUntilIdle}. */
  boolean isSettled(Instance instance);

  /**
   * Returns whether the instance may take a command, timer or live delivery now. A timer that was
   * due when the input arrived comes first, however long its own task is delayed.
   *
   * @param source as in {@link HeldInputs.Input}, or null for an input that was never held
   */
  boolean acceptsInput(Instance instance, @Nullable Object source);

  /** Runs {@code input} after the instance has settled. Returns false if too much is held. */
  boolean tryHoldInput(Instance instance, HeldInputs.Input input);

  void setTimerDueMillis(long dueMillis);

  void onTimerStarted(Instance instance, TimerRecord timer);
}
