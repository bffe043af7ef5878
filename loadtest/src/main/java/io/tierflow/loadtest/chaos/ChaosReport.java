package io.tierflow.loadtest.chaos;

import io.tierflow.loadtest.history.Verdict;
import io.tierflow.loadtest.report.Report;
import io.tierflow.loadtest.report.Reports;
import io.tierflow.loadtest.report.RunSummary;
import io.tierflow.loadtest.report.StepReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code chaos}.
 *
 * @param passed whether the cluster recovered from every fault and the checker found no violation
 * @param failure why the scenario could not continue, if so
 * @param summary the median and worst value of each field of the faults that has values
 * @param load the measurements from the first fault to the last recovery
 */
public record ChaosReport(
    boolean passed,
    String scenario,
    @Nullable String failure,
    RunSummary run,
    List<FaultReport> faults,
    Map<String, Spread> summary,
    StepReport load,
    Verdict checker)
    implements Report {

  /** The median and the maximum over the {@code count} faults that have a value. */
  public record Spread(int count, double median, double worst) {}

  private enum Column {
    STALL("stallMs", "stall", FaultReport::stallMs),
    REJOIN_STALL("rejoinStallMs", "rejoin", FaultReport::rejoinStallMs),
    FAILOVER_WAIT("failoverWaitMs", "failover", FaultReport::failoverWaitMs),
    JOB_WAIT("jobWaitMs", "job wait", FaultReport::jobWaitMs),
    JOB_WAIT_P999("jobWaitP999Ms", "job p99.9", FaultReport::jobWaitP999Ms),
    RECOVERY("recoveryMs", "p99 ok", FaultReport::recoveryMs),
    LEADERS_MATCHED("leadersMatchedMs", "matched", FaultReport::leadersMatchedMs),
    WORKERS_SERVED("workersServedMs", "workers", FaultReport::workersServedMs),
    HEALTHY("healthyMs", "healthy", FaultReport::healthyMs),
    TIMED_OUT_JOBS("timedOutJobs", "timeouts", fault -> (double) fault.timedOutJobs()),
    REPEATED_JOBS("repeatedJobs", "ran twice", fault -> (double) fault.repeatedJobs()),
    ELECTIONS("elections", "elections", fault -> (double) fault.elections());

    final String fieldName;
    final String heading;

    @SuppressWarnings("ImmutableEnumChecker") // Accessors have no state.
    final Function<FaultReport, @Nullable Double> accessor;

    Column(String fieldName, String heading, Function<FaultReport, @Nullable Double> accessor) {
      this.fieldName = fieldName;
      this.heading = heading;
      this.accessor = accessor;
    }
  }

  static Map<String, Spread> summarizeFaults(List<FaultReport> faults) {
    Map<String, Spread> summary = new LinkedHashMap<>();
    for (Column column : Column.values()) {
      double[] values =
          faults.stream()
              .map(column.accessor)
              .filter(Objects::nonNull)
              .mapToDouble(Double::doubleValue)
              .sorted()
              .toArray();
      int count = values.length;
      if (count > 0) {
        summary.put(column.fieldName, new Spread(count, values[count / 2], values[count - 1]));
      }
    }
    return summary;
  }

  @Override
  public String formatText() {
    StringBuilder text = new StringBuilder(run.formatText()).append(load.formatText());
    text.append("Scenario %s, times in ms:%n".formatted(scenario));
    text.append(formatRow(column -> column.heading, ""));
    for (FaultReport fault : faults) {
      text.append(
          formatRow(column -> formatNumber(column.accessor.apply(fault)), fault.description()));
    }
    text.append(formatSummaryRow(Spread::median, "median"));
    text.append(formatSummaryRow(Spread::worst, "worst"));
    if (failure != null) {
      text.append("The scenario failed: %s%n".formatted(failure));
    }
    return text.append(Reports.formatVerdict(checker)).toString();
  }

  private String formatSummaryRow(Function<Spread, Double> statistic, String label) {
    return formatRow(
        column -> {
          Spread spread = summary.get(column.fieldName);
          return formatNumber(spread == null ? null : statistic.apply(spread));
        },
        label);
  }

  private static String formatNumber(@Nullable Double value) {
    return value == null ? "-" : Long.toString(Math.round(value));
  }

  private static String formatRow(Function<Column, String> cell, String label) {
    StringBuilder row = new StringBuilder();
    for (Column column : Column.values()) {
      row.append("%10s".formatted(cell.apply(column)));
    }
    return (row + "  " + label).stripTrailing() + System.lineSeparator();
  }
}
