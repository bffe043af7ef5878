package io.tierflow.simulation.workload;

/** How the instance of a {@link ReclamationCase} refers to its definition. */
public enum ReclamationCaseType implements CaseFactory {
  CREATION,
  KEYLESS_START,
  CALL_ACTIVITY;

  @Override
  public WorkloadCase createCase(Workload workload, String id) {
    return new ReclamationCase(workload, id, this);
  }
}
