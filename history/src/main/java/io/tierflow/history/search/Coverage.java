package io.tierflow.history.search;

import static io.tierflow.history.store.Sql.formatSql;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.history.index.StoredCursor;
import io.tierflow.history.search.SearchException.Reason;
import io.tierflow.history.store.Column;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.Row;
import io.tierflow.history.store.Schema;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.event.Level;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Says what an answer can lack: recent changes, deleted history, or instances of a lower level. */
final class Coverage {
  /**
   * The property of a request that accepts an answer which the property {@code index} qualifies.
   */
  static final String PARTIAL_OPTION = "allowPartialResults";

  private final Session session;
  private final Row status;

  /**
   * Refuses while running instances are missing or out of date without bound, because stock clients
   * would not show a notice.
   */
  Coverage(Session session) throws SQLException {
    this.session = session;
    this.status = session.queryRows(Table.STATUS, Sql.createSql("")).getFirst();
    if (status.getNumber(Column.IS_FULL) == 1) {
      throw new SearchException(
          Reason.UNAVAILABLE,
          "The index is full: the running instances exceed its size limit. See 'tierflow status'",
          null);
    }
    if (status.getNumber(Column.IS_RESYNCHRONIZING) == 1
        || status.getValue(Column.RESOLVED_TIME) == null) {
      throw new SearchException(
          Reason.PENDING, "The index is loading the running instances. Retry later", null);
    }
  }

  /**
   * Returns the property {@code index} of an answer.
   *
   * @param scope conditions, of which those on the instance's key and definition apply
   * @param isRequired whether to refuse if no instance in the scope has {@code level}
   */
  ObjectNode describeCoverage(Filter scope, Level level, boolean isRequired) throws SQLException {
    return describeCoverage(scope, Sql.TRUE, level, isRequired);
  }

  /** An instance that fails {@code stateTest} is not omitted, whatever its level. */
  private ObjectNode describeCoverage(Filter scope, Sql stateTest, Level level, boolean isRequired)
      throws SQLException {
    ObjectNode view =
        JsonNodeFactory.instance
            .objectNode()
            .put("completeUntil", getCompleteUntil())
            .put("truncatedUntil", Field.formatTime(status.getValue(Column.TRUNCATION_TIME)))
            .put("hasGap", status.getNumber(Column.GAP_CHECKPOINT) > 0);
    ArrayNode omittedIds = view.putArray("omittedProcessDefinitionIds");
    boolean hasLevel = false;
    for (List<@Nullable Object> row :
        level == Level.INSTANCES
            ? List.<List<@Nullable Object>>of()
            : queryLevels(scope, stateTest)) {
      hasLevel |= row.get(2) instanceof Long max && max >= level.getNumber();
      if (row.get(1) instanceof Long min && min < level.getNumber()) {
        omittedIds.add((String) row.getFirst());
      }
    }
    SearchException.requireCondition(
        !isRequired || hasLevel || omittedIds.isEmpty(),
        "This search needs the history level `%s`, but the instances have a lower one"
            .formatted(level.name().toLowerCase(Locale.ROOT)));
    return view;
  }

  /** Refuses if {@code index}, the property of an answer, names instances that it omits. */
  static void requireLevel(ObjectNode index, Level level) {
    JsonNode omittedIds = index.path("omittedProcessDefinitionIds");
    SearchException.requireCondition(
        omittedIds.isEmpty(),
        "This search needs the history level `%s`, but instances of %s have a lower one. Filter by another process, a version or an instance, or send \"%s\": true"
            .formatted(
                level.name().toLowerCase(Locale.ROOT),
                omittedIds.valueStream().limit(10).toList(),
                PARTIAL_OPTION));
  }

  /**
   * Returns whether a gap can have removed matches. It refuses a search for ended items alone,
   * unless {@code allowsPartialResults}. Any other must still find the running instances.
   */
  boolean checkGaps(Entity entity, Filter filter, boolean allowsPartialResults)
      throws SQLException {
    GapCoverage gaps = new GapCoverage(session, entity, filter);
    GapCoverage.TimeRange gap = gaps.findGap(status);
    if (gap != null && !allowsPartialResults && !gaps.allowsOpenItems()) {
      throw SearchException.createRefusal(
          "The index has missed events, so it lacks some items that ended %s. Exclude that time in the filter, or send \"%s\": true"
              .formatted(gap.describeRange(), PARTIAL_OPTION));
    }
    return gap != null || gaps.canMissPresentItems(status);
  }

  /**
   * Returns whether an instance in any version of the definition's process records no elements. It
   * can have migrated from that definition, which only a scan of all operations would tell.
   */
  boolean hasVersionWithoutElements(long definitionKey) throws SQLException {
    Sql query =
        formatSql(
            "SELECT count(*) FROM %s AS total JOIN %s AS other USING (definition_key) WHERE instance_count > 0 AND level < %s AND process_id IN (SELECT process_id FROM %s WHERE %s)",
            Table.INSTANCE_TOTAL,
            Table.DEFINITION,
            Level.ELEMENTS_VALUE,
            Table.DEFINITION,
            Sql.createSql("definition_key = ?", definitionKey));
    return session.queryNumber(query, 0) > 0;
  }

  /** Returns the property {@code index} of a search for {@code entity}. */
  ObjectNode describeSearchCoverage(Entity entity, Filter filter) throws SQLException {
    Sql stateTest =
        entity == Entity.PROCESS_INSTANCE
            ? filter.selectConditions(condition -> condition.readsOnly(Set.of(Column.STATE)))
            : Sql.TRUE;
    return describeCoverage(filter, stateTest, filter.level(), true);
  }

  IndexSummary createSummary(List<IndexSummary.ProcessCounts> processes) {
    return new IndexSummary(
        status.getNumber(Column.RESOLVED_TIME), status.getNumber(Column.USED_BYTES), processes);
  }

  IndexPosition getPosition(Database database) throws SQLException {
    return new IndexPosition(
        StoredCursor.readPosition(status).build(),
        status.getNumber(Column.RESOLVED_TIME),
        Schema.hasSearchIndexes(database, session));
  }

  /** Returns sentences that say why the index can lack an item. */
  String describeOmissions() {
    String truncationTime = Field.formatTime(status.getValue(Column.TRUNCATION_TIME));
    return (status.getNumber(Column.GAP_CHECKPOINT) > 0
            ? "It has missed events, so it lacks some that have ended"
            : "It has the changes until " + getCompleteUntil())
        + (truncationTime == null ? "" : ". It has deleted what ended until " + truncationTime);
  }

  private String getCompleteUntil() {
    return requireNonNull(Field.formatTime(status.getValue(Column.RESOLVED_TIME)));
  }

  /**
   * Returns each process id with the lowest level of its instances that pass {@code stateTest}, and
   * the highest level of all.
   */
  private List<List<@Nullable Object>> queryLevels(Filter scope, Sql stateTest)
      throws SQLException {
    Set<Column> keyOnly = Set.of(Column.INSTANCE_KEY);
    Sql instances =
        scope.conditions().stream().anyMatch(condition -> keyOnly.equals(condition.columns()))
            ? formatSql(
                "%s AS item WHERE %s",
                Table.INSTANCE, scope.selectConditions(condition -> condition.readsOnly(keyOnly)))
            : formatSql(
                "%s AS item WHERE instance_count > 0 AND %s",
                Table.INSTANCE_TOTAL,
                scope.selectConditions(
                    condition -> condition.readsOnly(Set.of(Column.DEFINITION_KEY))));
    return session.queryValues(
        formatSql(
            "SELECT process_id, min(selected_level), max(level) FROM (SELECT definition_key, level, CASE WHEN %s THEN level END AS selected_level FROM %s) AS scope JOIN %s USING (definition_key) GROUP BY process_id ORDER BY process_id",
            stateTest, instances, Table.DEFINITION));
  }
}
