package io.tierflow.history.search;

import static io.tierflow.history.store.Sql.formatSql;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.tierflow.history.store.Column;
import io.tierflow.history.store.Row;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.event.Level;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a search could select an item that has ended in a gap of the index. It applies
 * the filter's conditions to the values that such an item can have. See
 * journal/partial-searches.md.
 */
record GapCoverage(Session session, Entity entity, Filter filter) {
  private static final Set<String> ENDED_STATES =
      Set.of("COMPLETED", "TERMINATED", "CANCELED", "RESOLVED", "ERROR_THROWN");

  /** Includes both ends. */
  record TimeRange(long start, long end) {
    String describeRange() {
      return (start == 0 ? "" : "from " + Field.formatTime(start) + " ")
          + (end == Long.MAX_VALUE ? "at an unknown time" : "until " + Field.formatTime(end));
    }
  }

  /** Returns the latest gap that can lack a match, or null. {@code status} is the index's. */
  @Nullable TimeRange findGap(Row status) throws SQLException {
    if (status.getNumber(Column.GAP_CHECKPOINT) == 0 || !allowsState(true) || isInstanceWhole()) {
      return null;
    }
    long truncationTime = status.getValue(Column.TRUNCATION_TIME) instanceof Long time ? time : 0;
    for (TimeRange missed : listGaps(status).reversed()) {
      TimeRange before = new TimeRange(0, missed.end());
      // An instance that has ended in the gap is deleted with all its earlier items.
      TimeRange gap = entity == Entity.PROCESS_INSTANCE ? missed : before;
      if (gap.end() > truncationTime
          && allowsTime(Column.END_TIME, gap)
          && allowsTime(Column.START_TIME, before)
          && allowsTime(Column.ACTIVATION_TIME, before)) {
        return gap;
      }
    }
    return null;
  }

  /**
   * Returns whether an item that the index has can fail the filter because of a gap. A snapshot has
   * neither the times of activations nor the ended elements, jobs and operations of its instance.
   */
  boolean canMissPresentItems(Row status) throws SQLException {
    boolean readsHistory =
        entity == Entity.PROCESS_INSTANCE
            ? filter.level() != Level.INSTANCES
                || filter.toSql().text().contains(Table.OPERATION.toString())
            : !selectTest(Column.ACTIVATION_TIME).equals(Sql.TRUE);
    return readsHistory
        && status.getNumber(Column.GAP_CHECKPOINT) > 0
        && listGaps(status).stream().anyMatch(gap -> gap.end() > 0);
  }

  boolean allowsOpenItems() throws SQLException {
    return allowsState(false) && allowsValue(Column.END_TIME, Stream.of("CAST(NULL AS BIGINT)"));
  }

  private List<TimeRange> listGaps(Row status) throws SQLException {
    List<Row> rows =
        session.hasTable(Table.GAP)
            ? session.queryRows(Table.GAP, formatSql("ORDER BY %s", Column.GAP_CHECKPOINT))
            : List.of();
    if (rows.stream().noneMatch(row -> row.getKey() == status.getNumber(Column.GAP_CHECKPOINT))) {
      return List.of(new TimeRange(0, Long.MAX_VALUE));
    }
    return rows.stream()
        .map(row ->
            new TimeRange(
                row.getNumber(Column.GAP_START_TIME),
                row.getValue(Column.GAP_END_TIME) instanceof Long end ? end : Long.MAX_VALUE))
        .toList();
  }

  /** Returns whether the filter names one instance, of which the index has all that it selects. */
  private boolean isInstanceWhole() throws SQLException {
    Sql key =
        filter.selectConditions(condition ->
            condition.isEquality() && Set.of(Column.INSTANCE_KEY).equals(condition.columns()));
    Sql isWhole = entity == Entity.PROCESS_INSTANCE ? Sql.TRUE : formatSql("is_history_cut = 0");
    return !key.equals(Sql.TRUE)
        && session.queryNumber(
                formatSql(
                    "SELECT count(*) FROM %s AS item WHERE %s AND %s",
                    Table.INSTANCE, key, isWhole),
                0)
            > 0;
  }

  private boolean allowsState(boolean isEnded) throws SQLException {
    return !entity.getTable().getColumns().contains(Column.STATE)
        || allowsValue(
            Column.STATE,
            requireNonNull(entity.findField("state")).allowedValues().stream()
                .filter(state -> ENDED_STATES.contains(state) == isEnded)
                .map(state -> "'" + state + "'"));
  }

  /** If any time in {@code range} passes, then so does one of its ends or an operand's neighbor. */
  private boolean allowsTime(Column column, TimeRange range) throws SQLException {
    Stream<Long> neighbors =
        selectTest(column).parameters().stream()
            .filter(Long.class::isInstance)
            .map(Long.class::cast)
            .flatMap(time -> Stream.of(time - 1, time, time + 1))
            .filter(time -> time >= range.start() && time <= range.end());
    return allowsValue(
        column,
        Stream.concat(Stream.of(range.start(), range.end()), neighbors).map(String::valueOf));
  }

  private boolean allowsValue(Column column, Stream<String> literals) throws SQLException {
    Sql test = selectTest(column);
    return test.equals(Sql.TRUE)
        || session.queryNumber(
                formatSql(
                    "SELECT count(*) FROM (SELECT column1 AS %s FROM (VALUES %s) AS literal) AS item WHERE %s",
                    column, literals.collect(joining("), (", "(", ")")), test),
                0)
            > 0;
  }

  private Sql selectTest(Column column) {
    return filter.selectConditions(condition -> Set.of(column).equals(condition.columns()));
  }
}
