package io.tierflow.history.store;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a transaction has read. Callers change them in place, and a flush writes only the
 * net differences, in batches. A row is void after the flush of its table.
 */
public final class RowCache {
  /** A shorter list of keys is padded, so that each table needs one prepared statement. */
  private static final int KEYS_PER_QUERY = 64;

  /** A primary key. If that has one column, both numbers are equal. */
  public record RowId(long ownerKey, long key) {}

  /** Learns of each changed row: with -1 for its old values, and with 1 for its new ones. */
  @FunctionalInterface
  public interface ChangeListener {
    void countRow(Row row, int sign) throws SQLException;
  }

  /** A stored row, and its unflushed values, which are null after its deletion. */
  public record Update(Row stored, @Nullable Row current) {}

  private static final class Entry {
    final @Nullable Row stored;
    @Nullable Row current;

    Entry(@Nullable Row stored) {
      this.stored = stored;
      this.current = stored == null ? null : stored.copyRow();
    }
  }

  private static final class Owner {
    final Map<Long, Entry> entries = HashMap.newHashMap(1);

    /** The database has no row of this owner that {@code entries} lacks. */
    boolean isComplete;
  }

  private final Session session;

  private final Map<Table, Map<Long, Owner>> ownersByTable = new EnumMap<>(Table.class);

  private long indexedChangeCount;

  public RowCache(Session session) {
    this.session = session;
  }

  /** Returns how many of all flushed changes have changed a secondary index, if that existed. */
  public long getIndexedChangeCount() {
    return indexedChangeCount;
  }

  /** Reads all rows of {@code ownerKeys}, with few round trips. */
  public void loadOwners(Table table, Collection<Long> ownerKeys) throws SQLException {
    List<Long> missingKeys =
        ownerKeys.stream().filter(key -> !getOwner(table, key).isComplete).sorted().toList();
    for (List<Long> keys : splitKeys(missingKeys)) {
      selectRows(
          table, Sql.formatSql("WHERE %s IN %s", table.getOwnerColumn(), Sql.createList(keys)));
    }
    missingKeys.forEach(key -> getOwner(table, key).isComplete = true);
  }

  /** Reads the rows of {@code ids}, with few round trips. */
  public void loadRows(Table table, Collection<RowId> ids) throws SQLException {
    List<RowId> missingIds = ids.stream().filter(id -> !isLoaded(table, id)).toList();
    for (List<RowId> chunk : splitKeys(missingIds)) {
      List<Object> keys = new ArrayList<>();
      chunk.forEach(id -> Collections.addAll(keys, id.ownerKey(), id.key()));
      selectRows(
          table,
          Sql.formatSql(
              "WHERE (%s, %s) IN (SELECT column1, column2 FROM (VALUES %s) AS id)",
              table.getOwnerColumn(),
              table.getKeyColumns().getLast(),
              new Sql(Sql.repeatText("(?, ?)", chunk.size()), keys)));
    }
    missingIds.forEach(
        id -> getOwner(table, id.ownerKey()).entries.putIfAbsent(id.key(), new Entry(null)));
  }

  /**
   * Returns the stored rows that {@code clauses} select, with their unflushed changes. The clauses
   * themselves see only what has been flushed.
   */
  public List<Row> selectRows(Table table, Sql clauses) throws SQLException {
    List<Row> rows = new ArrayList<>();
    for (Row stored : session.queryRows(table, clauses)) {
      Entry entry =
          getOwner(table, stored.getOwnerKey())
              .entries
              .computeIfAbsent(stored.getKey(), _ -> new Entry(stored));
      if (entry.current != null) {
        rows.add(entry.current);
      }
    }
    return rows;
  }

  public List<Row> getRows(Table table, long ownerKey) throws SQLException {
    loadOwners(table, List.of(ownerKey));
    return getOwner(table, ownerKey).entries.values().stream()
        .map(entry -> entry.current)
        .filter(Objects::nonNull)
        .toList();
  }

  public List<Row> getLoadedRows(Table table) {
    return ownersByTable.getOrDefault(table, Map.of()).values().stream()
        .flatMap(owner -> owner.entries.values().stream())
        .map(entry -> entry.current)
        .filter(Objects::nonNull)
        .toList();
  }

  public @Nullable Row findRow(Table table, RowId id) throws SQLException {
    return getEntry(table, id).current;
  }

  public Row getOrCreateRow(Table table, RowId id) throws SQLException {
    Entry entry = getEntry(table, id);
    if (entry.current == null) {
      entry.current = Row.createRow(table, id.ownerKey(), id.key());
    }
    return entry.current;
  }

  public void deleteRow(Row row) throws SQLException {
    getEntry(row.getTable(), row.getId()).current = null;
  }

  /** Returns the stored rows of {@code table} that are deleted or have another {@code column}. */
  public List<Update> findUpdates(Table table, Column column) {
    List<Update> updates = new ArrayList<>();
    for (Owner owner : ownersByTable.getOrDefault(table, Map.of()).values()) {
      for (Entry entry : owner.entries.values()) {
        if (entry.stored != null
            && (entry.current == null
                || !Objects.equals(
                    entry.stored.getValue(column), entry.current.getValue(column)))) {
          updates.add(new Update(entry.stored, entry.current));
        }
      }
    }
    return updates;
  }

  /** Writes and forgets the rows of {@code table}. The listener may change rows of other tables. */
  public void flushTable(Table table, ChangeListener listener) throws SQLException {
    Map<Long, Owner> owners = ownersByTable.remove(table);
    if (owners == null) {
      return;
    }
    RowWriter writer = new RowWriter(table, session.hasChecksums(table));
    // Sorted, so that consecutive statements touch adjacent pages.
    for (long ownerKey : owners.keySet().stream().mapToLong(key -> key).sorted().toArray()) {
      for (Entry entry : requireNonNull(owners.get(ownerKey)).entries.values()) {
        Row stored = entry.stored;
        Row current = entry.current;
        if (writer.addChange(stored, current)) {
          if (stored != null) {
            listener.countRow(stored, -1);
          }
          if (current != null) {
            listener.countRow(current, 1);
          }
        }
      }
    }
    writer.writeChanges(session);
    indexedChangeCount += writer.countIndexedChanges();
  }

  private Entry getEntry(Table table, RowId id) throws SQLException {
    if (!isLoaded(table, id)) {
      loadRows(table, List.of(id));
    }
    return getOwner(table, id.ownerKey()).entries.computeIfAbsent(id.key(), _ -> new Entry(null));
  }

  private boolean isLoaded(Table table, RowId id) {
    Owner owner = getOwner(table, id.ownerKey());
    return owner.isComplete || owner.entries.containsKey(id.key());
  }

  private Owner getOwner(Table table, long ownerKey) {
    return ownersByTable
        .computeIfAbsent(table, _ -> new HashMap<>())
        .computeIfAbsent(ownerKey, _ -> new Owner());
  }

  /** Returns lists of one key, or of KEYS_PER_QUERY keys of which the last may be repeated. */
  public static <K> List<List<K>> splitKeys(List<K> keys) {
    if (keys.size() == 1) {
      return List.of(keys);
    }
    List<List<K>> chunks = new ArrayList<>();
    for (int start = 0; start < keys.size(); start += KEYS_PER_QUERY) {
      List<K> chunk =
          new ArrayList<>(keys.subList(start, Math.min(start + KEYS_PER_QUERY, keys.size())));
      chunk.addAll(Collections.nCopies(KEYS_PER_QUERY - chunk.size(), chunk.getLast()));
      chunks.add(chunk);
    }
    return chunks;
  }
}
