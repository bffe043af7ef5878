package io.tierflow.engine.job;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The queues of the job types that have consumers, and of a bounded number that had some. A
 * retained queue saves its type's next worker the scans.
 */
final class JobQueues {
  private static final int MAX_UNUSED_COUNT = 256;

  private final Function<String, JobQueue> factory;
  private final Map<String, JobQueue> queuesByType = new LinkedHashMap<>();

  /** Least recently used first. */
  private final SequencedSet<String> unusedTypes = new LinkedHashSet<>();

  JobQueues(Function<String, JobQueue> factory) {
    this.factory = factory;
  }

  @Nullable JobQueue findQueue(String type) {
    return queuesByType.get(type);
  }

  Collection<JobQueue> getQueues() {
    return queuesByType.values();
  }

  /** Requires that {@code consumer} is attached, or about to be. */
  JobQueue getQueue(JobConsumer consumer) {
    return queuesByType.computeIfAbsent(consumer.subscription.getJobType(), factory);
  }

  void attachConsumer(JobConsumer consumer) {
    unusedTypes.remove(consumer.subscription.getJobType());
    getQueue(consumer).attachConsumer(consumer);
  }

  void detachConsumer(JobConsumer consumer) {
    JobQueue queue = getQueue(consumer);
    queue.detachConsumer(consumer);
    queue.dispatchJobs();
    if (!queue.hasConsumers()) {
      unusedTypes.add(consumer.subscription.getJobType());
      if (unusedTypes.size() > MAX_UNUSED_COUNT) {
        queuesByType.remove(unusedTypes.removeFirst());
      }
    }
  }
}
