package io.tierflow.history.store;

import static io.tierflow.history.store.Column.BATCH_KEY;
import static io.tierflow.history.store.Column.BUSINESS_ID;
import static io.tierflow.history.store.Column.CORRELATION_KEY;
import static io.tierflow.history.store.Column.DEFINITION_KEY;
import static io.tierflow.history.store.Column.ELEMENT_HASH;
import static io.tierflow.history.store.Column.ELEMENT_INSTANCE_KEY;
import static io.tierflow.history.store.Column.END_TIME;
import static io.tierflow.history.store.Column.INCIDENT_COUNT;
import static io.tierflow.history.store.Column.INCIDENT_KEY;
import static io.tierflow.history.store.Column.JOB_KEY;
import static io.tierflow.history.store.Column.JSON_VALUE;
import static io.tierflow.history.store.Column.PARENT_INSTANCE_KEY;
import static io.tierflow.history.store.Column.SCOPE_KEY;
import static io.tierflow.history.store.Column.START_TIME;
import static io.tierflow.history.store.Column.STATE;
import static io.tierflow.history.store.Column.TAGS;
import static io.tierflow.history.store.Column.TOKEN_SET_HASH;
import static io.tierflow.history.store.Column.UPDATE_TIME;
import static io.tierflow.history.store.Column.USER_TASK_KEY;
import static io.tierflow.history.store.Column.VARIABLE_KEY;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A secondary index. Each costs a page write per changed row unless it begins with a time, so few
 * filters have one. Only text of a bounded length is indexed, because PostgreSQL limits an entry.
 *
 * @param predicate the condition of a partial index, or ""
 */
public record Index(Table table, List<Column> columns, String predicate) {
  private static final Map<Table, List<Index>> INDEXES_BY_TABLE =
      Stream.of(
              createIndex(Table.TOKEN_SET, ELEMENT_HASH),
              createIndex(Table.INSTANCE, TOKEN_SET_HASH),
              createIndex(Table.INSTANCE, START_TIME),
              createIndex(Table.INSTANCE, STATE, START_TIME),
              createIndex(Table.INSTANCE, DEFINITION_KEY, START_TIME),
              createIndex(Table.INSTANCE, END_TIME),
              createIndex(Table.INSTANCE, CORRELATION_KEY),
              createIndex(Table.INSTANCE, BUSINESS_ID),
              createIndex(Table.INSTANCE, PARENT_INSTANCE_KEY),
              createIndex(Table.INSTANCE, TAGS),
              new Index(Table.INSTANCE, List.of(INCIDENT_COUNT), "incident_count > 0"),
              createIndex(Table.ELEMENT, ELEMENT_INSTANCE_KEY),
              createIndex(Table.ELEMENT, END_TIME),
              new Index(Table.ELEMENT, List.of(STATE, DEFINITION_KEY), "state = 'ACTIVE'"),
              createIndex(Table.JOB, JOB_KEY),
              createIndex(Table.JOB, END_TIME),
              createIndex(Table.JOB, STATE, UPDATE_TIME),
              createIndex(Table.INCIDENT, INCIDENT_KEY),
              createIndex(Table.INCIDENT, END_TIME),
              createIndex(Table.INCIDENT, ELEMENT_INSTANCE_KEY),
              createIndex(Table.INCIDENT, STATE, START_TIME),
              createIndex(Table.USER_TASK, USER_TASK_KEY),
              createIndex(Table.USER_TASK, END_TIME),
              createIndex(Table.USER_TASK, STATE, START_TIME),
              createIndex(Table.VARIABLE, VARIABLE_KEY),
              createIndex(Table.VARIABLE, SCOPE_KEY),
              createIndex(Table.VARIABLE, JSON_VALUE),
              createIndex(Table.OPERATION, END_TIME),
              createIndex(Table.OPERATION, BATCH_KEY))
          .collect(groupingBy(Index::table));

  /** The number of characters that an index holds of a column that {@link #isPrefixIndexed}. */
  static final int PREFIX_LENGTH = 64;

  private static Index createIndex(Table table, Column... columns) {
    return new Index(
        table, List.of(columns), columns[0].isNullable() ? columns[0] + " IS NOT NULL" : "");
  }

  public static List<Index> getIndexes(Table table) {
    return INDEXES_BY_TABLE.getOrDefault(table, List.of());
  }

  static List<Index> getAllIndexes() {
    return Stream.of(Table.values()).flatMap(table -> getIndexes(table).stream()).toList();
  }

  String getName() {
    return table + "_by_" + columns.getFirst();
  }

  /**
   * The writer's own deletions need the other indexes, and an ended user task is returned by its
   * key at any lag.
   */
  boolean isOnlyForSearches() {
    return !List.of(END_TIME, SCOPE_KEY, USER_TASK_KEY).contains(columns.getFirst());
  }

  public static boolean isPrefixIndexed(Column column) {
    return column == JSON_VALUE || column == TAGS;
  }

  /** A condition must repeat this expression in order to use the index of a prefix. */
  public static String selectPrefix(String expression) {
    return "substr(" + expression + ", 1, " + PREFIX_LENGTH + ")";
  }
}
