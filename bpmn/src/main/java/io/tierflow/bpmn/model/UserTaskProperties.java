package io.tierflow.bpmn.model;

import static io.tierflow.bpmn.model.UserTask.MAX_LISTED_BYTES;
import static io.tierflow.bpmn.model.UserTask.MAX_PRIORITY;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonScanner;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.bpmn.timer.TimerDefinition;
import io.tierflow.bpmn.timer.TimerSchedule;
import io.tierflow.bpmn.xml.ModelException;
import io.tierflow.bpmn.xml.XmlElement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The assignment, schedule, priority and form of a user task.
 *
 * <p>The format of a property is checked at deployment if it reads no variable, and otherwise at
 * activation. A model that an earlier release accepted thus gets no incident that nobody can
 * resolve.
 *
 * @param staticHeaders the {@code zeebe:taskHeaders}, as JSON strings
 */
record UserTaskProperties(List<JsonVariable> staticHeaders, List<Property> properties) {
  private static final String HEADER_PREFIX = "io.camunda.zeebe:";
  private static final int DEFAULT_PRIORITY = 50;

  /** The attributes that become headers. */
  enum Source {
    ASSIGNEE("assignmentDefinition", "assignee", "assignee"),
    CANDIDATE_GROUPS("assignmentDefinition", "candidateGroups", "candidateGroups"),
    CANDIDATE_USERS("assignmentDefinition", "candidateUsers", "candidateUsers"),
    DUE_DATE("taskSchedule", "dueDate", "dueDate"),
    FOLLOW_UP_DATE("taskSchedule", "followUpDate", "followUpDate"),
    PRIORITY("priorityDefinition", "priority", "priority"),
    FORM_KEY("formDefinition", "formKey", "formKey"),
    FORM_ID("formDefinition", "formId", "formId"),
    EXTERNAL_FORM("formDefinition", "externalReference", "externalFormReference");

    final String extension;
    final String attribute;
    final String headerName;

    Source(String extension, String attribute, String headerName) {
      this.extension = extension;
      this.attribute = attribute;
      this.headerName = HEADER_PREFIX + headerName;
    }
  }

  /** A property's text is that of its header: names are a JSON array. */
  record Property(Source source, Expression expression, boolean isListed) {
    boolean readsVariables() {
      return !expression.getVariableNames().isEmpty();
    }

    /** Returns the empty string if the property is unset. */
    String evaluateText(VariableLookup lookup, long nowMillis) throws EvaluationException {
      return readsVariables()
          ? evaluateCheckedText(lookup, nowMillis)
          : evaluateUncheckedText(lookup, nowMillis);
    }

    String evaluateCheckedText(VariableLookup lookup, long nowMillis) throws EvaluationException {
      String text = evaluateUncheckedText(lookup, nowMillis);
      String expectation = text.isEmpty() ? null : findUnmetExpectation(text);
      if (expectation != null) {
        throw expression.createFailure("for " + source.attribute + " must be " + expectation);
      }
      return text;
    }

    private String evaluateUncheckedText(VariableLookup lookup, long nowMillis)
        throws EvaluationException {
      byte[] json = expression.evaluateJson(lookup, nowMillis);
      if (Arrays.equals(json, JsonDocuments.encodeNull())
          || Arrays.equals(json, JsonDocuments.encodeString(""))) {
        return "";
      }
      return switch (source) {
        case CANDIDATE_GROUPS, CANDIDATE_USERS ->
            new String(JsonDocuments.joinArray(evaluateNames(lookup, nowMillis)), UTF_8);
        case PRIORITY -> Integer.toString(expression.evaluateInteger(lookup, nowMillis));
        default -> expression.evaluateString(lookup, nowMillis);
      };
    }

    /** A constant lists its names with commas. */
    private List<byte[]> evaluateNames(VariableLookup lookup, long nowMillis)
        throws EvaluationException {
      String constant = expression.getConstantString();
      return constant == null
          ? expression.evaluateList(lookup, nowMillis)
          : Arrays.stream(constant.split(","))
              .map(String::strip)
              .filter(name -> !name.isEmpty())
              .map(JsonDocuments::encodeString)
              .toList();
    }

    private @Nullable String findUnmetExpectation(String text) {
      if (isListed && UnicodeText.exceedsUtf8Length(text, MAX_LISTED_BYTES)) {
        return "at most " + MAX_LISTED_BYTES + " bytes long";
      }
      return switch (source) {
        case CANDIDATE_GROUPS, CANDIDATE_USERS ->
            splitNames(text).stream().allMatch(UserTaskProperties::isString)
                ? null
                : "a list of strings";
        case DUE_DATE, FOLLOW_UP_DATE ->
            TimerSchedule.tryParseDate(text) == null
                ? TimerDefinition.Kind.DATE.getExpectedFormat()
                : null;
        case PRIORITY -> {
          int priority = Integer.parseInt(text);
          yield priority >= 0 && priority <= MAX_PRIORITY ? null : "from 0 to " + MAX_PRIORITY;
        }
        default -> null;
      };
    }
  }

  static UserTaskProperties compileProperties(
      XmlElement task, List<JsonVariable> staticHeaders, ExpressionCompiler expressions)
      throws ModelException {
    boolean isListed = task.findExtension("userTask") != null;
    int staticBytes =
        JsonDocuments.joinObject(staticHeaders).length
            + task.getAttribute("name").getBytes(UTF_8).length;
    if (isListed && staticBytes > MAX_LISTED_BYTES && !expressions.isDeployed()) {
      throw task.createProblem(
          "its name and headers have %d bytes; the limit is %d"
              .formatted(staticBytes, MAX_LISTED_BYTES));
    }
    List<Property> properties = new ArrayList<>();
    for (Source source : Source.values()) {
      XmlElement extension = task.findExtension(source.extension);
      String text = extension == null ? null : extension.findAttribute(source.attribute);
      if (text != null) {
        Property property = new Property(source, expressions.compileText(task, text), isListed);
        if (!property.readsVariables()) {
          expressions.checkWithoutVariables(task, property::evaluateCheckedText);
        }
        properties.add(property);
      }
    }
    return new UserTaskProperties(List.copyOf(staticHeaders), List.copyOf(properties));
  }

  String evaluateHeadersJson(VariableLookup lookup, long nowMillis, long formKey)
      throws EvaluationException {
    List<JsonVariable> headers = new ArrayList<>(staticHeaders);
    Map<Source, String> texts = evaluateTexts(lookup, nowMillis);
    if (formKey != 0) {
      texts.put(Source.FORM_KEY, Long.toString(formKey));
    }
    texts.forEach((source, text) -> {
      if (!text.isEmpty()) {
        headers.removeIf(header -> header.name().equals(source.headerName));
        headers.add(new JsonVariable(source.headerName, JsonDocuments.encodeString(text)));
      }
    });
    return new String(JsonDocuments.joinObject(headers), UTF_8);
  }

  String evaluateFormId(VariableLookup lookup, long nowMillis) throws EvaluationException {
    for (Property property : properties) {
      if (property.source() == Source.FORM_ID) {
        return property.evaluateText(lookup, nowMillis);
      }
    }
    return "";
  }

  UserTaskAttributes evaluateAttributes(VariableLookup lookup, long nowMillis)
      throws EvaluationException {
    return parseAttributes(evaluateTexts(lookup, nowMillis));
  }

  UserTaskAttributes evaluateValidAttributes(VariableLookup lookup, long nowMillis) {
    Map<Source, String> texts = new EnumMap<>(Source.class);
    for (Property property : properties) {
      try {
        texts.put(property.source(), property.evaluateText(lookup, nowMillis));
      } catch (EvaluationException e) {
        texts.put(property.source(), "");
      }
    }
    return parseAttributes(texts);
  }

  private Map<Source, String> evaluateTexts(VariableLookup lookup, long nowMillis)
      throws EvaluationException {
    Map<Source, String> texts = new EnumMap<>(Source.class);
    for (Property property : properties) {
      texts.put(property.source(), property.evaluateText(lookup, nowMillis));
    }
    return texts;
  }

  private static UserTaskAttributes parseAttributes(Map<Source, String> texts) {
    String priority = texts.getOrDefault(Source.PRIORITY, "");
    return new UserTaskAttributes(
        texts.getOrDefault(Source.ASSIGNEE, ""),
        parseNames(texts.getOrDefault(Source.CANDIDATE_GROUPS, "")),
        parseNames(texts.getOrDefault(Source.CANDIDATE_USERS, "")),
        TimerSchedule.tryParseDate(texts.getOrDefault(Source.DUE_DATE, "")),
        TimerSchedule.tryParseDate(texts.getOrDefault(Source.FOLLOW_UP_DATE, "")),
        priority.isEmpty() ? DEFAULT_PRIORITY : Integer.parseInt(priority),
        texts.getOrDefault(Source.EXTERNAL_FORM, ""));
  }

  private static List<String> parseNames(String text) {
    return splitNames(text).stream()
        .filter(UserTaskProperties::isString)
        .map(name -> JsonScanner.decodeString(name, 0, name.length))
        .toList();
  }

  private static List<byte[]> splitNames(String text) {
    List<byte[]> names = new ArrayList<>();
    if (!text.isEmpty()) {
      for (JsonScanner scanner = new JsonScanner(text.getBytes(UTF_8), 0); scanner.advance(); ) {
        names.add(scanner.copyValue());
      }
    }
    return names;
  }

  private static boolean isString(byte[] json) {
    return json[0] == '"';
  }
}
