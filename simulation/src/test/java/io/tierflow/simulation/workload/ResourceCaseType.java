package io.tierflow.simulation.workload;

/** The cases for resources other than processes. */
public enum ResourceCaseType implements CaseFactory {
  FORM_AND_DECISION;

  @Override
  public WorkloadCase createCase(Workload workload, String id) {
    return new ResourceCase(workload, id);
  }
}
