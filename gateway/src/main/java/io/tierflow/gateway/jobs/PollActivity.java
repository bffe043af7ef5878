package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The capacity that a subscription's polling workers state. A worker is polling while its poll is
 * open and briefly afterwards. One whose capacity is too small to share with its stream is also
 * polling while it works on its jobs. Polls that return at once state nothing: the clients that
 * send them beside a stream do not bound their work.
 */
final class PollActivity {
  /** Spans the gap between two polls of one worker. */
  private static final long LINGER_NANOS = SECONDS.toNanos(2);

  private final JobHost host;
  private int largestSize;
  private long names;
  private int activityCount;
  private long lastActiveNanos;

  PollActivity(JobHost host) {
    this.host = host;
  }

  /** Returns the largest poll since a worker began to poll, or 0 if none is polling. */
  int getPollSize() {
    return activityCount > 0 || host.getNanos() - lastActiveNanos < LINGER_NANOS ? largestSize : 0;
  }

  /** Returns the name bits of the polls that {@link #getPollSize} covers. */
  long getNames() {
    return getPollSize() > 0 ? names : 0;
  }

  void addPoll(PollRequest request, long nameBit) {
    if (!request.isImmediate()) {
      names = getNames() | nameBit;
      largestSize = Math.max(getPollSize(), request.maxJobs());
      changeActivity(1);
    }
  }

  void removePoll(PollRequest request) {
    if (!request.isImmediate()) {
      changeActivity(-1);
    }
  }

  void addJobs(PollRequest request, int jobCount) {
    if (isCountingJobs(request)) {
      changeActivity(jobCount);
    }
  }

  void removeJob(PollRequest request) {
    addJobs(request, -1);
  }

  private static boolean isCountingJobs(PollRequest request) {
    return !request.isImmediate() && request.maxJobs() < StreamWindow.MIN_SHARED_CAPACITY;
  }

  private void changeActivity(int difference) {
    activityCount += difference;
    lastActiveNanos = host.getNanos();
  }
}
