package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.JsonVariable;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A costly evaluation with a copy of its variables, which can run on any thread. Two are equal if
 * their results may be exchanged, apart from the time and the random bits.
 */
public final class DetachedEvaluation {
  private final Object key;
  private final List<JsonVariable> variables;
  private final Function<CostMeter, Object> evaluator;

  /** The result of {@link #run}. */
  public static final class Result {
    final Object outcome;
    private final long cost;

    private Result(Object outcome, long cost) {
      this.outcome = outcome;
      this.cost = cost;
    }

    public long getCost() {
      return cost;
    }
  }

  /** {@code key} identifies what {@code evaluator} computes from {@code variables}. */
  DetachedEvaluation(
      Object key, List<JsonVariable> variables, Function<CostMeter, Object> evaluator) {
    this.key = key;
    this.variables = variables;
    this.evaluator = evaluator;
  }

  /** {@code seed} determines the results of FEEL's {@code uuid()} and {@code random number()}. */
  public Result run(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    VariableLookup lookup = VariableLookup.of(variables);
    CostMeter meter =
        new CostMeter(
            new VariableLookup() {
              @Override
              public byte @Nullable [] getVariable(String name) {
                return lookup.getVariable(name);
              }

              @Override
              public long nextRandomLong() {
                return random.nextLong();
              }
            });
    Object outcome = evaluator.apply(meter);
    // One that fails early still costs its caller a round trip, which must count towards a yield.
    return new Result(outcome, Math.max(meter.getSpentCost(), Expression.MAX_TRIAL_COST));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DetachedEvaluation evaluation
        && key.equals(evaluation.key)
        && variables.equals(evaluation.variables);
  }

  @Override
  public int hashCode() {
    return key.hashCode();
  }
}
