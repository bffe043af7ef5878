package io.tierflow.history.search;

import static io.tierflow.history.search.SearchException.createRefusal;
import static io.tierflow.history.search.SearchException.requireCondition;
import static io.tierflow.history.store.Sql.createSql;
import static io.tierflow.history.store.Sql.formatSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.tierflow.history.store.Column;
import io.tierflow.history.store.Sql;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The total order of a search, and its cursors. Absent values are last in either direction. A
 * cursor holds the sort values of an item, so it stays valid whatever happens to that item.
 */
final class Ordering {
  private static final int MAX_FIELD_COUNT = 8;

  private record Term(Field field, boolean isDescending) {}

  private final Entity entity;
  private final List<Term> terms = new ArrayList<>();

  Ordering(Entity entity, List<RequestObject> sorts) {
    this.entity = entity;
    requireCondition(
        sorts.size() <= MAX_FIELD_COUNT, "sort has more than " + MAX_FIELD_COUNT + " fields");
    boolean isDescending = false;
    for (RequestObject sort : sorts) {
      Field field = entity.findField(requireNonNullElse(sort.takeString("field"), ""));
      if (field == null || field.type() == Field.Type.LIST || field.type() == Field.Type.MAP) {
        throw createRefusal(sort.getPath("field") + " is not a field that can be sorted");
      }
      isDescending = takeIsDescending(sort);
      addTerm(field, isDescending);
    }
    // In the direction of the last field, so that one scan of an index gives the whole order.
    for (Field field : entity.getKeyFields()) {
      if (field.column() == Column.ELEMENT_INSTANCE_KEY
          && terms.stream().anyMatch(term -> term.field.column() == Column.ACTIVATION_TIME)) {
        addTerm(Entity.IS_WAITING_TASK, isDescending);
      }
      addTerm(field, isDescending);
    }
  }

  /** Call it after taking the field of {@code sort}. */
  static boolean takeIsDescending(RequestObject sort) {
    String order = requireNonNullElse(sort.takeString("order"), "ASC");
    boolean isDescending = order.equalsIgnoreCase("DESC");
    requireCondition(
        isDescending || order.equalsIgnoreCase("ASC"),
        sort.getPath("order") + " must be ASC or DESC");
    sort.rejectUnreadValues();
    return isDescending;
  }

  private void addTerm(Field field, boolean isDescending) {
    if (field.source() != Field.Source.CONSTANT
        && terms.stream().noneMatch(term -> term.field.equals(field))) {
      terms.add(new Term(field, isDescending));
    }
  }

  Field getFirstField() {
    return terms.getFirst().field;
  }

  /** Returns the terms of ORDER BY, each passed through {@code wrapper}. */
  String toSql(boolean isReversed, UnaryOperator<Sql> wrapper) {
    return terms.stream()
        .map(term ->
            wrapper.apply(createSql(term.field.selectValue())).text()
                + (term.isDescending != isReversed ? " DESC" : " ASC")
                + (!term.field.isNullable() ? "" : isReversed ? " NULLS FIRST" : " NULLS LAST"))
        .collect(joining(", "));
  }

  /** Returns the cursor of a row that has the values of all fields of the entity. */
  String encodeCursor(List<@Nullable Object> row) {
    ArrayNode values = JsonNodeFactory.instance.arrayNode().add(describeOrder());
    for (Term term : terms) {
      switch (row.get(entity.getSelectedFields().indexOf(term.field))) {
        case null -> values.addNull();
        case Long number -> values.add(number);
        case Object text -> values.add((String) text);
      }
    }
    // The Node.js SDK accepts only the standard alphabet.
    return Base64.getEncoder().encodeToString(values.toString().getBytes(UTF_8));
  }

  private String describeOrder() {
    return terms.stream()
        .map(term -> (term.isDescending ? "-" : "+") + term.field.name())
        .collect(joining());
  }

  /**
   * Returns the condition that an item follows the cursor, or precedes it if {@code isReversed}.
   */
  Sql createSeekCondition(String path, String cursor, boolean isReversed) {
    List<@Nullable Object> values = decodeCursor(path, cursor);
    Sql condition = createSql("FALSE");
    for (int index = terms.size() - 1; index >= 0; index--) {
      Term term = terms.get(index);
      Object value = values.get(index);
      String expression = term.field.selectValue();
      String symbol = term.isDescending != isReversed ? "<" : ">";
      if (value == null) {
        condition =
            formatSql(
                isReversed ? "(%s IS NOT NULL OR %s)" : "(%s IS NULL AND %s)",
                expression,
                condition);
      } else {
        // The first comparison alone bounds the scan of an index.
        condition =
            formatSql(
                "(%s AND (%s OR %s))",
                createSql(expression + " " + symbol + "= ?", value),
                createSql(expression + " " + symbol + " ?", value),
                condition);
        if (term.field.isNullable() && !isReversed) {
          condition = formatSql("(%s OR %s IS NULL)", condition, expression);
        }
      }
    }
    return condition;
  }

  private List<@Nullable Object> decodeCursor(String path, String cursor) {
    String refusal = path + " must be a cursor from a search with the same sort";
    JsonNode nodes;
    try {
      nodes = RequestObject.parseJson(Base64.getDecoder().decode(cursor), refusal);
    } catch (IllegalArgumentException e) {
      throw createRefusal(refusal);
    }
    requireCondition(
        nodes.isArray()
            && nodes.size() == terms.size() + 1
            && nodes.get(0).asText().equals(describeOrder()),
        refusal);
    List<@Nullable Object> values = new ArrayList<>();
    for (Term term : terms) {
      JsonNode node = nodes.get(values.size() + 1);
      boolean isText = term.field.type() == Field.Type.TEXT;
      requireCondition(
          node.isNull()
              || (isText ? node.isTextual() : node.isIntegralNumber() && node.canConvertToLong()),
          refusal);
      values.add(node.isNull() ? null : isText ? node.asText() : (Object) node.asLong());
    }
    return values;
  }
}
