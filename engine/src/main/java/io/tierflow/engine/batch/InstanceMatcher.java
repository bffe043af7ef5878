package io.tierflow.engine.batch;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.json.JsonScanner;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.event.EventDescriptions;
import io.tierflow.engine.event.EventRecorder;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.repair.ElementSearch;
import io.tierflow.engine.schema.IncidentRecord;
import io.tierflow.engine.schema.InstanceAttributesOrBuilder;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.HeldRecords;
import io.tierflow.protocol.CanonicalJson;
import io.tierflow.protocol.UnknownFormatException;
import io.tierflow.protocol.Wildcards;
import io.tierflow.protocol.event.Variable;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.FilterCondition.Field;
import io.tierflow.protocol.schema.FilterCondition.Operator;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.InstanceFilter;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an {@link InstanceFilter} on the present state of a process instance. It must select
 * what the index selects with the same filter, among running instances and their active elements.
 * All partitions of a node share it, so it never changes after its construction.
 */
final class InstanceMatcher {
  private static final int COMPARISONS_PER_UNIT = 16;

  /** {@code valueTest} gets only present values. */
  private record Condition(FilterCondition source, Predicate<String> valueTest) {
    boolean requiresIncident() {
      return isError(source.getField())
          || (source.getField() == Field.ELEMENT_HAS_INCIDENT && !valueTest.test("false"));
    }

    /** Throws LimitExceededException if the patterns could take longer than a step may. */
    boolean holdsFor(Element element, List<String> values) {
      if (source.getOperator() == Operator.LIKE) {
        long patternLength = source.getValues(0).length();
        values.forEach(value ->
            element
                .getVariables()
                .chargeCost(patternLength * value.length() / COMPARISONS_PER_UNIT));
      }
      return switch (source.getOperator()) {
        case IS_ABSENT -> values.isEmpty();
        case NOT_IN -> values.stream().allMatch(valueTest);
        default -> values.stream().anyMatch(valueTest);
      };
    }
  }

  /** One evaluation of the filter. A search applies a pattern only to a long value's beginning. */
  private static final class Evaluation {
    final boolean truncatesValues;
    boolean hasPatternOnLongValue;

    Evaluation(boolean truncatesValues) {
      this.truncatesValues = truncatesValues;
    }

    String decodeValue(byte[] json, boolean hasPattern) {
      Variable.Builder recorded = hasPattern ? EventDescriptions.describeValue(json) : null;
      hasPatternOnLongValue |= recorded != null && recorded.getIsTruncated();
      String text =
          recorded != null && (truncatesValues || !recorded.getIsTruncated())
              ? recorded.getValue()
              : JsonScanner.decodeCompactly(json, 0, json.length);
      return text.contains("\\") ? CanonicalJson.respellText(text) : text;
    }
  }

  /** These need no element but the process. */
  private final List<Condition> attributeConditions = new ArrayList<>();

  private final List<Condition> hasIncidentConditions = new ArrayList<>();

  /** One variable must satisfy all conditions of its name. */
  private final Map<String, List<Condition>> conditionsByVariableName = new LinkedHashMap<>();

  /** One element must satisfy all of these, with its incident. */
  private final List<Condition> elementConditions = new ArrayList<>();

  private final List<InstanceMatcher> alternatives;
  private final boolean requiresIncident;

  InstanceMatcher(InstanceFilter filter) {
    filter.getConditionsList().forEach(this::addCondition);
    filter.getVariablesList().forEach(this::addCondition);
    requiresIncident = elementConditions.stream().anyMatch(Condition::requiresIncident);
    alternatives = filter.getAlternativesList().stream().map(InstanceMatcher::new).toList();
  }

  private void addCondition(FilterCondition source) {
    Field field = source.getField();
    if (isError(field) && source.getOperator() == Operator.IS_ABSENT) {
      // Nearly every instance has some element without an incident, so this concerns the instance.
      addCondition(
          FilterCondition.newBuilder().setField(Field.HAS_INCIDENT).addValues("false").build());
      return;
    }
    Condition condition = new Condition(source, createValueTest(source));
    List<Condition> group =
        switch (field) {
          case HAS_INCIDENT -> hasIncidentConditions;
          case VARIABLE ->
              conditionsByVariableName.computeIfAbsent(
                  source.getVariableName(), _ -> new ArrayList<>());
          default ->
              source.getFieldValue() < Field.ELEMENT_ID_VALUE
                  ? attributeConditions
                  : elementConditions;
        };
    group.add(condition);
  }

  /**
   * Throws if the instance has too many elements to decide, or if a search would decide otherwise.
   *
   * @param incidentOwner if set, the only element that can satisfy the conditions on an element
   */
  boolean matchesInstance(Element process, @Nullable Element incidentOwner) throws Rejection {
    Evaluation whole = new Evaluation(false);
    boolean isMatch = evaluateFilter(process, incidentOwner, whole);
    if (whole.hasPatternOnLongValue
        && evaluateFilter(process, incidentOwner, new Evaluation(true)) != isMatch) {
      throw new Rejection(
          Response.Status.FAILED_PRECONDITION,
          "$like has another result for a variable than for its first 8 KiB, which a search tests. Select the instance by its key");
    }
    return isMatch;
  }

  private boolean evaluateFilter(
      Element process, @Nullable Element incidentOwner, Evaluation evaluation) throws Rejection {
    if (!mayMatchInstance(process)
        || (incidentOwner != null && !satisfiesAll(elementConditions, incidentOwner))) {
      return false;
    }
    boolean searchesElement = incidentOwner == null && !elementConditions.isEmpty();
    if (searchesElement
        || !hasIncidentConditions.isEmpty()
        || !conditionsByVariableName.isEmpty()) {
      ElementSearch search = new ElementSearch(process);
      List<Element> elements = search.listLiveElements();
      if (requiresIncident || !conditionsByVariableName.isEmpty()) {
        search.prefetchRecords(elements, _ -> !conditionsByVariableName.isEmpty());
      }
      if ((searchesElement && elements.stream().noneMatch(this::matchesElement))
          || !matchesState(process, elements, evaluation)) {
        return false;
      }
    }
    for (InstanceMatcher alternative : alternatives) {
      if (alternative.evaluateFilter(process, incidentOwner, evaluation)) {
        return true;
      }
    }
    return alternatives.isEmpty();
  }

  /**
   * A listener has its owner's id, and represents the owner while it has an incident. The process
   * is no element, but can have an incident.
   */
  private boolean matchesElement(Element element) {
    boolean isCandidate =
        element.hasIncident()
            ? requiresIncident || !element.getPublicElement().isProcess()
            : !requiresIncident
                && !element.isProcess()
                && !isListener(element)
                && !hasListenerIncident(element);
    return isCandidate && satisfiesAll(elementConditions, element);
  }

  private static boolean isError(Field field) {
    return field == Field.ERROR_TYPE || field == Field.ERROR_MESSAGE;
  }

  private static boolean isListener(Element element) {
    return element.getNode() instanceof Listener;
  }

  private static boolean hasListenerIncident(Element owner) {
    Element child = owner.findLastLiveChild();
    return child != null && isListener(child) && child.hasIncident();
  }

  private boolean matchesState(Element process, List<Element> elements, Evaluation evaluation) {
    List<String> hasIncident = listValue(elements.stream().anyMatch(Element::hasIncident));
    return holdAll(hasIncidentConditions, process, hasIncident)
        && conditionsByVariableName.entrySet().stream()
            .allMatch(entry ->
                matchesVariable(
                    entry.getValue(),
                    process,
                    listVariableValues(entry.getKey(), entry.getValue(), elements, evaluation)));
  }

  /** NOT_IN needs a variable. The gateway refuses it wherever a search would not need one. */
  private static boolean matchesVariable(
      List<Condition> conditions, Element process, List<String> values) {
    return values.isEmpty()
        ? conditions.stream()
            .allMatch(condition -> condition.source().getOperator() == Operator.IS_ABSENT)
        : values.stream().anyMatch(value -> holdAll(conditions, process, List.of(value)));
  }

  private static boolean holdAll(List<Condition> conditions, Element process, List<String> values) {
    return conditions.stream().allMatch(condition -> condition.holdsFor(process, values));
  }

  /** Evaluates only the conditions that no step of the instance affects. */
  boolean mayMatchInstance(Element process) {
    return satisfiesAll(attributeConditions, process)
        && (alternatives.isEmpty()
            || alternatives.stream()
                .anyMatch(alternative -> alternative.mayMatchInstance(process)));
  }

  private static boolean satisfiesAll(List<Condition> conditions, Element element) {
    return conditions.stream()
        .allMatch(condition ->
            condition.holdsFor(element, listValues(condition.source().getField(), element)));
  }

  private static Predicate<String> createValueTest(FilterCondition condition) {
    Set<String> values =
        condition.getValuesList().stream()
            .map(value ->
                condition.getField() == Field.VARIABLE ? CanonicalJson.respellText(value) : value)
            .collect(Collectors.toSet());
    return switch (condition.getOperator()) {
      case IN -> values::contains;
      case NOT_IN -> value -> !values.contains(value);
      case IS_PRESENT, IS_ABSENT -> _ -> true;
      case LIKE -> new Wildcards(condition.getValues(0));
      case AT_LEAST -> value -> Long.parseLong(value) >= Long.parseLong(condition.getValues(0));
      case AT_MOST -> value -> Long.parseLong(value) <= Long.parseLong(condition.getValues(0));
      case UNRECOGNIZED -> throw new UnknownFormatException("an operator of a filter");
    };
  }

  private static List<String> listVariableValues(
      String name, List<Condition> conditions, List<Element> elements, Evaluation evaluation) {
    boolean hasPattern =
        conditions.stream()
            .anyMatch(condition -> condition.source().getOperator() == Operator.LIKE);
    return elements.stream()
        .filter(scope -> EventRecorder.isRecordedVariable(scope, name))
        .map(scope -> scope.getVariables().findLocal(name))
        .filter(Objects::nonNull)
        .map(json -> evaluation.decodeValue(json, hasPattern))
        .toList();
  }

  /** {@code element} is the process, unless {@code field} is one of an element. */
  private static List<String> listValues(Field field, Element element) {
    Definition definition = element.getDefinition();
    InstanceAttributesOrBuilder attributes = element.getInstance().getAttributes();
    return switch (field) {
      case INSTANCE_KEY -> listValue(element.getKey());
      case DEFINITION_KEY -> listValue(definition.getKey());
      case VERSION -> listValue(definition.metadata().getVersion());
      case PARENT_INSTANCE_KEY ->
          element.isRoot() ? List.of() : listValue(element.getParent().getProcess().getKey());
      case PARENT_ELEMENT_INSTANCE_KEY ->
          element.isRoot() ? List.of() : listValue(element.getParent().getKey());
      case START_TIME_MILLIS -> listValue(element.getDetails().getStartTimeMillis());
      case PROCESS_ID -> listValue(definition.getProcessId());
      case PROCESS_NAME -> listValue(definition.process().getName());
      case VERSION_TAG -> listValue(definition.process().getVersionTag());
      case BUSINESS_ID -> listValue(attributes.getBusinessId());
      case CORRELATION_KEY ->
          listValue(element.isRoot() ? element.getInstance().findMainKey() : "");
      case TAG -> attributes.getTagsList();
      case STATE -> listValue("ACTIVE");
      case ELEMENT_ID -> listValue(element.getNode().getId());
      case ELEMENT_HAS_INCIDENT -> listValue(element.hasIncident());
      case ERROR_TYPE -> listValue(readIncident(element).getErrorType());
      case ERROR_MESSAGE -> listValue(readIncident(element).getErrorMessage());
      case HAS_INCIDENT, VARIABLE, UNRECOGNIZED ->
          throw new UnknownFormatException("a field of a filter");
    };
  }

  /** Returns an empty view if the element has no incident. */
  private static IncidentView readIncident(Element element) {
    ByteString record =
        element.hasIncident()
            ? HeldRecords.readRecord(
                element.getInstance(),
                RecordKind.INCIDENT.createKey(element.getDetails().getIncidentKey()))
            : ByteString.EMPTY;
    return Records.parseRecord(IncidentRecord.parser(), record).getView();
  }

  /** An empty text is absent. */
  private static List<String> listValue(Object value) {
    String text = value.toString();
    return text.isEmpty() ? List.of() : List.of(text);
  }
}
