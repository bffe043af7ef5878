package io.tierflow.audit.history;

import java.util.List;
import java.util.Map;

/**
 * Describes a history. It is written last, so a history without it is incomplete.
 *
 * @param faultCounts the injected faults by type, if the recording process injected them
 * @param recoveryFailures the faults after which the cluster did not become healthy
 */
public record Manifest(
    int formatVersion,
    String runId,
    String startTime,
    long jobTimeoutMillis,
    Map<String, Long> faultCounts,
    List<String> recoveryFailures) {
  public static final int FORMAT_VERSION = 1;
}
