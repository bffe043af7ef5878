package io.tierflow.loadtest;

import java.util.OptionalDouble;

/** Finds the highest sustained scale: geometric steps until it is bracketed, then bisection. */
final class ScaleSearch {
  private static final double GROWTH_FACTOR = 1.5;
  private static final double PRECISION = 1.05;
  private static final double MIN_SCALE = 0.01;

  private double highestSustained = 0;
  private double lowestFailed = Double.POSITIVE_INFINITY;

  /** Takes the result of a step, and returns the scale of the next one, if any. */
  OptionalDouble chooseNextScale(double scale, boolean isSustained) {
    if (isSustained) {
      highestSustained = Math.max(highestSustained, scale);
    } else {
      lowestFailed = Math.min(lowestFailed, scale);
    }
    if (lowestFailed <= Math.max(MIN_SCALE, highestSustained * PRECISION)) {
      return OptionalDouble.empty();
    }
    double next =
        Double.isInfinite(lowestFailed)
            ? highestSustained * GROWTH_FACTOR
            : (highestSustained + lowestFailed) / 2;
    return OptionalDouble.of(Math.ceil(next * 10_000) / 10_000);
  }
}
