package io.tierflow.simulation.workload;

import java.util.List;

/** The cases for the BPMN elements that {@link Workload.CaseType} does not run. */
public enum ElementCaseType implements CaseFactory {
  ELEMENTS,
  EVENT_SCOPE;

  public static final List<String> PROCESS_IDS = List.of("elements", "event-scope", "signal-throw");

  @Override
  public WorkloadCase createCase(Workload workload, String id) {
    return switch (this) {
      case ELEMENTS -> new ElementsCase(workload, id);
      case EVENT_SCOPE -> new EventScopeCase(workload, id);
    };
  }
}
