package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.JsonVariable;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The variables visible from one scope. */
@FunctionalInterface
public interface VariableLookup {
  /** A scope without variables. */
  VariableLookup EMPTY = name -> null;

  /**
   * Returns the variable's raw JSON value, or null if it is undefined. A {@link RuntimeException}
   * thrown here reaches the caller of the evaluation unchanged.
   */
  byte @Nullable [] getVariable(String name);

  /**
   * Supplies the bits of FEEL's {@code uuid()} and {@code random number()}. Override it with a
   * seeded generator to make these two functions repeatable.
   */
  default long nextRandomLong() {
    return ThreadLocalRandom.current().nextLong();
  }

  /** Notes that the evaluation has called {@code now()} or {@code today()}. */
  default void recordClockRead() {}

  /**
   * Accounts for work that an evaluation is about to do, in units of about 25 ns. Throwing {@link
   * LimitExceededException}, here or in {@link #getVariable}, fails the evaluation.
   */
  default void chargeCost(long cost) {}

  /**
   * Runs an evaluation that has proved costly, and charges for it. An event loop overrides this to
   * use another thread.
   */
  default DetachedEvaluation.Result runDetached(DetachedEvaluation evaluation) {
    DetachedEvaluation.Result result = evaluation.run(nextRandomLong());
    chargeCost(result.getCost());
    return result;
  }

  /** Returns a lookup over the given variables. */
  static VariableLookup of(List<JsonVariable> variables) {
    return EMPTY.withOverlay(variables);
  }

  /** Returns a lookup in which {@code variables}, a live view, shadow this lookup's. */
  default VariableLookup withOverlay(List<JsonVariable> variables) {
    VariableLookup base = this;
    return new VariableLookup() {
      @Override
      public byte @Nullable [] getVariable(String name) {
        for (int index = variables.size() - 1; index >= 0; index--) {
          if (variables.get(index).name().equals(name)) {
            return variables.get(index).value();
          }
        }
        return base.getVariable(name);
      }

      @Override
      public long nextRandomLong() {
        return base.nextRandomLong();
      }

      @Override
      public void recordClockRead() {
        base.recordClockRead();
      }

      @Override
      public void chargeCost(long cost) {
        base.chargeCost(cost);
      }

      @Override
      public DetachedEvaluation.Result runDetached(DetachedEvaluation evaluation) {
        return base.runDetached(evaluation);
      }
    };
  }
}
