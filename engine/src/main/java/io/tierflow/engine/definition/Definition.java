package io.tierflow.engine.definition;

import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.protocol.schema.ProcessDefinition;

/** A deployed version of a process. */
public record Definition(ProcessDefinition metadata, ExecutableProcess process) {
  public long getKey() {
    return metadata.getDefinitionKey();
  }

  public String getProcessId() {
    return metadata.getProcessId();
  }

  public FlowNode getNode(int index) {
    return (FlowNode) process.getElement(index);
  }
}
