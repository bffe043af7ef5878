package io.tierflow.bpmn.model;

/** An embedded sub-process. */
public final class SubProcess extends FlowContainer {
  SubProcess(ElementHeader header) {
    super(header);
  }
}
