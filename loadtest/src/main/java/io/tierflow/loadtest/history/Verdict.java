package io.tierflow.loadtest.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** What the checker has verified and found. The getters are its JSON form. */
public final class Verdict {
  private static final int MAX_EXAMPLES_PER_VIOLATION = 3;

  long acknowledgedInstances;
  long verifiedInstances;
  long abandonedInstances;
  long acknowledgedMessages;
  long verifiedMessages;
  long rejectedDuplicates;
  long completedJobs;
  long timedOutJobs;
  long repeatedJobs;
  private final Map<Violation, Long> violations = new EnumMap<>(Violation.class);
  private final List<String> examples = new ArrayList<>();

  void addViolation(Violation violation, String details) {
    if (violations.merge(violation, 1L, Long::sum) <= MAX_EXAMPLES_PER_VIOLATION) {
      examples.add(violation + ": " + details);
    }
  }

  /** Adds the counts and findings of {@code other} to this verdict. */
  public void addVerdict(Verdict other) {
    acknowledgedInstances += other.acknowledgedInstances;
    verifiedInstances += other.verifiedInstances;
    abandonedInstances += other.abandonedInstances;
    acknowledgedMessages += other.acknowledgedMessages;
    verifiedMessages += other.verifiedMessages;
    rejectedDuplicates += other.rejectedDuplicates;
    completedJobs += other.completedJobs;
    timedOutJobs += other.timedOutJobs;
    repeatedJobs += other.repeatedJobs;
    other.violations.forEach((violation, count) -> violations.merge(violation, count, Long::sum));
    examples.addAll(other.examples);
  }

  public long getViolationCount() {
    return violations.values().stream().mapToLong(Long::longValue).sum();
  }

  public Map<Violation, Long> getViolations() {
    return violations;
  }

  public List<String> getExamples() {
    return examples;
  }

  public long getAcknowledgedInstances() {
    return acknowledgedInstances;
  }

  /** Returns the number of instances whose invoice was compared and completed. */
  public long getVerifiedInstances() {
    return verifiedInstances;
  }

  /** Returns the number of shipments that an interrupted run left in an unknown state. */
  public long getAbandonedInstances() {
    return abandonedInstances;
  }

  public long getAcknowledgedMessages() {
    return acknowledgedMessages;
  }

  /** Returns the number of acknowledged messages that belong to verified instances. */
  public long getVerifiedMessages() {
    return verifiedMessages;
  }

  public long getRejectedDuplicates() {
    return rejectedDuplicates;
  }

  public long getCompletedJobs() {
    return completedJobs;
  }

  /** Returns the number of jobs that reached a worker only after a lease had expired. */
  public long getTimedOutJobs() {
    return timedOutJobs;
  }

  /** Returns the number of deliveries of jobs that a worker had got before and not failed. */
  public long getRepeatedJobs() {
    return repeatedJobs;
  }
}
