package io.tierflow.history.search;

import static io.tierflow.history.store.Sql.createSql;
import static io.tierflow.history.store.Sql.formatSql;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.history.search.Filter.Condition;
import io.tierflow.history.store.Column;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Exact counts. A table of totals has the same column names as the instances that it counts, so a
 * filter that reads only those columns runs on it unchanged, and reads no instance.
 */
final class Totals {
  private static final Set<Column> INSTANCE_GROUP =
      Set.of(Column.DEFINITION_KEY, Column.STATE, Column.INCIDENT_COUNT);
  private static final Set<Column> ELEMENT_GROUP = Set.of(Column.DEFINITION_KEY, Column.STATE);

  /** Only running instances have tokens. */
  private static final String TOKEN_TOTALS =
      "(SELECT *, CAST('ACTIVE' AS TEXT) AS state FROM " + Table.ELEMENT_TOTAL + ") AS item";

  private static final List<String> COUNT_NAMES =
      List.of("active", "completed", "canceled", "incidents");

  private final Planner planner;

  Totals(Planner planner) {
    this.planner = planner;
  }

  long countItems(Entity entity, Filter filter) throws SQLException {
    List<Condition> others =
        filter.conditions().stream()
            .filter(condition -> !condition.readsOnly(ELEMENT_GROUP))
            .toList();
    String elementId = others.size() == 1 ? others.getFirst().activeElementId() : null;
    Sql query;
    if (entity == Entity.PROCESS_INSTANCE && filter.readsOnly(INSTANCE_GROUP)) {
      query =
          formatSql(
              "SELECT sum(instance_count) FROM %s AS item WHERE %s",
              Table.INSTANCE_TOTAL, filter.toSql());
    } else if (elementId != null) {
      query =
          formatSql(
              "SELECT sum(instance_count) FROM %s WHERE %s AND %s",
              TOKEN_TOTALS,
              createSql("element_id = ?", elementId),
              filter.selectConditions(condition -> condition.readsOnly(ELEMENT_GROUP)));
    } else {
      query =
          formatSql(
              "SELECT count(*) FROM %s AS item WHERE %s",
              entity.getTable(), planner.planLookup(filter));
    }
    return planner.session().queryNumber(query, 0);
  }

  /**
   * Returns the counts by element id of the instances that match {@code filter}.
   *
   * @param scope a condition on definition_key or instance_key, which every counted row must meet
   * @param definitionKey that of the scope, or null for an instance. An ended element counts for
   *     the one in which it ended, even if its instance has migrated since
   */
  ArrayNode countByElement(Sql scope, @Nullable Long definitionKey, Filter filter)
      throws SQLException {
    Sql rowTest =
        filter.conditions().isEmpty()
            ? scope
            : Sql.joinWithAnd(List.of(scope, testInstance(filter)));
    Sql active =
        definitionKey != null && filter.readsOnly(ELEMENT_GROUP)
            ? formatSql("%s WHERE %s AND %s", TOKEN_TOTALS, scope, filter.toSql())
            : formatSql("%s AS counted WHERE %s", Table.TOKEN_VIEW, rowTest);
    Sql ended =
        definitionKey != null && filter.readsOnly(Set.of(Column.STATE))
            ? formatSql(
                "completed_count, terminated_count, 0 FROM %s AS item WHERE %s AND %s",
                Table.ENDED_ELEMENT_TOTAL,
                createSql("definition_key IN (?, ?)", definitionKey, -definitionKey),
                filter.toSql())
            : formatSql(
                "CASE state WHEN 'COMPLETED' THEN 1 ELSE 0 END, CASE state WHEN 'TERMINATED' THEN 1 ELSE 0 END, 0 FROM %s AS counted WHERE type <> '%s' AND %s",
                Table.ELEMENT, Table.LOOP_BODY_TYPE, rowTest);
    Sql query =
        formatSql(
            """
            SELECT element_id, sum(active), sum(completed), sum(canceled), sum(incidents) FROM (
              SELECT element_id, active_count AS active, 0 AS completed, 0 AS canceled, 0 AS incidents FROM %s
              UNION ALL SELECT element_id, 0, %s
              UNION ALL SELECT element_id, 0, 0, 0, 1 FROM %s AS counted WHERE state = 'ACTIVE' AND %s
            ) AS counts GROUP BY element_id
            HAVING sum(active + completed + canceled + incidents) > 0 ORDER BY element_id\
            """,
            active, ended, Table.INCIDENT, rowTest);
    ArrayNode items = JsonNodeFactory.instance.arrayNode();
    for (List<@Nullable Object> row : planner.session().queryValues(query)) {
      ObjectNode item = items.addObject().put("elementId", (String) row.getFirst());
      for (int index = 0; index < COUNT_NAMES.size(); index++) {
        item.put(COUNT_NAMES.get(index), (Long) row.get(index + 1));
      }
    }
    return items;
  }

  /** Returns the condition that the instance of the row {@code counted} matches {@code filter}. */
  private Sql testInstance(Filter filter) throws SQLException {
    return countItems(Entity.PROCESS_INSTANCE, filter) <= planner.fewRowCount()
        ? formatSql(
            "instance_key IN (SELECT instance_key FROM %s AS item WHERE %s)",
            Table.INSTANCE, planner.planLookup(filter))
        : formatSql(
            "EXISTS (SELECT 1 FROM %s AS item WHERE item.instance_key = counted.instance_key AND %s)",
            Table.INSTANCE, filter.toSql());
  }
}
