package io.tierflow.engine.execution;

import io.tierflow.engine.execution.message.Correlator;
import io.tierflow.engine.execution.message.SiblingBacklogs;
import io.tierflow.engine.execution.message.Subscriptions;
import io.tierflow.engine.execution.start.EventStarts;
import io.tierflow.engine.execution.start.PendingStarts;
import io.tierflow.engine.execution.start.StartLockTransitions;
import io.tierflow.engine.execution.start.SuspendedStarts;

/**
 * The layer of an {@link Execution} that correlates messages and signals. Its parts call each
 * other, because a delivery runs steps, and those open subscriptions.
 */
public interface MessageContext extends FlowContext {
  @Override
  ActionExecutor<? extends MessageContext> getExecutor();

  @Override
  Subscriptions getSubscriptions();

  @Override
  SubscriptionBarrier getSubscriptionBarrier();

  Correlator getCorrelator();

  SiblingBacklogs getSiblingBacklogs();

  EventStarts getEventStarts();

  PendingStarts getPendingStarts();

  StartLockTransitions getStartLockTransitions();

  SuspendedStarts getSuspendedStarts();

  /** Runs the queued steps without correlating messages. */
  void runSteps();

  /** Runs steps and correlates messages until everything waits or the budget is spent. */
  void runUntilIdle();
}
