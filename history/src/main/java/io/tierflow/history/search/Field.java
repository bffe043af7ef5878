package io.tierflow.history.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.history.store.Column;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.StoredText;
import io.tierflow.history.store.Table;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A property of an item. It is returned, filtered and sorted under one name.
 *
 * @param expression SQL on the item's row, whose alias is {@code item}. For BOOLEAN it is a
 *     condition that is never NULL, and for a field of the definition a column of that table
 * @param column the only column that the expression reads, or null
 * @param allowedValues if not empty, all values that a filter may name
 */
record Field(
    String name,
    Type type,
    Source source,
    String expression,
    @Nullable Column column,
    boolean isNullable,
    Set<String> allowedValues) {

  /** Always three digits of a second, as Camunda's clients expect. */
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

  /** The JSON form of a value. */
  enum Type {
    /** A number in a string, because it can exceed 2^53. */
    KEY,
    NUMBER,
    TIME,
    TEXT,
    BOOLEAN,
    LIST,
    MAP
  }

  /** Where the value comes from. */
  enum Source {
    ROW,
    DEFINITION,
    CONSTANT
  }

  static Field createField(String name, Type type, Column column) {
    return new Field(
        name, type, Source.ROW, column.toString(), column, column.isNullable(), Set.of());
  }

  static Field createState(String... allowedValues) {
    return new Field(
        "state",
        Type.TEXT,
        Source.ROW,
        Column.STATE.toString(),
        Column.STATE,
        false,
        Set.of(allowedValues));
  }

  static Field createFlag(String name, String condition, @Nullable Column column) {
    return new Field(name, Type.BOOLEAN, Source.ROW, condition, column, false, Set.of());
  }

  static Field createDerived(String name, Type type, String expression) {
    return new Field(name, type, Source.ROW, expression, null, true, Set.of());
  }

  static Field createDefinitionField(String name, Type type, Column column) {
    return new Field(
        name,
        type,
        Source.DEFINITION,
        column.toString(),
        Column.DEFINITION_KEY,
        column.isNullable(),
        Set.of());
  }

  static Field createConstant(String name, @Nullable String text) {
    String expression = "CAST(" + (text == null ? "NULL" : "'" + text + "'") + " AS TEXT)";
    return new Field(name, Type.TEXT, Source.CONSTANT, expression, null, text == null, Set.of());
  }

  /** Returns SQL for the value as a number or text. */
  String selectValue() {
    if (source == Source.DEFINITION) {
      return "(SELECT %s FROM %s AS definition WHERE definition.definition_key = item.definition_key)"
          .formatted(expression, Table.DEFINITION);
    }
    return type == Type.BOOLEAN ? "CASE WHEN " + expression + " THEN 1 ELSE 0 END" : expression;
  }

  Sql testFlag(boolean expected) {
    return Sql.formatSql(expected ? "%s" : "NOT (%s)", expression);
  }

  void putValue(ObjectNode item, @Nullable Object value) {
    switch (type) {
      case KEY, TEXT -> item.put(name, value == null ? null : value.toString());
      case NUMBER -> item.put(name, (Long) value);
      case TIME -> item.put(name, formatTime(value));
      case BOOLEAN -> item.put(name, Long.valueOf(1).equals(value));
      case LIST -> StoredText.decodeList((String) value).forEach(item.putArray(name)::add);
      case MAP -> item.set(name, StoredText.decodeMap((String) value));
    }
  }

  static @Nullable String formatTime(@Nullable Object millis) {
    return millis == null ? null : TIME_FORMAT.format(Instant.ofEpochMilli((Long) millis));
  }
}
