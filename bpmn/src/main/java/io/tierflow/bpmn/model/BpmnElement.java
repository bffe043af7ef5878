package io.tierflow.bpmn.model;

import org.jspecify.annotations.Nullable;

/**
 * A node or an edge of an executable process.
 *
 * <p>The links between elements are cyclic, so the compiler sets them after construction. It
 * finishes before it returns the process, and nothing changes afterwards. Getters return
 * unmodifiable lists in document order.
 */
public abstract sealed class BpmnElement permits FlowNode, SequenceFlow {
  final ElementHeader header;

  BpmnElement(ElementHeader header) {
    this.header = header;
  }

  /**
   * Returns the dense index within the process, which is 0 for the process itself. It is stored on
   * disk, so the process's {@code IndexTable} fixes it at deployment.
   */
  public final int getIndex() {
    return header.index();
  }

  /**
   * Returns the BPMN id. A multi-instance body shares it with its activity, and a listener with its
   * owner.
   */
  public final String getId() {
    return header.id();
  }

  /** Returns the label in the diagram, or the empty string. */
  public final String getName() {
    return header.name();
  }

  /** Returns the XML local name, such as {@code serviceTask}, or {@code multiInstanceBody}. */
  public final String getTypeName() {
    return header.typeName();
  }

  /**
   * Returns the enclosing {@link FlowContainer} or {@link MultiInstanceBody}, or null for the
   * process. A boundary event has the flow scope of its activity, and a listener has its owner.
   */
  public final @Nullable FlowNode getFlowScope() {
    return header.flowScope();
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return this == other;
  }

  /** Returns the index, so that hashed collections of elements iterate in a repeatable order. */
  @Override
  public final int hashCode() {
    return header.index();
  }

  @Override
  public final String toString() {
    return header.typeName() + " '" + header.id() + "'";
  }
}
