package io.tierflow.simulation.workload;

/** The case for user tasks and listeners, whose model is "listeners". */
public enum ListenerCaseType implements CaseFactory {
  LISTENERS;

  @Override
  public WorkloadCase createCase(Workload workload, String id) {
    return new ListenerCase(workload, id);
  }
}
