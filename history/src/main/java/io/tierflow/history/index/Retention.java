package io.tierflow.history.index;

import static io.tierflow.history.store.Column.END_TIME;
import static io.tierflow.history.store.Column.IS_FULL;
import static io.tierflow.history.store.Column.RESOLVED_TIME;
import static io.tierflow.history.store.Column.TIME_AFTER_STEP;
import static io.tierflow.history.store.Column.TIME_BEFORE_STEP;
import static io.tierflow.history.store.Column.TRUNCATION_TIME;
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
   * A larger step of the stream's time is a downtime or a clock error, and only the error ends. A
   * deletion cannot be undone, so the step counts toward ages only after STEP_DELAY_MILLIS.
   */
  private static final long MAX_TRUSTED_STEP_MILLIS = Duration.ofHours(1).toMillis();

  private static final long STEP_DELAY_MILLIS = Duration.ofDays(1).toMillis();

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
    if (tables.getStatus().getValue(RESOLVED_TIME) instanceof Long oldTime
        && newTime - oldTime > MAX_TRUSTED_STEP_MILLIS
        && getAgeReferenceTime(newTime) == newTime) {
      tables
          .getRows()
          .getOrCreateRow(Table.TIME_STEP, Tables.createId(0))
          .setNumber(TIME_BEFORE_STEP, oldTime)
          .setNumber(TIME_AFTER_STEP, newTime);
    }
  }

  private long getAgeReferenceTime(long streamTime) throws SQLException {
    for (Row step : tables.getRows().getRows(Table.TIME_STEP, 0)) {
      if (streamTime < step.getNumber(TIME_AFTER_STEP) + STEP_DELAY_MILLIS
          && streamTime >= step.getNumber(TIME_AFTER_STEP) - MAX_TRUSTED_STEP_MILLIS) {
        return step.getNumber(TIME_BEFORE_STEP);
      }
    }
    return streamTime;
  }

  /** Returns false if nothing is left to delete. Age counts by the stream's time. */
  boolean deleteOldestRows() throws SQLException {
    Row status = tables.getStatus();
    boolean isOverLimit = status.getNumber(USED_BYTES) > limits.maxBytes();
    long maxTime = Long.MIN_VALUE;
    if (isOverLimit) {
      maxTime = Long.MAX_VALUE;
    } else if (status.getValue(RESOLVED_TIME) instanceof Long resolvedTime) {
      maxTime = getAgeReferenceTime(resolvedTime) - limits.duration().toMillis();
    }
    List<Table> candidates = isOverLimit ? Table.findTablesWith(END_TIME) : List.of(Table.INSTANCE);
    long horizon = findHorizon(candidates, maxTime);
    status.setNumber(IS_FULL, isOverLimit && horizon == NO_TIME ? 1 : 0);
    if (horizon == NO_TIME) {
      return false;
    }
    if (!(status.getValue(TRUNCATION_TIME) instanceof Long time) || time < horizon) {
      status.setNumber(TRUNCATION_TIME, horizon);
    }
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
