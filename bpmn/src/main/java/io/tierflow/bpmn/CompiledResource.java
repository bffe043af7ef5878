package io.tierflow.bpmn;

import io.tierflow.bpmn.model.ExecutableProcess;
import java.util.List;

/**
 * The processes of one resource. Only {@link ProcessCache} and work in progress may reference it
 * strongly, so that the cache's budget bounds the heap. Thread-safe.
 */
public final class CompiledResource {
  private final List<ExecutableProcess> processes;
  private final long sizeBytes;
  private volatile boolean isUsed;

  CompiledResource(List<ExecutableProcess> processes, long sizeBytes) {
    this.processes = processes;
    this.sizeBytes = sizeBytes;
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

  /** Returns an estimate of the heap that the processes occupy. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Defers the eviction of a resource that instances use. */
  public void markUsed() {
    if (!isUsed) {
      isUsed = true;
    }
  }

  /** Returns whether {@link #markUsed} was called since the previous call of this method. */
  boolean takeUsedMark() {
    boolean wasUsed = isUsed;
    isUsed = false;
    return wasUsed;
  }
}
