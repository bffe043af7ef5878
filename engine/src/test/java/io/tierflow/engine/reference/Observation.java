package io.tierflow.engine.reference;

import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** What clients can see of an instance while it waits. {@code variables} are those of the root. */
public record Observation(
    boolean isRunning,
    Map<String, Object> variables,
    List<Job> jobs,
    List<String> incidentElementIds) {
  /** A job with the variables that its worker gets, in sorted maps. */
  public record Job(String elementId, Map<String, Object> variables) {}

  public Observation {
    jobs = jobs.stream().sorted(Comparator.comparing(Job::toString)).toList();
    incidentElementIds = incidentElementIds.stream().sorted().toList();
  }
}
