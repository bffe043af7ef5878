package io.tierflow.bpmn.timer;

import io.camunda.zeebe.model.bpmn.util.time.Interval;
import io.camunda.zeebe.model.bpmn.util.time.RepeatingInterval;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;

/**
 * An ISO 8601 repeating interval. Occurrence {@code n} is the start plus {@code n} intervals, so
 * neither a short month, a change of the zone's offset nor a late firing shifts the later ones.
 */
final class IntervalSchedule extends TimerSchedule {
  private final String text;
  private final long repetitionCount;
  private final Interval interval;
  private final @Nullable ZonedDateTime start;

  /** Exact unless the interval has years, months, or days in a zone with offset changes. */
  private final long averageMillis;

  IntervalSchedule(String text) {
    this.text = text;
    RepeatingInterval cycle = RepeatingInterval.parse(text);
    repetitionCount =
        cycle.getRepetitions() == RepeatingInterval.INFINITE
            ? Long.MAX_VALUE
            : cycle.getRepetitions();
    interval = cycle.getInterval();
    start = interval.getStart().orElse(null);
    checkRange(start == null ? 0 : toMillis(start));
    checkRange(addInterval(0, interval));
    averageMillis =
        interval.getPeriod().getUnits().stream()
            .map(unit -> unit.getDuration().multipliedBy(interval.get(unit)))
            .reduce(interval.getDuration(), Duration::plus)
            .toMillis();
    if (repetitionCount < 0
        || interval.getPeriod().isNegative()
        || interval.getDuration().isNegative()
        || averageMillis < 1) {
      throw new DateTimeException("A cycle needs an interval of at least 1 ms");
    }
  }

  /** Returns whether {@code text} is well-formed, but has a zero or negative interval. */
  static boolean hasNonPositiveInterval(String text) {
    try {
      return addInterval(0, RepeatingInterval.parse(text.strip()).getInterval()) <= 0;
    } catch (RuntimeException e) {
      return false;
    }
  }

  /** Months differ in length, so a cycle that counts them gets its creation as its start. */
  @Override
  public String getCycleText(long nowMillis) {
    return start != null || interval.getPeriod().toTotalMonths() == 0
        ? text
        : text.replaceFirst("/", "/" + Instant.ofEpochMilli(nowMillis) + "/");
  }

  @Override
  public boolean hasDates() {
    return start != null;
  }

  @Override
  public long getFirstDueMillis(long nowMillis) {
    if (repetitionCount == 0) {
      return NEVER;
    }
    return start == null ? addInterval(nowMillis, interval) : Math.max(toMillis(start), nowMillis);
  }

  @Override
  public long getNextDueMillis(long previousDueMillis, long firedCount, long nowMillis) {
    if (firedCount >= repetitionCount) {
      return NEVER;
    }
    if (start == null) {
      ZonedDateTime previous = Instant.ofEpochMilli(previousDueMillis).atZone(ZoneOffset.UTC);
      return findOccurrenceAfter(previous, Math.max(previousDueMillis, nowMillis));
    }
    // Version 0.1.0 let due times drift. Such a firing stands for its nearest occurrence.
    boolean hasDrifted =
        firedCount > 1 && findOccurrenceAfter(start, previousDueMillis - 1) != previousDueMillis;
    long firedMillis = hasDrifted ? previousDueMillis + averageMillis / 2 : previousDueMillis;
    return findOccurrenceAfter(start, Math.max(firedMillis, nowMillis));
  }

  @Override
  public long getResumedDueMillis(long firedCount, long nowMillis) {
    return start == null || firedCount >= repetitionCount
        ? super.getResumedDueMillis(firedCount, nowMillis)
        : findOccurrenceAfter(start, nowMillis);
  }

  private long findOccurrenceAfter(ZonedDateTime origin, long millis) {
    long index = Math.max(0, (millis - toMillis(origin)) / averageMillis - 1);
    while (computeOccurrence(origin, index) <= millis) {
      index++;
    }
    return computeOccurrence(origin, index);
  }

  private long computeOccurrence(ZonedDateTime origin, long index) {
    if (interval.getPeriod().isZero()) {
      return toMillis(origin) + index * averageMillis;
    }
    return toMillis(
        origin
            .plus(interval.getPeriod().multipliedBy(Math.toIntExact(index)))
            .plus(interval.getDuration().multipliedBy(index)));
  }

  private static long toMillis(ZonedDateTime time) {
    return time.toInstant().toEpochMilli();
  }
}
