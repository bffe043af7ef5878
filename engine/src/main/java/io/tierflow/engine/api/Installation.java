package io.tierflow.engine.api;

/**
 * The steps that install one deployment or deletion. Each is bounded, and runs in a transaction in
 * the definition namespace. The host stores the position with the step, so any leader can continue.
 */
public interface Installation {
  /** The position after the last step. The first step has position 0. */
  int FINISHED = -1;

  /** Returns the position of the next step. */
  int executeStep(int position, Transaction transaction);
}
