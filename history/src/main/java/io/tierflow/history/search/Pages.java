package io.tierflow.history.search;

import static io.tierflow.history.search.SearchException.requireCondition;
import static io.tierflow.history.store.Sql.formatSql;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.history.search.Filter.Condition;
import io.tierflow.history.store.Column;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.Index;
import io.tierflow.history.store.Sql;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads one page of a search. */
final class Pages {
  static final int MAX_LIMIT = 1000;
  static final int DEFAULT_LIMIT = 100;

  private final Entity entity;
  private final Ordering ordering;
  private final int limit;
  private final int offset;
  private final boolean isReversed;
  private final Sql seekCondition;

  /** Takes {@code sort} and {@code page} from the request. */
  Pages(Entity entity, RequestObject request) {
    this.entity = entity;
    this.ordering = new Ordering(entity, request.takeObjects("sort"));
    RequestObject page = request.takeObject("page");
    this.limit = page.takeCount("limit", DEFAULT_LIMIT, MAX_LIMIT);
    this.offset = page.takeCount("from", 0, Integer.MAX_VALUE);
    String after = page.takeString("after");
    String before = page.takeString("before");
    page.rejectUnreadValues();
    String cursor = after == null ? before : after;
    // The Node.js SDK's types require `from` beside a cursor, so 0 is no conflict.
    requireCondition(
        (after == null || before == null) && (cursor == null || offset == 0),
        "page can have only one of from, after and before");
    this.isReversed = before != null;
    this.seekCondition =
        cursor == null
            ? Sql.TRUE
            : ordering.createSeekCondition(
                isReversed ? "page.before" : "page.after", cursor, isReversed);
  }

  /** Returns {@code items} and {@code page} of the answer. */
  ObjectNode readPage(Planner planner, Filter filter, long totalCount, boolean isCountLowerBound)
      throws SQLException {
    List<List<@Nullable Object>> rows =
        totalCount > offset ? readRows(planner, filter, totalCount) : List.of();
    ItemChecks.verifyItems(planner.session(), entity, rows);
    rows = isReversed ? rows.reversed() : rows;
    ObjectNode answer = JsonNodeFactory.instance.objectNode();
    ArrayNode items = answer.putArray("items");
    for (List<@Nullable Object> row : rows) {
      items.add(describeItem(entity, row));
    }
    answer
        .putObject("page")
        .put("totalItems", totalCount)
        .put("hasMoreTotalItems", isCountLowerBound)
        .put("startCursor", rows.isEmpty() ? null : ordering.encodeCursor(rows.getFirst()))
        .put("endCursor", rows.isEmpty() ? null : ordering.encodeCursor(rows.getLast()));
    return answer;
  }

  /**
   * A scan in the order of an index can stop at the end of the page, but may first pass millions of
   * other rows. So it gets as many rows as sorting all matches would read, and that sort follows if
   * they do not fill the page.
   */
  private List<List<@Nullable Object>> readRows(Planner planner, Filter filter, long totalCount)
      throws SQLException {
    Database database = planner.database();
    Set<Column> orderColumns = findOrderColumns();
    String range = " LIMIT " + limit + " OFFSET " + offset;
    if (totalCount > planner.fewRowCount() && !orderColumns.isEmpty()) {
      // Several values of an index's first column would need a sort.
      Column sortColumn = ordering.getFirstField().column();
      Predicate<Condition> boundsScan =
          condition ->
              condition.readsOnly(orderColumns)
                  && (condition.isEquality()
                      || Collections.singleton(sortColumn).equals(condition.columns()));
      String order = ordering.toSql(isReversed, expression -> expression);
      Sql window =
          formatSql(
              "(SELECT * FROM %s AS item WHERE %s AND %s ORDER BY %s LIMIT %s)",
              entity.getTable(),
              filter.selectConditions(boundsScan),
              seekCondition,
              order,
              totalCount);
      Sql others = database.disableIndexes(filter.selectConditions(boundsScan.negate()));
      List<List<@Nullable Object>> rows =
          planner
              .session()
              .queryValues(
                  formatSql("%s ORDER BY %s%s", selectItems(entity, window, others), order, range));
      if (rows.size() == limit || filter.conditions().stream().allMatch(boundsScan)) {
        return rows;
      }
    }
    return planner
        .session()
        .queryValues(
            formatSql(
                "%s AND %s ORDER BY %s%s",
                selectItems(entity, planner.planLookup(filter)),
                database.disableIndexes(seekCondition),
                ordering.toSql(isReversed, database::disableIndexes),
                range));
  }

  /** Returns the columns of the indexes that have the order of the search. */
  private Set<Column> findOrderColumns() {
    Field field = ordering.getFirstField();
    Set<Column> columns = new HashSet<>();
    if (field.column() == entity.getTable().getOwnerColumn()) {
      columns.add(entity.getTable().getOwnerColumn());
    }
    for (Index index : Index.getIndexes(entity.getTable())) {
      if (index.columns().getLast() == field.column() && index.predicate().isEmpty()) {
        columns.addAll(index.columns());
      }
    }
    return columns;
  }

  static Sql selectItems(Entity entity, Sql condition) {
    return selectItems(entity, formatSql("%s", entity.getTable()), condition);
  }

  private static Sql selectItems(Entity entity, Sql source, Sql condition) {
    // ORDER BY prefers the names of results to those of columns, so none may be equal.
    String values =
        entity.getSelectedFields().stream()
            .map(field -> field.selectValue() + " AS result_" + field.name())
            .collect(joining(", "));
    return formatSql("SELECT %s FROM %s AS item WHERE %s", values, source, condition);
  }

  static ObjectNode describeItem(Entity entity, List<@Nullable Object> row) {
    ObjectNode item = JsonNodeFactory.instance.objectNode();
    for (int index = 0; index < entity.getFields().size(); index++) {
      entity.getFields().get(index).putValue(item, row.get(index));
    }
    return item;
  }
}
