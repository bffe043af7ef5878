package io.tierflow.integration.trial;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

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

    int countWaiting() {
      return createdNanos != 0 && startCount == 0 ? 1 : 0;
    }

    Duration getWait() {
      long endNanos = startCount == 0 ? System.nanoTime() : startedNanos;
      return Duration.ofNanos(Math.max(0, endNanos - createdNanos));
    }
  }

  private final Map<Long, Job> jobsByInstanceKey = new ConcurrentHashMap<>();
  private final AtomicInteger backlog = new AtomicInteger();

  /** Returns the number of acknowledged jobs that no handler has started. */
  int getBacklog() {
    return backlog.get();
  }

  void recordCreation(long instanceKey, long sentNanos) {
    recordEvent(instanceKey, new Job(sentNanos, 0, 0, false, false));
  }

  void recordStart(long instanceKey, boolean isDirect) {
    recordEvent(instanceKey, new Job(0, System.nanoTime(), 1, false, isDirect));
  }

  void recordCompletion(long instanceKey) {
    recordEvent(instanceKey, new Job(0, 0, 0, true, false));
  }

  private void recordEvent(long instanceKey, Job event) {
    jobsByInstanceKey.compute(
        instanceKey,
        (_, previous) -> {
          Job job = previous == null ? event : previous.mergeEvent(event);
          backlog.addAndGet(job.countWaiting() - (previous == null ? 0 : previous.countWaiting()));
          return job;
        });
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
