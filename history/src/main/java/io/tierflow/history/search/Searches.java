package io.tierflow.history.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.history.search.Filter.Condition;
import io.tierflow.history.search.SearchException.Reason;
import io.tierflow.history.store.Column;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.event.Level;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes and returns the bodies of Camunda's REST calls. Each answer comes from one snapshot of the
 * index. The methods block, are thread-safe, and throw {@link SearchException}.
 */
public final class Searches {
  /** Reading and sorting this many rows takes about 50 ms. */
  private static final int FEW_ROW_COUNT = 20_000;

  private interface Query<T> {
    T runQuery(Session session, Coverage coverage) throws SQLException;
  }

  private final Database database;
  private final Duration timeout;

  private final int fewRowCount;
  private final Consumer<IndexPosition> positionCheck;

  public Searches(Database database, Duration timeout) {
    this(database, timeout, FEW_ROW_COUNT);
  }

  Searches(Database database, Duration timeout, int fewRowCount) {
    this(database, timeout, fewRowCount, _ -> {});
  }

  private Searches(
      Database database, Duration timeout, int fewRowCount, Consumer<IndexPosition> positionCheck) {
    this.positionCheck = positionCheck;
    this.database = database;
    this.timeout = timeout;
    this.fewRowCount = fewRowCount;
  }

  /** Returns searches that first pass their snapshot to {@code check}, which throws to refuse. */
  public Searches withPositionCheck(Consumer<IndexPosition> check) {
    return new Searches(database, timeout, fewRowCount, check);
  }

  /** POST /v2/ENTITIES/search. */
  public ObjectNode searchItems(Entity entity, byte[] body) {
    return searchItems(entity, body, List.of());
  }

  /**
   * POST /v2/process-instances/KEY/ENTITIES/search. It includes the instances that it has called.
   */
  public ObjectNode searchCallTree(Entity entity, long instanceKey, byte[] body) {
    getItem(Entity.PROCESS_INSTANCE, instanceKey);
    Sql test =
        Sql.formatSql(
            "instance_key IN (WITH RECURSIVE tree AS (SELECT instance_key FROM %s WHERE %s UNION ALL SELECT called.instance_key FROM %s AS called JOIN tree ON called.parent_instance_key = tree.instance_key) SELECT instance_key FROM tree)",
            Table.INSTANCE, Sql.createSql("instance_key = ?", instanceKey), Table.INSTANCE);
    Sql candidates = Sql.formatSql("%s AS item WHERE %s", entity.getTable(), test);
    return searchItems(
        entity, body, List.of(new Condition(test, test, candidates, null, false, null)));
  }

  /** POST /v2/process-definitions/statistics/process-instances, or the same with -by-version. */
  public ObjectNode countRunningInstances(boolean isByVersion, byte[] body) {
    RequestObject request = RequestObject.parseBody(body);
    Filter filter =
        FilterParser.parseFilter(Entity.PROCESS_INSTANCE, database, request.takeObject("filter"));
    ProcessStatistics statistics = new ProcessStatistics(isByVersion, filter, request);
    request.rejectUnreadValues();
    return runInSnapshot((session, coverage) ->
        statistics
            .readPage(session)
            .set("index", coverage.describeCoverage(filter, Level.INSTANCES, true)));
  }

  private ObjectNode searchItems(Entity entity, byte[] body, List<Condition> scope) {
    RequestObject request = RequestObject.parseBody(body);
    Filter parsed = FilterParser.parseFilter(entity, database, request.takeObject("filter"));
    Filter filter =
        new Filter(
            Stream.concat(scope.stream(), parsed.conditions().stream()).toList(), parsed.level());
    Pages pages = new Pages(entity, request);
    boolean allowsPartialResults = takePartialOption(request);
    request.rejectUnreadValues();
    return runInSnapshot((session, coverage) -> {
      Planner planner = new Planner(database, session, fewRowCount);
      ObjectNode index = coverage.describeSearchCoverage(entity, filter);
      if (!allowsPartialResults) {
        Coverage.requireLevel(index, filter.level());
      }
      boolean canLackItems =
          coverage.checkGaps(entity, filter, allowsPartialResults)
              || !index.path("omittedProcessDefinitionIds").isEmpty();
      Filter resolved = planner.resolveTokenSets(filter);
      long totalCount = new Totals(planner).countItems(entity, resolved);
      return pages.readPage(planner, resolved, totalCount, canLackItems).set("index", index);
    });
  }

  private static boolean takePartialOption(RequestObject request) {
    return Boolean.TRUE.equals(request.takeBoolean(Coverage.PARTIAL_OPTION));
  }

  /** GET /v2/ENTITIES/KEY. */
  public ObjectNode getItem(Entity entity, long key) {
    Sql condition = Sql.createSql(entity.getTable().getKeyColumns().getLast() + " = ?", key);
    return runInSnapshot((session, coverage) -> {
      List<List<@Nullable Object>> rows = session.queryValues(Pages.selectItems(entity, condition));
      if (rows.isEmpty()) {
        String name = entity.name().toLowerCase(Locale.ROOT).replace('_', ' ');
        throw new SearchException(
            Reason.NOT_FOUND,
            "The index has no %s with the key %d. %s"
                .formatted(name, key, coverage.describeOmissions()),
            null);
      }
      ItemChecks.verifyItems(session, entity, rows);
      return Pages.describeItem(entity, rows.getFirst());
    });
  }

  /** POST /v2/process-definitions/KEY/statistics/element-instances. */
  public ObjectNode countDefinitionElements(long definitionKey, byte[] body) {
    RequestObject request = RequestObject.parseBody(body);
    RequestObject filterObject = request.takeObject("filter");
    boolean allowsPartialResults = takePartialOption(request);
    request.rejectUnreadValues();
    return countElements(Column.DEFINITION_KEY, definitionKey, filterObject, allowsPartialResults);
  }

  /** GET /v2/process-instances/KEY/statistics/element-instances. */
  public ObjectNode countInstanceElements(long instanceKey) {
    return countElements(
        Column.INSTANCE_KEY, instanceKey, new RequestObject("filter", null), false);
  }

  /** Reads only the tables of totals. The processes with the most running instances come first. */
  public IndexSummary summarizeIndex(int maxProcessCount) {
    Sql query =
        Sql.formatSql(
            "SELECT process_id, failed_count + other_count, failed_count FROM %s ORDER BY 2 DESC, 1 LIMIT %s",
            ProcessStatistics.selectGroups(false, Sql.TRUE), maxProcessCount);
    return runInSnapshot((session, coverage) ->
        coverage.createSummary(
            session.queryValues(query).stream()
                .map(row ->
                    new IndexSummary.ProcessCounts(
                        (String) requireNonNull(row.get(0)),
                        (Long) requireNonNull(row.get(1)),
                        (Long) requireNonNull(row.get(2))))
                .toList()));
  }

  private ObjectNode countElements(
      Column scopeColumn, long key, RequestObject filterObject, boolean allowsPartialResults) {
    Filter filter = FilterParser.parseFilter(Entity.PROCESS_INSTANCE, database, filterObject);
    Sql scope = Sql.createSql(scopeColumn + " = ?", key);
    Filter scopeFilter =
        new Filter(
            List.of(new Condition(scope, scope, null, Set.of(scopeColumn), true, null)),
            Level.INSTANCES);
    return runInSnapshot((session, coverage) -> {
      Planner planner = new Planner(database, session, fewRowCount);
      ObjectNode index = coverage.describeCoverage(scopeFilter, filter.level(), true);
      if (!allowsPartialResults) {
        Coverage.requireLevel(index, filter.level());
      }
      if (filter.level() == Level.INSTANCES) {
        // Below this level, ended elements are not counted.
        index = coverage.describeCoverage(scopeFilter, Level.ELEMENTS, false);
      }
      // Ended instances have only ended elements, so no count of such an answer would be exact.
      if (!allowsPartialResults
          && !new GapCoverage(session, Entity.PROCESS_INSTANCE, filter).allowsOpenItems()) {
        Coverage.requireLevel(index, Level.ELEMENTS);
      }
      boolean isAffectedByGap =
          scopeColumn == Column.INSTANCE_KEY
              ? coverage.checkGaps(Entity.ELEMENT_INSTANCE, scopeFilter, allowsPartialResults)
              : coverage.checkGaps(
                  Entity.PROCESS_INSTANCE,
                  new Filter(filter.conditions(), Level.ELEMENTS),
                  allowsPartialResults);
      ObjectNode answer = JsonNodeFactory.instance.objectNode();
      answer
          .putObject("page")
          .put(
              "hasMoreTotalItems",
              isAffectedByGap
                  || !index.path("omittedProcessDefinitionIds").isEmpty()
                  || (scopeColumn == Column.DEFINITION_KEY
                      && coverage.hasVersionWithoutElements(key)));
      answer.set(
          "items",
          new Totals(planner)
              .countByElement(
                  scope,
                  scopeColumn == Column.DEFINITION_KEY ? key : null,
                  planner.resolveTokenSets(filter)));
      return answer.set("index", index);
    });
  }

  private <T> T runInSnapshot(Query<T> query) {
    try (Session session = new Session(database.openReader(timeout))) {
      Coverage coverage = new Coverage(session);
      positionCheck.accept(coverage.getPosition(database));
      return query.runQuery(session, coverage);
    } catch (SQLException e) {
      throw database.isTimeout(e)
          ? new SearchException(
              Reason.TIMEOUT,
              "The search took more than " + timeout.toMillis() + " ms. Narrow its filter",
              e)
          : new SearchException(Reason.UNAVAILABLE, "The database of the index cannot be read", e);
    }
  }
}
