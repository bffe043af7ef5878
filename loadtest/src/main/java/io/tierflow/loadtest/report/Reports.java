package io.tierflow.loadtest.report;

import io.tierflow.loadtest.history.Verdict;
import org.jspecify.annotations.Nullable;

/** Text that benchmark and fault reports share. */
public final class Reports {
  private static final int MAX_EXAMPLES = 20;

  private Reports() {}

  /** Formats a value with one decimal, or a dash if it was not measured. */
  public static String formatValue(@Nullable Double value) {
    return value == null ? "-" : "%.1f".formatted(value);
  }

  public static String formatVerdict(Verdict verdict) {
    StringBuilder text = new StringBuilder();
    text.append(
        "Checker: %,d violations%s%n"
            .formatted(
                verdict.getViolationCount(),
                verdict.getViolations().isEmpty() ? "" : " " + verdict.getViolations()));
    text.append(
        "  verified %,d of %,d instances and %,d of %,d messages%n"
            .formatted(
                verdict.getVerifiedInstances(),
                verdict.getAcknowledgedInstances(),
                verdict.getVerifiedMessages(),
                verdict.getAcknowledgedMessages()));
    text.append(
        "  %,d jobs completed, %,d waited for their timeout, %,d ran twice; %,d duplicate messages rejected%n"
            .formatted(
                verdict.getCompletedJobs(),
                verdict.getTimedOutJobs(),
                verdict.getRepeatedJobs(),
                verdict.getRejectedDuplicates()));
    verdict.getExamples().stream()
        .limit(MAX_EXAMPLES)
        .forEach(example -> text.append("  %s%n".formatted(example)));
    return text.toString();
  }
}
