package io.tierflow.simulation.workload;

import java.util.List;
import java.util.Locale;

/** The models of a {@link SuccessionCase}. Each has its start message's name as its process id. */
public enum SuccessionCaseType implements CaseFactory {
  /** A start message for a running instance is buffered or dropped. */
  QUEUE,
  /** A start message ends a running instance, or starts the next if that ends for another cause. */
  TOGGLE;

  public static final List<String> PROCESS_IDS = List.of("queue", "toggle");

  @Override
  public WorkloadCase createCase(Workload workload, String id) {
    return new SuccessionCase(workload, id, name().toLowerCase(Locale.ROOT), this == TOGGLE);
  }
}
