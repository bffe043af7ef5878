package io.tierflow.history.search;

import static io.tierflow.history.store.Sql.formatSql;

import io.tierflow.history.search.Filter.Condition;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the condition that finds the matches, while the others only test them. SQLite cannot: it
 * does not know that one element has a hundred tokens and another five million.
 *
 * @param fewRowCount so many rows are cheap to read and to sort. It never changes an answer
 */
record Planner(Database database, Session session, int fewRowCount) {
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
