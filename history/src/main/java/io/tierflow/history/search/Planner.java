package io.tierflow.history.search;

import static io.tierflow.history.store.Sql.formatSql;

import io.tierflow.history.search.Filter.Condition;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.StoredText;
import io.tierflow.history.store.Table;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the condition that finds the matches, while the others only test them. SQLite cannot: it
 * does not know that one element has a hundred tokens and another five million.
 *
 * @param fewRowCount so many rows are cheap to read and to sort. It never changes an answer
 */
record Planner(Database database, Session session, int fewRowCount) {
  private static final int MAX_LISTED_SET_COUNT = 100;

  /**
   * Lists the sets of tokens that each required element is in, if they are few. PostgreSQL's
   * statistics apply only to known values, and a join would read all instances for a rare element.
   */
  Filter resolveTokenSets(Filter filter) throws SQLException {
    List<Condition> conditions = new ArrayList<>();
    for (Condition condition : filter.conditions()) {
      String elementId = condition.activeElementId();
      conditions.add(elementId == null ? condition : resolveTokenSets(condition, elementId));
    }
    return new Filter(conditions, filter.level());
  }

  private Condition resolveTokenSets(Condition condition, String elementId) throws SQLException {
    Sql query =
        formatSql(
            "SELECT token_set_hash FROM %s WHERE %s LIMIT %s",
            Table.TOKEN_SET,
            Sql.createSql("element_hash = ?", StoredText.hashText(elementId)),
            MAX_LISTED_SET_COUNT + 1);
    List<?> hashes = session.queryValues(query).stream().flatMap(List::stream).toList();
    if (hashes.size() > MAX_LISTED_SET_COUNT) {
      return condition;
    }
    Sql test =
        hashes.isEmpty()
            ? Sql.createSql("FALSE")
            : formatSql("token_set_hash IN %s", Sql.createList(hashes));
    Sql candidates = formatSql("%s WHERE %s", Table.INSTANCE, test);
    return new Condition(
        test,
        formatSql("instance_key IN (SELECT instance_key FROM %s)", candidates),
        candidates,
        null,
        false,
        elementId);
  }

  /** Returns the filter's SQL for reading all of its matches. */
  Sql planLookup(Filter filter) throws SQLException {
    Condition driver = findDriver(filter.conditions());
    if (driver == null) {
      return filter.toSql();
    }
    return Sql.joinWithAnd(
        List.of(
            driver.lookup(),
            database.disableIndexes(filter.selectConditions(other -> !other.equals(driver)))));
  }

  /** Prefers the fewest candidates, and then a relation, whose test costs a seek for every item. */
  private @Nullable Condition findDriver(List<Condition> conditions) throws SQLException {
    if (conditions.size() == 1) {
      return conditions.getFirst();
    }
    Condition driver =
        conditions.stream()
            .filter(condition -> !condition.lookup().equals(condition.test()))
            .findFirst()
            .orElse(null);
    long minCount = fewRowCount + 1L;
    for (Condition condition : conditions) {
      if (condition.candidates() != null) {
        Sql probe =
            formatSql(
                "SELECT count(*) FROM (SELECT 1 FROM %s LIMIT %s) AS probe",
                condition.candidates(), minCount);
        long count = session.queryNumber(probe, 0);
        if (count < minCount) {
          minCount = count;
          driver = condition;
        }
      }
    }
    return driver;
  }
}
