package io.tierflow.cli.trial;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What happened to the one job of each instance. Thread-safe. */
final class JobLog {
  /**
   * The acknowledged jobs that were created in an interval.
   *
   * @param lateCount those that no handler started within the limit
   * @param repeatedCount those that a handler started more than once
   * @param unfinishedCount those that no handler has completed
   * @param directCount those that a worker of one node's own address started
   */
  record Summary(
      int jobCount,
      long lateCount,
      Duration maxWait,
      long repeatedCount,
      long unfinishedCount,
      long directCount) {}

  /** A time is 0 until its event has happened. */
  private record Job(
      long createdNanos, long startedNanos, int startCount, boolean isCompleted, boolean isDirect) {
    Job mergeEvent(Job event) {
      return new Job(
          createdNanos == 0 ? event.createdNanos : createdNanos,
          startedNanos == 0 ? event.startedNanos : startedNanos,
          startCount + event.startCount,
          isCompleted || event.isCompleted,
          isDirect || event.isDirect);
    }

    Duration getWait() {
      long endNanos = startCount == 0 ? System.nanoTime() : startedNanos;
      return Duration.ofNanos(Math.max(0, endNanos - createdNanos));
    }
  }

  private final Map<Long, Job> jobsByInstanceKey = new ConcurrentHashMap<>();

  void recordCreation(long instanceKey, long sentNanos) {
    jobsByInstanceKey.merge(instanceKey, new Job(sentNanos, 0, 0, false, false), Job::mergeEvent);
  }

  void recordStart(long instanceKey, boolean isDirect) {
    jobsByInstanceKey.merge(
        instanceKey, new Job(0, System.nanoTime(), 1, false, isDirect), Job::mergeEvent);
  }

  void recordCompletion(long instanceKey) {
    jobsByInstanceKey.merge(instanceKey, new Job(0, 0, 0, true, false), Job::mergeEvent);
  }

  Summary summarizeJobs(long fromNanos, long toNanos, Duration waitLimit) {
    List<Job> jobs =
        jobsByInstanceKey.values().stream()
            .filter(job -> job.createdNanos != 0)
            .filter(job -> job.createdNanos >= fromNanos && job.createdNanos < toNanos)
            .toList();
    return new Summary(
        jobs.size(),
        jobs.stream().filter(job -> job.getWait().compareTo(waitLimit) > 0).count(),
        jobs.stream().map(Job::getWait).max(Duration::compareTo).orElse(Duration.ZERO),
        jobs.stream().filter(job -> job.startCount > 1).count(),
        jobs.stream().filter(job -> !job.isCompleted).count(),
        jobs.stream().filter(Job::isDirect).count());
  }
}
