package io.tierflow.loadtest.workload;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A shipmentId or depotId. The run id keeps runs on one cluster apart. */
public record InstanceName(String runId, int lane, int instance) {
  private static final Pattern FORMAT = Pattern.compile("([0-9a-z]+)-([0-9]{1,4})-([0-9]{1,9})");

  static String formatPrefix(String runId, int lane) {
    return runId + "-" + lane + "-";
  }

  static @Nullable InstanceName parseName(String text) {
    Matcher matcher = FORMAT.matcher(text);
    return matcher.matches()
        ? new InstanceName(
            matcher.group(1),
            Integer.parseInt(matcher.group(2)),
            Integer.parseInt(matcher.group(3)))
        : null;
  }

  @Override
  public String toString() {
    return formatPrefix(runId, lane) + instance;
  }
}
