package io.tierflow.bpmn.model;

import io.tierflow.bpmn.xml.XmlElement;
import org.jspecify.annotations.Nullable;

/** A reference to a form that is deployed as a resource of its own. */
public record FormLink(String formId, Binding binding) {
  /** Returns whether {@code formId} is an expression, which only a user task evaluates. */
  public boolean hasComputedId() {
    return formId.startsWith("=");
  }

  /** Returns null if {@code node} has no form, or an embedded or external one. */
  static @Nullable FormLink findLink(FlowNode node, XmlElement xml) {
    boolean showsForm =
        node instanceof UserTask
            || (node instanceof StartEvent event
                && event.getFlowScope() instanceof ExecutableProcess
                && event.getDefinition() instanceof EventDefinition.None);
    XmlElement form = showsForm ? xml.findExtension("formDefinition") : null;
    return form == null || form.getAttribute("formId").isBlank()
        ? null
        : new FormLink(form.getAttribute("formId"), Binding.readBinding(form));
  }
}
