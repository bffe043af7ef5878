package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.Expression;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A compiled process: the element with index 0, whose id is the BPMN process id. */
public final class ExecutableProcess extends FlowContainer {
  List<BpmnElement> elements = List.of();
  Map<String, BpmnElement> elementsById = Map.of();
  Set<String> referencedVariableNames = Set.of();
  @Nullable Expression mainCorrelationKey;

  ExecutableProcess(ElementHeader header) {
    super(header);
  }

  /** Returns all elements of all scopes, each at its index. */
  public List<BpmnElement> getElements() {
    return elements;
  }

  public BpmnElement getElement(int index) {
    return elements.get(index);
  }

  /** Returns the element with the id, or null. For a multi-instance activity, returns the body. */
  public @Nullable BpmnElement findElement(String id) {
    return elementsById.get(id);
  }

  /** Returns every name that an expression or mapping may look up. Iterates in sorted order. */
  public Set<String> getReferencedVariableNames() {
    return referencedVariableNames;
  }

  /**
   * Returns the correlation key by which a new instance is placed: the value of the process's
   * {@code tierflow:mainCorrelationKey} property, otherwise the first key in document order,
   * otherwise null.
   */
  public @Nullable Expression getMainCorrelationKey() {
    return mainCorrelationKey;
  }
}
