package io.tierflow.gateway.jobs;

/**
 * The limits of one poll.
 *
 * @param maxJobs at least 1
 * @param timeoutMillis how long to wait for a new job; negative to ask only for existing jobs
 * @param deadlineMillis how long the client waits for the answer, as far as that is known
 * @param finalCheckMillis how long a poll may wait after its timeout for all slots to confirm that
 *     they have no job
 */
public record PollRequest(
    int maxJobs, long timeoutMillis, long deadlineMillis, long finalCheckMillis) {
  /** A shorter wait may end before the partitions have reported their backlogs. */
  private static final long MIN_LONG_TIMEOUT_MILLIS = 500;

  /** The stock Java client gives up on a REST poll one second after its timeout. */
  public static final long FINAL_CHECK_MILLIS = 700;

  public PollRequest(int maxJobs, long timeoutMillis, long deadlineMillis) {
    this(maxJobs, timeoutMillis, deadlineMillis, FINAL_CHECK_MILLIS);
  }

  public boolean isImmediate() {
    return timeoutMillis < 0;
  }

  /** After its timeout, a short poll ends only once the partitions have confirmed no backlog. */
  public boolean isShort() {
    return timeoutMillis < MIN_LONG_TIMEOUT_MILLIS;
  }

  /** Returns for how long a long poll waits for new jobs. */
  long getWaitMillis() {
    return Math.min(timeoutMillis, deadlineMillis);
  }

  /** Returns when the final check ends. Until then, the poll can be answered with jobs. */
  public long getMaxDurationMillis() {
    return Math.min(Math.max(0, timeoutMillis) + finalCheckMillis, deadlineMillis);
  }
}
