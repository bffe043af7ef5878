package io.tierflow.engine.api;

/**
 * An estimate of the jobs of one type that wait for a worker. For metrics.
 *
 * @param sinceMillis the calendar time from which the oldest one has waited
 */
public record BacklogEstimate(long count, long sinceMillis) {
  public BacklogEstimate addBacklog(BacklogEstimate other) {
    return new BacklogEstimate(count + other.count, Math.min(sinceMillis, other.sinceMillis));
  }
}
