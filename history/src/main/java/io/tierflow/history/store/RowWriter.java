package io.tierflow.history.store;

import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects changes of distinct rows of one table, and writes them with one batch per statement. */
final class RowWriter {
  private final Table table;
  private final boolean hasChecksums;
  private final List<List<@Nullable Object>> insertions = new ArrayList<>();
  private final List<List<@Nullable Object>> deletions = new ArrayList<>();

  /** By the changed columns, because SQLite rewrites the index entries of all that it assigns. */
  private final Map<List<Column>, List<List<@Nullable Object>>> updates = new LinkedHashMap<>();

  RowWriter(Table table, boolean hasChecksums) {
    this.hasChecksums = hasChecksums;
    this.table = table;
  }

  /** Returns false if both are equal. Null means that the row does not exist. */
  boolean addChange(@Nullable Row stored, @Nullable Row current) {
    if (stored == null) {
      return current != null
          && insertions.add(addChecksum(new ArrayList<>(current.getValues()), current));
    }
    List<@Nullable Object> key = stored.getValues().subList(0, table.getKeyColumns().size());
    if (current == null) {
      return deletions.add(key);
    }
    List<Column> columns = new ArrayList<>();
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int index = 0; index < table.getColumns().size(); index++) {
      Object value = current.getValues().get(index);
      if (!Objects.equals(value, stored.getValues().get(index))) {
        columns.add(table.getColumns().get(index));
        parameters.add(value);
      }
    }
    if (columns.isEmpty()) {
      return false;
    }
    addChecksum(parameters, current).addAll(key);
    return updates.computeIfAbsent(columns, _ -> new ArrayList<>()).add(parameters);
  }

  private List<@Nullable Object> addChecksum(List<@Nullable Object> parameters, Row row) {
    if (hasChecksums) {
      parameters.add(RowChecksums.computeChecksum(row));
    }
    return parameters;
  }

  /** Returns the number of insertions, deletions and updates that change a secondary index. */
  long countIndexedChanges() {
    List<Index> indexes = Index.getIndexes(table);
    long count = indexes.isEmpty() ? 0 : insertions.size() + deletions.size();
    for (var update : updates.entrySet()) {
      if (indexes.stream()
          .anyMatch(index -> !Collections.disjoint(index.columns(), update.getKey()))) {
        count += update.getValue().size();
      }
    }
    return count;
  }

  void writeChanges(Session session) throws SQLException {
    String keyCondition = joinAssignments(table.getKeyColumns(), " AND ");
    String checksum = hasChecksums ? ", " + RowChecksums.COLUMN : "";
    session.executeBatch("DELETE FROM " + table + " WHERE " + keyCondition, deletions);
    session.executeBatch(
        "INSERT INTO %s (%s) VALUES (%s)"
            .formatted(
                table,
                Schema.joinColumns(table.getColumns()) + checksum,
                Sql.repeatText("?", table.getColumns().size() + (hasChecksums ? 1 : 0))),
        insertions);
    for (var update : updates.entrySet()) {
      session.executeBatch(
          "UPDATE %s SET %s WHERE %s"
              .formatted(
                  table,
                  joinAssignments(update.getKey(), ", ") + (hasChecksums ? checksum + " = ?" : ""),
                  keyCondition),
          update.getValue());
    }
  }

  private static String joinAssignments(List<Column> columns, String separator) {
    return columns.stream().map(column -> column + " = ?").collect(joining(separator));
  }
}
