package io.tierflow.simulation.invariant;

import java.util.function.Supplier;

/** A broken promise. As an Error it passes the handlers of production code and ends the run. */
public final class Violation extends AssertionError {
  public Violation(String property, Object detail) {
    super("Violated \"" + property + "\": " + detail);
  }

  public static void require(boolean condition, String property, Supplier<Object> detail) {
    if (!condition) {
      throw new Violation(property, detail.get());
    }
  }
}
