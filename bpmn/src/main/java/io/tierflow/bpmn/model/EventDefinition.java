package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.timer.TimerDefinition;
import org.jspecify.annotations.Nullable;

/** What an event catches or throws. */
public sealed interface EventDefinition {
  /** An event without a definition. */
  record None() implements EventDefinition {}

  /**
   * A message to catch.
   *
   * @param name evaluates to a string; needs no variables at a start event of a process
   * @param correlationKey null exactly at a start event of a process
   */
  record Message(Expression name, @Nullable Expression correlationKey) implements EventDefinition {}

  /** A message to throw, which only creates a job. */
  record MessageJob(JobDefinition job) implements EventDefinition {}

  /** A timer to catch. At a start event of a process it needs no variables. */
  record Timer(TimerDefinition timer) implements EventDefinition {}

  /**
   * A signal to catch or throw.
   *
   * @param name evaluates to a string; needs no variables at a start event of a process
   */
  record Signal(Expression name) implements EventDefinition {}

  /**
   * An error to catch.
   *
   * @param errorCode null catches every code, with lower priority than an event that names the code
   */
  record ErrorCatch(@Nullable String errorCode) implements EventDefinition {}

  /** An error to throw; {@code errorCode} evaluates to a string. */
  record ErrorThrow(Expression errorCode) implements EventDefinition {}

  /**
   * An escalation to catch.
   *
   * @param escalationCode null catches every code, with lower priority than an event that names the
   *     code
   */
  record EscalationCatch(@Nullable String escalationCode) implements EventDefinition {}

  /** An escalation to throw; {@code escalationCode} evaluates to a string. */
  record EscalationThrow(Expression escalationCode) implements EventDefinition {}

  /** Either end of a link; see {@link ThrowEvent#getLinkTarget}. The catch event never waits. */
  record Link(String name) implements EventDefinition {}

  /** Terminates the flow scope of an end event. */
  record Terminate() implements EventDefinition {}

  /**
   * Compensation; see {@link ThrowEvent#getCompensatedActivity} and {@link
   * Activity#getCompensationHandler}.
   */
  record Compensation() implements EventDefinition {}
}
