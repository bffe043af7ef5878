package io.tierflow.engine.api;

/** Aborts a transaction that needs a record which is not in memory. Only the host catches it. */
public final class StateMiss extends RuntimeException {
  public StateMiss() {
    super("A record is not in memory", null, false, false);
  }
}
