package io.tierflow.loadtest.report;

import io.tierflow.loadtest.history.Verdict;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The result of {@code bench}.
 *
 * @param passed whether the checker found no violation
 * @param sustained whether every step was sustained
 * @param highestSustainedScale 0 if no step was sustained
 */
public record BenchReport(
    boolean passed,
    boolean sustained,
    double highestSustainedScale,
    RunSummary run,
    List<StepReport> steps,
    Verdict checker)
    implements Report {

  public static BenchReport createReport(RunSummary run, List<StepReport> steps, Verdict checker) {
    return new BenchReport(
        checker.getViolationCount() == 0,
        !steps.isEmpty() && steps.stream().allMatch(StepReport::sustained),
        steps.stream().filter(StepReport::sustained).mapToDouble(StepReport::scale).max().orElse(0),
        run,
        steps,
        checker);
  }

  @Override
  public String formatText() {
    return run.formatText()
        + steps.stream().map(StepReport::formatText).collect(Collectors.joining())
        + (steps.size() > 1 ? "Highest sustained scale: %s%n".formatted(highestSustainedScale) : "")
        + Reports.formatVerdict(checker);
  }
}
