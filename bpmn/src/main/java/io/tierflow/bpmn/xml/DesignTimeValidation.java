package io.tierflow.bpmn.xml;

import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.impl.BpmnModelInstanceImpl;
import io.camunda.zeebe.model.bpmn.traversal.ModelWalker;
import io.camunda.zeebe.model.bpmn.validation.ValidationVisitor;
import io.camunda.zeebe.model.bpmn.validation.zeebe.ZeebeDesignTimeValidators;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.camunda.bpm.model.xml.impl.ModelImpl;
import org.camunda.bpm.model.xml.impl.instance.DomDocumentImpl;
import org.camunda.bpm.model.xml.instance.ModelElementInstance;
import org.camunda.bpm.model.xml.validation.ValidationResultType;

/** Applies the structural rules of zeebe-bpmn-model, and refuses what would have no effect. */
public final class DesignTimeValidation {
  private static final int MAX_REPORTED_PROBLEMS = 10;

  /** The validators traverse the whole document several times for each message. */
  private static final int MAX_MESSAGE_COUNT = 256;

  private DesignTimeValidation() {}

  public static void validateDefinitions(XmlElement definitions) throws ModelException {
    int messageCount = definitions.getAllInDocument("message").size();
    if (messageCount > MAX_MESSAGE_COUNT) {
      throw new ModelException(
          "it defines " + messageCount + " messages; the limit is " + MAX_MESSAGE_COUNT);
    }
    ValidationVisitor visitor = new ValidationVisitor(ZeebeDesignTimeValidators.VALIDATORS);
    BpmnModelInstanceImpl model =
        new BpmnModelInstanceImpl(
            (ModelImpl) Bpmn.INSTANCE.getBpmnModel(),
            Bpmn.INSTANCE.getBpmnModelBuilder(),
            new DomDocumentImpl(definitions.dom().getOwnerDocument()));
    SortedSet<String> problems = new TreeSet<>();
    new ModelWalker(model)
        .walk(element -> {
          try {
            visitor.visit(element);
          } catch (RuntimeException e) {
            // The validators throw on references to missing elements or to the wrong type.
            problems.add(
                describeOwner(element, definitions)
                    + ": has an invalid reference or attribute value");
          }
        });
    visitor
        .getValidationResult()
        .getResults()
        .forEach((element, results) ->
            results.stream()
                .filter(result -> result.getType() == ValidationResultType.ERROR)
                .forEach(result ->
                    problems.add(
                        describeOwner(element, definitions) + ": " + result.getMessage())));
    if (!problems.isEmpty()) {
      throw new ModelException(
          problems.stream().limit(MAX_REPORTED_PROBLEMS).collect(Collectors.joining("; ")));
    }
    IgnoredSettings.checkDefinitions(definitions);
  }

  private static String describeOwner(ModelElementInstance element, XmlElement definitions) {
    for (ModelElementInstance current = element;
        current != null;
        current = current.getParentElement()) {
      String id = current.getAttributeValue("id");
      XmlElement owner = id == null ? null : definitions.findById(id);
      if (owner != null) {
        return owner.describeOwner();
      }
    }
    return definitions.describeOwner();
  }
}
