package io.tierflow.history.index;

import static io.tierflow.history.store.Column.END_TIME;
import static io.tierflow.history.store.Column.IS_FULL;
import static io.tierflow.history.store.Column.RESOLVED_TIME;
import static io.tierflow.history.store.Column.TIME_AFTER_STEP;
import static io.tierflow.history.store.Column.TIME_BEFORE_STEP;
import static io.tierflow.history.store.Column.USED_BYTES;

import io.tierflow.history.store.Row;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * Deletes what ended first. By age it deletes only whole instances. By size it also deletes the
 * ended entities of other instances, or a single endless one could fill the index.
 */
final class Retention {
  private static final int ROWS_PER_STEP = 256;
  private static final long NO_TIME = Long.MAX_VALUE;

  /**
   * A larger step of the stream's time is a downtime or a clock error. A deletion cannot be undone,
   * so no such step counts toward an age.
   */
  private static final long MAX_TRUSTED_STEP_MILLIS = Duration.ofHours(1).toMillis();

  private final Session session;
  private final Tables tables;
  private final RetentionLimits limits;

  Retention(Session session, Tables tables, RetentionLimits limits) {
    this.session = session;
    this.tables = tables;
    this.limits = limits;
  }

  /** Call it before {@code newTime} replaces the stream's time in the status. */
  void recordTimeStep(long newTime) throws SQLException {
    if (!(tables.getStatus().getValue(RESOLVED_TIME) instanceof Long oldTime)) {
      return;
    }
    if (newTime - oldTime > MAX_TRUSTED_STEP_MILLIS) {
      tables
          .getRows()
          .getOrCreateRow(Table.TIME_STEP, Tables.createId(oldTime))
          .setNumber(TIME_BEFORE_STEP, oldTime)
          .setNumber(TIME_AFTER_STEP, newTime);
      // A correction in the same batch must select it.
      tables.getRows().flushTable(Table.TIME_STEP, (_, _) -> {});
    } else if (newTime < oldTime) {
      // A correction takes back the steps that it passes.
      for (Row step : selectSteps()) {
        if (step.getNumber(TIME_BEFORE_STEP) >= newTime) {
          tables.getRows().deleteRow(step);
        } else if (step.getNumber(TIME_AFTER_STEP) > newTime) {
          step.setNumber(TIME_AFTER_STEP, newTime);
        }
      }
    }
  }

  /** Returns the latest end time that has the retention's age, without the steps since then. */
  private long computeMaxEndTime(long streamTime) throws SQLException {
    long maxTime = streamTime - limits.duration().toMillis();
    for (Row step : selectSteps()) {
      if (maxTime < step.getNumber(TIME_AFTER_STEP)) {
        maxTime -= step.getNumber(TIME_AFTER_STEP) - step.getNumber(TIME_BEFORE_STEP);
      } else {
        tables.getRows().deleteRow(step);
      }
    }
    return maxTime;
  }

  /** The latest comes first. */
  private List<Row> selectSteps() throws SQLException {
    return tables
        .getRows()
        .selectRows(Table.TIME_STEP, Sql.formatSql("ORDER BY %s DESC", TIME_BEFORE_STEP));
  }

  /** Returns false if nothing is left to delete. Age counts by the stream's time. */
  boolean deleteOldestRows() throws SQLException {
    Row status = tables.getStatus();
    boolean isOverLimit = status.getNumber(USED_BYTES) > limits.maxBytes();
    long maxTime = Long.MIN_VALUE;
    if (isOverLimit) {
      maxTime = Long.MAX_VALUE;
    } else if (status.getValue(RESOLVED_TIME) instanceof Long resolvedTime) {
      maxTime = computeMaxEndTime(resolvedTime);
    }
    List<Table> candidates = isOverLimit ? Table.findTablesWith(END_TIME) : List.of(Table.INSTANCE);
    long horizon = findHorizon(candidates, maxTime);
    status.setNumber(IS_FULL, isOverLimit && horizon == NO_TIME ? 1 : 0);
    if (horizon == NO_TIME) {
      return false;
    }
    tables.raiseTruncationTime(horizon);
    for (Table table : candidates.reversed()) {
      tables.deleteRows(table, Sql.createSql(END_TIME + " <= ?", horizon), END_TIME);
    }
    return true;
  }

  /** Returns an end time up to which no table has many more than ROWS_PER_STEP rows, or NO_TIME. */
  private long findHorizon(List<Table> candidates, long maxTime) throws SQLException {
    long horizon = NO_TIME;
    for (Table table : candidates) {
      Sql query =
          Sql.createSql(
              "SELECT max(end_time) FROM (SELECT end_time FROM %s WHERE end_time <= ? ORDER BY end_time LIMIT %s) AS oldest"
                  .formatted(table, ROWS_PER_STEP),
              maxTime);
      horizon = Math.min(horizon, session.queryNumber(query, NO_TIME));
    }
    return horizon;
  }
}
