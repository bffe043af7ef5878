package io.tierflow.history.search;

import static io.tierflow.history.search.SearchException.requireCondition;
import static io.tierflow.history.store.Sql.createSql;
import static io.tierflow.history.store.Sql.formatSql;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.history.store.Column;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One page of the numbers of running instances, by process or by version. It reads only totals. */
final class ProcessStatistics {
  private static final String ID = "processDefinitionId";
  private static final String KEY = "processDefinitionKey";
  private static final String VERSION = "processDefinitionVersion";
  private static final String NAME = "processDefinitionName";
  private static final String WITH_INCIDENT = "activeInstancesWithIncidentCount";
  private static final String WITHOUT_INCIDENT = "activeInstancesWithoutIncidentCount";

  private static final Map<String, String> ORDER_BY_FIELD =
      Map.of(
          ID, "process_id",
          KEY, "definition_key",
          VERSION, "version",
          NAME, "name",
          WITH_INCIDENT, "failed_count",
          WITHOUT_INCIDENT, "other_count");

  private final boolean isByVersion;
  private final Filter filter;
  private final List<String> orderTerms = new ArrayList<>();
  private final int limit;
  private final int offset;

  /** Takes {@code sort} and {@code page} from the request. */
  ProcessStatistics(boolean isByVersion, Filter filter, RequestObject request) {
    this.isByVersion = isByVersion;
    this.filter = filter;
    requireCondition(
        filter.readsOnly(Set.of(Column.DEFINITION_KEY)),
        "filter can only have the properties of a process definition");
    List<RequestObject> sorts = request.takeObjects("sort");
    requireCondition(
        sorts.size() <= ORDER_BY_FIELD.size(),
        "sort has more than " + ORDER_BY_FIELD.size() + " fields");
    for (RequestObject sort : sorts) {
      String column = ORDER_BY_FIELD.get(requireNonNullElse(sort.takeString("field"), ""));
      requireCondition(
          column != null, sort.getPath("field") + " is not a field that can be sorted");
      orderTerms.add(column + (Ordering.takeIsDescending(sort) ? " DESC" : " ASC") + " NULLS LAST");
    }
    orderTerms.add("process_id, version DESC");
    RequestObject page = request.takeObject("page");
    limit = page.takeCount("limit", Pages.DEFAULT_LIMIT, Pages.MAX_LIMIT);
    offset = page.takeCount("from", 0, Integer.MAX_VALUE);
    page.rejectUnreadValues();
  }

  /** A process has the key, version and name of its newest version with running instances. */
  static Sql selectGroups(boolean isByVersion, Sql condition) {
    return formatSql(
        """
        (SELECT max(definition_key) AS definition_key, count(DISTINCT definition_key) AS version_count,
            sum(instance_count * incident_count) AS failed_count, sum(instance_count * (1 - incident_count)) AS other_count
          FROM (SELECT * FROM %s AS item WHERE state = 'ACTIVE' AND instance_count > 0 AND %s) AS total JOIN %s USING (definition_key)
          GROUP BY %s) AS counts JOIN %s USING (definition_key)\
        """,
        Table.INSTANCE_TOTAL,
        condition,
        Table.DEFINITION,
        isByVersion ? "definition_key" : "process_id",
        Table.DEFINITION);
  }

  ObjectNode readPage(Session session) throws SQLException {
    Sql groups = selectGroups(isByVersion, filter.toSql());
    ObjectNode answer = JsonNodeFactory.instance.objectNode();
    ArrayNode items = answer.putArray("items");
    for (List<@Nullable Object> row :
        session.queryValues(
            formatSql(
                "SELECT process_id, failed_count, other_count, name, definition_key, version, version_count FROM %s ORDER BY %s %s",
                groups,
                String.join(", ", orderTerms),
                createSql("LIMIT ? OFFSET ?", (long) limit, (long) offset)))) {
      ObjectNode item =
          items
              .addObject()
              .put(ID, (String) row.get(0))
              .put("tenantId", "<default>")
              .put(WITH_INCIDENT, (Long) row.get(1))
              .put(WITHOUT_INCIDENT, (Long) row.get(2))
              .put(isByVersion ? NAME : "latestProcessDefinitionName", (String) row.get(3));
      if (isByVersion) {
        item.put(KEY, String.valueOf(row.get(4))).put(VERSION, (Long) row.get(5));
      } else {
        item.put("hasMultipleVersions", (Long) requireNonNull(row.get(6)) > 1);
      }
    }
    answer
        .putObject("page")
        .put("totalItems", session.queryNumber(formatSql("SELECT count(*) FROM %s", groups), 0))
        .put("hasMoreTotalItems", false)
        .putNull("startCursor")
        .putNull("endCursor");
    return answer;
  }
}
