package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.VariableMappings;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An element that can be activated. */
public abstract sealed class FlowNode extends BpmnElement
    permits Activity, CatchEvent, ThrowEvent, Gateway, Listener {
  List<SequenceFlow> incoming = List.of();
  List<SequenceFlow> outgoing = List.of();
  List<BoundaryEvent> boundaryEvents = List.of();
  @Nullable Map<Listener.Event, Listener> firstListeners;

  private @Nullable Object behavior;

  FlowNode(ElementHeader header) {
    super(header);
  }

  public final List<SequenceFlow> getIncoming() {
    return incoming;
  }

  public final List<SequenceFlow> getOutgoing() {
    return outgoing;
  }

  public final VariableMappings getInputMappings() {
    return header.inputMappings();
  }

  public final VariableMappings getOutputMappings() {
    return header.outputMappings();
  }

  /** Returns the first listener for {@code event}, or null. */
  public final @Nullable Listener findListener(Listener.Event event) {
    return firstListeners == null ? null : firstListeners.get(event);
  }

  /** Returns the attached events other than compensation; only an {@link Activity} has any. */
  public final List<BoundaryEvent> getBoundaryEvents() {
    return boundaryEvents;
  }

  /**
   * Returns what an interpreter has derived from this node, so that it does so once. The result of
   * {@code factory} must be immutable, because threads may race for it.
   */
  public final <T> T getBehavior(Class<T> type, Function<FlowNode, T> factory) {
    Object derived = behavior;
    if (derived == null) {
      derived = factory.apply(this);
      behavior = derived;
    }
    return type.cast(derived);
  }
}
