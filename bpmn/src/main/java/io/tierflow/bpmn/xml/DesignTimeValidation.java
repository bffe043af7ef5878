package io.tierflow.bpmn.xml;

import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.impl.BpmnModelInstanceImpl;
import io.camunda.zeebe.model.bpmn.traversal.ModelWalker;
import io.camunda.zeebe.model.bpmn.validation.ValidationVisitor;
import io.camunda.zeebe.model.bpmn.validation.zeebe.ZeebeDesignTimeValidators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.camunda.bpm.model.xml.impl.ModelImpl;
import org.camunda.bpm.model.xml.impl.instance.DomDocumentImpl;
import org.camunda.bpm.model.xml.instance.ModelElementInstance;
import org.camunda.bpm.model.xml.validation.ValidationResultType;

/** Applies the structural rules of zeebe-bpmn-model, and reports what would have no effect. */
public final class DesignTimeValidation {
  /** The validators traverse the whole document several times for each message. */
  private static final int MAX_MESSAGE_COUNT = 256;

  private DesignTimeValidation() {}

  public static void validateDefinitions(XmlElement definitions, ModelReport report)
      throws ModelException {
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
    List<ModelException> problems = new ArrayList<>();
    new ModelWalker(model)
        .walk(element -> {
          try {
            visitor.visit(element);
          } catch (RuntimeException e) {
            // The validators throw on references to missing elements or to the wrong type.
            problems.add(
                findOwner(element, definitions)
                    .createProblem("has an invalid reference or attribute value"));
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
                        findOwner(element, definitions).createProblem(result.getMessage()))));
    // The library's order is that of a hash table.
    problems.sort(Comparator.comparing(problem -> String.valueOf(problem.getMessage())));
    problems.forEach(report::addProblem);
    IgnoredSettings.checkDefinitions(definitions, report);
  }

  private static XmlElement findOwner(ModelElementInstance element, XmlElement definitions) {
    for (ModelElementInstance current = element;
        current != null;
        current = current.getParentElement()) {
      String id = current.getAttributeValue("id");
      XmlElement owner = id == null ? null : definitions.findById(id);
      if (owner != null) {
        return owner;
      }
    }
    return definitions;
  }
}
