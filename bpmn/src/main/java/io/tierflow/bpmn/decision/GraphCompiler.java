package io.tierflow.bpmn.decision;

import static java.util.Objects.requireNonNull;
import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.model.Binding;
import io.tierflow.bpmn.xml.ModelException;
import io.tierflow.bpmn.xml.ModelReport;
import io.tierflow.bpmn.xml.XmlElement;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiFunction;
import org.camunda.bpm.model.dmn.Dmn;
import org.camunda.bpm.model.dmn.DmnModelInstance;
import org.camunda.bpm.model.dmn.impl.DmnModelInstanceImpl;
import org.camunda.bpm.model.xml.impl.ModelImpl;
import org.camunda.bpm.model.xml.impl.instance.DomDocumentImpl;
import org.camunda.dmn.DmnEngine;
import org.camunda.dmn.DmnEngine.Failure;
import org.camunda.dmn.parser.DmnParser;
import org.camunda.dmn.parser.ParsedDecision;
import org.camunda.dmn.parser.ParsedDmn;
import scala.collection.Iterable;
import scala.util.Either;
import scala.util.Left;
import scala.util.Right;

/** Creates the decisions of one document. Internal: use {@code DmnCompiler}. */
public final class GraphCompiler {
  private static final int ELEMENT_BYTES = 64;
  private static final int ATTRIBUTE_CHARACTER_BYTES = 2;

  private static final Set<String> LOGIC_TYPES =
      Set.of("decisionTable", "literalExpression", "context", "invocation", "list", "relation");

  private static final BiFunction<DmnParser, DmnModelInstance, Either<Iterable<Failure>, ParsedDmn>>
      MODEL_PARSER = findModelParser();

  private final XmlElement definitions;
  private final ModelReport report;
  private final FeelTexts texts;
  private final Map<String, Set<String>> variableNamesByDecisionId = new HashMap<>();
  private final Set<String> knowledgeVariableNames = new HashSet<>();
  private final Map<String, Decision> decisionsById = new HashMap<>();

  private GraphCompiler(XmlElement definitions, long maxBytes, ModelReport report) {
    this.definitions = definitions;
    this.report = report;
    texts = new FeelTexts(estimateStructureBytes(definitions), maxBytes);
  }

  /** The result is incomplete, and must not be used, if {@code report} has a problem. */
  public static DecisionGraph compileGraph(
      XmlElement definitions, long maxBytes, ModelReport report) throws ModelException {
    return new GraphCompiler(definitions, maxBytes, report).createGraph();
  }

  private DecisionGraph createGraph() throws ModelException {
    List<XmlElement> decisions = definitions.getChildren("decision");
    List<XmlElement> knowledgeModels = definitions.getChildren("businessKnowledgeModel");
    if (definitions.getId().isEmpty()) {
      report.addProblem(new ModelException("the element 'definitions' must have an id"));
    }
    decisions.forEach(this::checkDecision);
    List<XmlElement> elements = new ArrayList<>(decisions);
    elements.addAll(knowledgeModels);
    RequirementCheck.checkRequirements(elements, report);
    Either<Iterable<Failure>, ParsedDmn> result = parseModel();
    for (XmlElement model : knowledgeModels) {
      knowledgeVariableNames.addAll(LogicCheck.checkLogic(model, texts, report));
    }
    for (XmlElement decision : decisions) {
      variableNamesByDecisionId.put(
          decision.getId(), LogicCheck.checkLogic(decision, texts, report));
    }
    SequencedMap<String, Decision> ordered = new LinkedHashMap<>();
    if (result instanceof Left<Iterable<Failure>, ParsedDmn> failures) {
      asJava(failures.value()).forEach(this::reportFailure);
    } else if (result instanceof Right<Iterable<Failure>, ParsedDmn> parsed
        && !report.hasProblems()) {
      for (XmlElement decision : decisions) {
        String id = decision.getId();
        ordered.put(id, detachDecision(parsed.value().decisionsById().apply(id)));
      }
    }
    return new DecisionGraph(
        definitions.getId(),
        definitions.getAttribute("name"),
        Collections.unmodifiableSequencedMap(ordered),
        texts.getSizeBytes());
  }

  private void checkDecision(XmlElement decision) {
    if (decision.getId().isEmpty()) {
      report.addProblem(
          decision, "the decision '" + decision.getAttribute("name") + "' must have an id");
    }
    if (decision.getChildren().stream().noneMatch(child -> LOGIC_TYPES.contains(child.getType()))) {
      report.addProblem(
          decision,
          "it must have a decisionTable, literalExpression, context, invocation, list or relation");
    }
  }

  private Either<Iterable<Failure>, ParsedDmn> parseModel() throws ModelException {
    FeelTexts parsedTexts = texts;
    DmnParser parser =
        new DmnParser(
            new DmnEngine.Configuration(false, false, false),
            text -> parsedTexts.parseText(text, false),
            text -> parsedTexts.parseText(text, true));
    try {
      return MODEL_PARSER.apply(
          parser,
          new DmnModelInstanceImpl(
              (ModelImpl) Dmn.INSTANCE.getDmnModel(),
              Dmn.INSTANCE.getDmnModelBuilder(),
              new DomDocumentImpl(definitions.dom().getOwnerDocument())));
    } catch (LimitExceededException e) {
      throw new ModelException(requireNonNull(e.getMessage()));
    }
  }

  private void reportFailure(Failure failure) {
    // checkDecision has reported this one, with its decision.
    if (!failure.message().startsWith("unsupported decision expression")) {
      report.addProblem(new ModelException(failure.message()));
    }
  }

  /** The library's required decisions are a lazy view of the document, which is not thread-safe. */
  private Decision detachDecision(ParsedDecision parsed) {
    Decision known = decisionsById.get(parsed.id());
    if (known != null) {
      return known;
    }
    List<Decision> required = new ArrayList<>();
    asJava(parsed.requiredDecisions()).forEach(other -> required.add(detachDecision(other)));
    Decision decision =
        new Decision(
            new ParsedDecision(
                parsed.id(),
                parsed.name(),
                parsed.logic(),
                parsed.resultName(),
                parsed.resultType(),
                asScala(required.stream().map(Decision::getParsed).toList()).toList(),
                parsed.requiredBkms()),
            Binding.readVersionTag(requireNonNull(definitions.findById(parsed.id()))),
            List.copyOf(required),
            requireNonNull(variableNamesByDecisionId.get(parsed.id())),
            knowledgeVariableNames);
    decisionsById.put(parsed.id(), decision);
    return decision;
  }

  private static long estimateStructureBytes(XmlElement element) {
    long sizeBytes = ELEMENT_BYTES;
    for (String attribute : List.of("id", "name", "label", "typeRef")) {
      sizeBytes += (long) ATTRIBUTE_CHARACTER_BYTES * element.getAttribute(attribute).length();
    }
    if (element.getType().equals("outputValues")) {
      sizeBytes += (long) ATTRIBUTE_CHARACTER_BYTES * element.getText().length();
    }
    for (XmlElement child : element.getChildren()) {
      sizeBytes += estimateStructureBytes(child);
    }
    return sizeBytes;
  }

  /** The public entry point parses the XML itself, and would load schemas that a document names. */
  @SuppressWarnings("unchecked")
  private static BiFunction<DmnParser, DmnModelInstance, Either<Iterable<Failure>, ParsedDmn>>
      findModelParser() {
    try {
      MethodHandle method =
          MethodHandles.privateLookupIn(DmnParser.class, MethodHandles.lookup())
              .findVirtual(
                  DmnParser.class,
                  "parseModel",
                  MethodType.methodType(Either.class, DmnModelInstance.class));
      return MethodHandleProxies.asInterfaceInstance(BiFunction.class, method);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("dmn-engine has no method DmnParser.parseModel", e);
    }
  }
}
