package io.tierflow.bpmn;

import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.xml.ModelReport;
import java.util.List;

/** The processes of one resource. */
public final class CompiledResource extends CachedResource {
  private final List<ExecutableProcess> processes;

  CompiledResource(List<ExecutableProcess> processes, long sizeBytes, ModelReport report) {
    super(sizeBytes, report);
    this.processes = processes;
  }

  /** Returns the executable processes in document order. */
  public List<ExecutableProcess> getProcesses() {
    return processes;
  }

  /** Returns the index of a process that the resource defines in {@link #getProcesses}. */
  public int getProcessIndex(String processId) {
    for (int index = 0; index < processes.size(); index++) {
      if (processes.get(index).getId().equals(processId)) {
        return index;
      }
    }
    throw new IllegalArgumentException("The resource lacks process " + processId);
  }
}
