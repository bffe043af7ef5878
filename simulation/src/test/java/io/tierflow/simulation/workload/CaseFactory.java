package io.tierflow.simulation.workload;

/** A kind of client behaviour. */
public interface CaseFactory {
  /** The prefix of case ids. */
  String name();

  WorkloadCase createCase(Workload workload, String id);
}
