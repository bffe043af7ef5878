package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.JsonVariable;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs work that consists of several parts on the caller's thread, and starts it again as one
 * {@link DetachedEvaluation} if the parts together cost more than {@link
 * Expression#MAX_TRIAL_COST}.
 */
final class TrialEvaluation {
  private TrialEvaluation() {}

  /** Work without side effects. It may throw {@link LimitExceededException}. */
  @FunctionalInterface
  interface Body<T> {
    T evaluateWith(VariableLookup lookup) throws EvaluationException;
  }

  /**
   * The same work for another thread.
   *
   * @param key equal for bodies that compute the same result from the same {@code variables}
   */
  record Snapshot<T>(Object key, List<JsonVariable> variables, Body<T> body) {}

  /** Returns a result or throws the failure that replaced it. */
  @FunctionalInterface
  private interface Outcome<T> {
    T getResult() throws EvaluationException;
  }

  /** Throws {@link LimitExceededException} if {@code lookup} or {@code body} does. */
  @SuppressWarnings("unchecked") // A detached result belongs to a snapshot with an equal key.
  static <T> T evaluateOrDetach(
      VariableLookup lookup, Body<T> body, Supplier<Snapshot<T>> snapshots)
      throws EvaluationException {
    BoundedLookup trial = new BoundedLookup(lookup, Expression.MAX_TRIAL_COST, true);
    Outcome<T> outcome = computeOutcome(body, trial);
    if (trial.isExceeded) {
      Snapshot<T> snapshot = snapshots.get();
      long maxCost = Expression.MAX_COST - trial.spentCost;
      DetachedEvaluation evaluation =
          new DetachedEvaluation(
              snapshot.key(),
              snapshot.variables(),
              meter -> computeOutcome(snapshot.body(), new BoundedLookup(meter, maxCost, false)));
      outcome = (Outcome<T>) lookup.runDetached(evaluation).outcome;
    }
    return outcome.getResult();
  }

  private static <T> Outcome<T> computeOutcome(Body<T> body, VariableLookup lookup) {
    try {
      T result = body.evaluateWith(lookup);
      return () -> result;
    } catch (EvaluationException | LimitExceededException failure) {
      return () -> {
        throw failure;
      };
    }
  }

  /** Sums the cost of all parts, and aborts the part that exceeds {@code maxCost}. */
  private static final class BoundedLookup implements VariableLookup {
    private final VariableLookup base;
    private final long maxCost;
    private final boolean isTrial;
    private long spentCost;
    private boolean isExceeded;

    BoundedLookup(VariableLookup base, long maxCost, boolean isTrial) {
      this.base = base;
      this.maxCost = maxCost;
      this.isTrial = isTrial;
    }

    @Override
    public byte @Nullable [] getVariable(String name) {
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
      if (cost > maxCost - spentCost) {
        if (!isTrial) {
          // A costly expression is charged after it has run, and must still delay its instance.
          base.chargeCost(maxCost - spentCost);
          spentCost = maxCost;
        }
        throw markExceeded();
      }
      spentCost += cost;
      base.chargeCost(cost);
    }

    @Override
    public DetachedEvaluation.Result runDetached(DetachedEvaluation evaluation) {
      if (isTrial) {
        throw markExceeded();
      }
      return VariableLookup.super.runDetached(evaluation);
    }

    private LimitExceededException markExceeded() {
      isExceeded = true;
      return new LimitExceededException(
          "the cost of the step exceeds the limit of " + Expression.MAX_COST + " units");
    }
  }
}
