package io.tierflow.simulation;

import io.tierflow.simulation.RandomSimulation.Summary;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs ranges of seeds in parallel, and prints each failure with its seed. */
final class SeedRunner {
  private static final int MAX_MESSAGE_LENGTH = 400;
  private static final boolean FAILS_FAST = Boolean.getBoolean("simulation.failFast");

  private final LongFunction<Summary> simulation;
  private final SortedMap<Long, Throwable> failuresBySeed = new ConcurrentSkipListMap<>();
  private final Queue<Summary> summaries = new ConcurrentLinkedQueue<>();

  SeedRunner(LongFunction<Summary> simulation) {
    this.simulation = simulation;
  }

  /** Parses a list such as "7,100-199", whose ranges include both ends. */
  static long[] parseSeeds(String text) {
    return Stream.of(text.split(","))
        .map(range -> range.split("-"))
        .flatMapToLong(ends ->
            LongStream.rangeClosed(Long.parseLong(ends[0]), Long.parseLong(ends[ends.length - 1])))
        .toArray();
  }

  /** Throws an AssertionError, caused by the failure of the lowest seed, unless all seeds pass. */
  void runSeeds(long[] seeds, int threadCount) {
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      LongStream.of(seeds).forEach(seed -> executor.execute(() -> runSeed(seed)));
    }
    System.out.printf(
        "%d of %d seeds passed in %d s: %d simulated seconds, %d events, %d workload cases, %d seeds with a resize%n",
        summaries.size(),
        seeds.length,
        TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
        summaries.stream().mapToLong(Summary::simulatedMillis).sum() / 1_000,
        summaries.stream().mapToLong(Summary::eventCount).sum(),
        summaries.stream().mapToLong(Summary::caseCount).sum(),
        summaries.stream().filter(Summary::resized).count());
    if (!failuresBySeed.isEmpty()) {
      throw new AssertionError(
          "Failed seeds: " + failuresBySeed.keySet(), failuresBySeed.firstEntry().getValue());
    }
  }

  private void runSeed(long seed) {
    if (FAILS_FAST && !failuresBySeed.isEmpty()) {
      return;
    }
    try {
      summaries.add(simulation.apply(seed));
    } catch (RuntimeException | Error failure) {
      failuresBySeed.put(seed, failure);
      String message = failure.toString().replaceAll("\\s+", " ");
      System.out.printf(
          "Seed %d failed: %s%n",
          seed, message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    }
  }
}
