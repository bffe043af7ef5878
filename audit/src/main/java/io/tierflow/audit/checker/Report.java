package io.tierflow.audit.checker;

import com.google.protobuf.TextFormat;
import io.tierflow.audit.history.Event;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The result of a check. Reports of independent recordings can be added.
 *
 * @param counts attempts by kind and outcome, and injected faults
 * @param maxima the largest value of each measured time
 */
public record Report(
    Map<Promise, Tally> promises, Map<String, Long> counts, Map<String, Long> maxima) {
  private static final int MAX_EXAMPLE_COUNT = 5;

  /** The checks of one promise. */
  public static final class Tally {
    public long checkCount;
    public long violationCount;
    public List<String> examples = new ArrayList<>();
  }

  public static Report createEmpty() {
    Map<Promise, Tally> promises = new EnumMap<>(Promise.class);
    for (Promise promise : Promise.values()) {
      promises.put(promise, new Tally());
    }
    return new Report(promises, new TreeMap<>(), new TreeMap<>());
  }

  Tally getTally(Promise promise) {
    return Objects.requireNonNull(promises.get(promise));
  }

  void addCheck(Promise promise, boolean isKept, Supplier<String> evidence) {
    Tally tally = getTally(promise);
    tally.checkCount++;
    if (!isKept) {
      tally.violationCount++;
      if (tally.examples.size() < MAX_EXAMPLE_COUNT) {
        tally.examples.add(evidence.get());
      }
    }
  }

  void addCheck(Promise promise, boolean isKept, String problem, Event event) {
    addCheck(promise, isKept, () -> problem + ": " + formatEvent(event));
  }

  void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  void addMaximum(String name, long value) {
    maxima.merge(name, value, Math::max);
  }

  public synchronized void addReport(Report other) {
    other.promises.forEach((promise, addend) -> {
      Tally tally = getTally(promise);
      tally.checkCount += addend.checkCount;
      tally.violationCount += addend.violationCount;
      addend.examples.stream()
          .limit(MAX_EXAMPLE_COUNT - tally.examples.size())
          .forEach(tally.examples::add);
    });
    other.counts.forEach(this::addCount);
    other.maxima.forEach(this::addMaximum);
  }

  /** A history without an acknowledged creation shows nothing, and does not pass. */
  public boolean hasPassed() {
    return getTally(Promise.CREATION_DURABLE).checkCount > 0
        && promises.values().stream().allMatch(tally -> tally.violationCount == 0);
  }

  public String formatTable() {
    StringBuilder text =
        new StringBuilder("| Promise | Operations checked | Violations |\n| --- | --- | --- |\n");
    promises.forEach((promise, tally) ->
        text.append(
            String.format(
                Locale.ROOT,
                "| %s | %,d | %,d |\n",
                promise.getDescription(),
                tally.checkCount,
                tally.violationCount)));
    text.append("\nCounts: ").append(counts).append("\nMaxima: ").append(maxima).append('\n');
    promises.forEach((promise, tally) ->
        tally.examples.forEach(
            example -> text.append(promise).append(": ").append(example).append('\n')));
    return text.append(hasPassed() ? "PASSED" : "FAILED").toString();
  }

  public static String formatEvent(Event event) {
    return event.getKind()
        + " "
        + event.getOutcome()
        + " "
        + TextFormat.printer()
            .usingShortRepeatedPrimitives(true)
            .emittingSingleLine(true)
            .printToString(event.toBuilder().clearKind().clearOutcome());
  }
}
