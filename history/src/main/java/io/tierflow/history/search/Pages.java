package io.tierflow.history.search;

import static io.tierflow.history.search.SearchException.requireCondition;
import static io.tierflow.history.store.Sql.formatSql;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.history.store.Column;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.Index;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads one page of a search. */
final class Pages {
  static final int MAX_LIMIT = 1000;
  private static final int DEFAULT_LIMIT = 100;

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

  /**
   * Returns {@code items} and {@code page} of the answer.
   *
   * @param hasManyMatches whether sorting all matches would cost more than a scan in their order
   */
  ObjectNode readPage(
      Database database, Session session, Filter filter, long totalCount, boolean hasManyMatches)
      throws SQLException {
    List<List<@Nullable Object>> rows = List.of();
    if (totalCount > offset) {
      Sql condition = hasManyMatches ? restrictToOrderIndexes(database, filter) : filter.toSql();
      rows =
          session.queryValues(
              formatSql(
                  "%s AND %s ORDER BY %s LIMIT %s OFFSET %s",
                  selectItems(entity, condition),
                  seekCondition,
                  ordering.toSql(isReversed),
                  limit,
                  offset));
    }
    rows = isReversed ? rows.reversed() : rows;
    ObjectNode answer = JsonNodeFactory.instance.objectNode();
    ArrayNode items = answer.putArray("items");
    for (List<@Nullable Object> row : rows) {
      items.add(describeItem(entity, row));
    }
    answer
        .putObject("page")
        .put("totalItems", totalCount)
        .put("hasMoreTotalItems", false)
        .put("startCursor", rows.isEmpty() ? null : ordering.encodeCursor(rows.getFirst()))
        .put("endCursor", rows.isEmpty() ? null : ordering.encodeCursor(rows.getLast()));
    return answer;
  }

  /** Leaves the planner only indexes that have the order, if there are any. */
  private Sql restrictToOrderIndexes(Database database, Filter filter) {
    Field field = ordering.getFirstField();
    Set<Column> columns = new HashSet<>();
    if (field.column() == entity.getTable().getOwnerColumn()) {
      columns.add(entity.getTable().getOwnerColumn());
    }
    for (Index index : Index.getIndexes(entity.getTable())) {
      if (index.columns().getLast() == field.column() && !field.isNullable()) {
        columns.addAll(index.columns());
      }
    }
    if (columns.isEmpty()) {
      return filter.toSql();
    }
    Sql others = filter.selectConditions(condition -> !condition.readsOnly(columns));
    return Sql.joinWithAnd(
        List.of(
            filter.selectConditions(condition -> condition.readsOnly(columns)),
            new Sql(database.disableIndexes(others.text()), others.parameters())));
  }

  static Sql selectItems(Entity entity, Sql condition) {
    String values = entity.getFields().stream().map(Field::selectValue).collect(joining(", "));
    return formatSql("SELECT %s FROM %s AS item WHERE %s", values, entity.getTable(), condition);
  }

  static ObjectNode describeItem(Entity entity, List<@Nullable Object> row) {
    ObjectNode item = JsonNodeFactory.instance.objectNode();
    for (int index = 0; index < row.size(); index++) {
      entity.getFields().get(index).putValue(item, row.get(index));
    }
    return item;
  }
}
