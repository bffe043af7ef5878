package io.tierflow.history.search;

import static io.tierflow.history.search.SearchException.createRefusal;
import static io.tierflow.history.search.SearchException.requireCondition;
import static io.tierflow.history.store.Sql.createSql;
import static io.tierflow.history.store.Sql.formatSql;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.tierflow.history.store.Column;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.Index;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.StoredText;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.CanonicalJson;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Translates the condition on one field: a value, or an object of operators that must all hold.
 * $neq and $notIn are the complements of $eq and $in, so an absent value satisfies them.
 */
final class Comparisons {
  /** Longer values of variables are truncated, so a longer operand could not be compared. */
  static final int MAX_OPERAND_BYTES = 8192;

  static final int MAX_OPERATOR_COUNT = 200;
  static final int MAX_OPERAND_COUNT = 10_000;

  private static final Map<String, String> ORDER_OPERATORS =
      Map.of("$gt", ">", "$gte", ">=", "$lt", "<", "$lte", "<=");

  /** Also accepts an offset without a colon. */
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[XXX][XX]")
          .toFormatter();

  private final Database database;
  private int operatorCount;
  private int operandCount;

  Comparisons(Database database) {
    this.database = database;
  }

  /** Returns the operators of a condition, in which a plain value is $eq. */
  static RequestObject parseOperators(String path, JsonNode condition) {
    if (!condition.isObject()) {
      return new RequestObject(path, JsonNodeFactory.instance.objectNode().set("$eq", condition));
    }
    var operators = JsonNodeFactory.instance.objectNode();
    // The Java client adds these empty lists to every condition, so they cannot be one themselves.
    condition.forEachEntry((name, operand) -> {
      boolean isList = name.equals("$in") || name.equals("$notIn");
      if (!operand.isNull() && !(isList && operand.isArray() && operand.isEmpty())) {
        operators.set(name, operand);
      }
    });
    requireCondition(!operators.isEmpty(), path + " needs an operator other than an empty list");
    return new RequestObject(path, operators);
  }

  /** Returns whether an absent value satisfies all operators of {@code condition}. */
  static boolean acceptsAbsence(String path, JsonNode condition) {
    RequestObject operators = parseOperators(path, condition);
    return !Boolean.TRUE.equals(operators.takeBoolean("$exists"))
        && Set.of("$neq", "$notIn").containsAll(operators.getUnreadNames());
  }

  Sql compareField(Field field, String path, JsonNode condition) {
    if (field.type() == Field.Type.BOOLEAN) {
      requireCondition(condition.isBoolean(), path + " must be a boolean");
      countOperator();
      return field.testFlag(condition.asBoolean());
    }
    requireCondition(field.type() != Field.Type.MAP, "The field " + path + " is not supported");
    RequestObject operators = parseOperators(path, condition);
    List<Sql> conditions = new ArrayList<>();
    for (String operator : operators.getUnreadNames()) {
      countOperator();
      conditions.add(translateOperator(field, operators, operator));
    }
    Sql all = Sql.joinWithAnd(conditions);
    return field.source() == Field.Source.DEFINITION
        ? formatSql(
            "definition_key IN (SELECT definition_key FROM %s WHERE %s)", Table.DEFINITION, all)
        : all;
  }

  /** Databases limit the depth of an expression and the number of its parameters. */
  void countOperator() {
    requireCondition(
        ++operatorCount <= MAX_OPERATOR_COUNT,
        "The filter has more than " + MAX_OPERATOR_COUNT + " conditions");
  }

  private Sql translateOperator(Field field, RequestObject operators, String operator) {
    String path = operators.getPath(operator);
    if (operator.equals("$exists")) {
      boolean exists = Boolean.TRUE.equals(operators.takeBoolean(operator));
      return formatSql(exists ? "%s IS NOT NULL" : "%s IS NULL", field.expression());
    }
    boolean isList = field.type() == Field.Type.LIST;
    String value = isList ? "value" : field.expression();
    Sql test =
        switch (operator) {
          case "$eq", "$neq" ->
              testMembership(field, value, path, List.of(operators.takeRequiredValue(operator)));
          case "$in", "$notIn" -> testMembership(field, value, path, operators.takeArray(operator));
          case "$like" -> testPattern(field, value, path, operators.takeRequiredValue(operator));
          default -> testOrder(field, operator, path, operators.takeRequiredValue(operator));
        };
    if (isList) {
      // The first condition lets the database use a partial index.
      test =
          formatSql(
              "(%s IS NOT NULL AND EXISTS (SELECT 1 FROM %s AS member WHERE %s))",
              field.expression(), database.selectListItems("item." + field.expression()), test);
    }
    boolean isNegated = operator.equals("$neq") || operator.equals("$notIn");
    return isNegated ? formatSql("(%s) IS NOT TRUE", test) : test;
  }

  private Sql testMembership(Field field, String value, String path, List<JsonNode> operands) {
    List<Object> parameters =
        operands.stream().map(operand -> parseOperand(field, path, operand)).toList();
    if (parameters.size() > 1) {
      return formatSql("%s IN %s", value, Sql.createList(parameters));
    }
    Object parameter = parameters.getFirst();
    if (field.column() != Column.JSON_VALUE) {
      return createSql(value + " = ?", parameter);
    }
    String prefixTest = Index.selectPrefix(value) + " = " + Index.selectPrefix("?");
    return createSql("(" + value + " = ? AND " + prefixTest + ")", parameter, parameter);
  }

  private Sql testOrder(Field field, String operator, String path, JsonNode operand) {
    String symbol = ORDER_OPERATORS.get(operator);
    if (symbol == null || (field.type() != Field.Type.NUMBER && field.type() != Field.Type.TIME)) {
      throw createRefusal("The operator " + path + " is not supported");
    }
    return createSql(field.expression() + " " + symbol + " ?", parseOperand(field, path, operand));
  }

  private Sql testPattern(Field field, String value, String path, JsonNode operand) {
    requireCondition(
        field.type() == Field.Type.TEXT || field.type() == Field.Type.LIST,
        "The operator " + path + " is not supported");
    String pattern = parseText(path, operand);
    requireCondition(
        pattern.chars().noneMatch(StoredText::isReserved),
        path + " cannot contain U+0000 to U+0002");
    StringBuilder sqlPattern = new StringBuilder();
    for (int index = 0; index < pattern.length(); index++) {
      char character = pattern.charAt(index);
      if (character == '*' || character == '?') {
        sqlPattern.append(character == '*' ? '%' : '_');
        continue;
      }
      if (character == '\\' && index + 1 < pattern.length()) {
        character = pattern.charAt(++index);
      }
      sqlPattern.append("%_!".indexOf(character) >= 0 ? "!" : "").append(character);
    }
    String subject = pattern.contains("?") ? StoredText.collapseEscapes(value) : value;
    return createSql(subject + " LIKE ? ESCAPE '!'", sqlPattern.toString());
  }

  private Object parseOperand(Field field, String path, JsonNode operand) {
    requireCondition(
        ++operandCount <= MAX_OPERAND_COUNT,
        "The filter has more than " + MAX_OPERAND_COUNT + " values");
    if (field.type() == Field.Type.KEY || field.type() == Field.Type.NUMBER) {
      return parseNumber(path, operand);
    }
    String text = parseText(path, operand);
    if (field.column() == Column.JSON_VALUE) {
      return CanonicalJson.respellText(text);
    }
    if (!field.allowedValues().isEmpty() && !field.allowedValues().contains(text)) {
      throw createRefusal(path + " must be one of " + new TreeSet<>(field.allowedValues()));
    }
    return field.type() == Field.Type.TIME ? (Object) parseTime(path, text) : text;
  }

  private static long parseNumber(String path, JsonNode operand) {
    try {
      return Long.parseLong(operand.asText());
    } catch (NumberFormatException e) {
      throw createRefusal(path + " must be a 64-bit integer");
    }
  }

  static String parseText(String path, JsonNode operand) {
    requireCondition(operand.isTextual(), path + " must be a string");
    String text = operand.asText();
    requireCondition(
        UTF_8.newEncoder().canEncode(text), path + " contains an unpaired UTF-16 surrogate");
    requireCondition(
        text.getBytes(UTF_8).length <= MAX_OPERAND_BYTES,
        path + " is longer than " + MAX_OPERAND_BYTES + " bytes");
    return text;
  }

  /** Drops what is finer than a millisecond, as the recorded times do. */
  private static long parseTime(String path, String text) {
    try {
      return OffsetDateTime.parse(text, TIME_FORMAT).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw createRefusal(path + " must be a time with an offset, such as 2030-01-31T08:00:00Z");
    }
  }
}
