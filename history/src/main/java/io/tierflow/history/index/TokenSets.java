package io.tierflow.history.index;

import static io.tierflow.history.store.Column.ACTIVE_COUNT;
import static io.tierflow.history.store.Column.DEFINITION_KEY;
import static io.tierflow.history.store.Column.ELEMENT_ID;
import static io.tierflow.history.store.Column.INSTANCE_COUNT;
import static io.tierflow.history.store.Column.TOKEN_SET_HASH;

import io.tierflow.history.store.Row;
import io.tierflow.history.store.RowCache;
import io.tierflow.history.store.RowCache.RowId;
import io.tierflow.history.store.StoredText;
import io.tierflow.history.store.Table;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The tokens of instances. Many instances have the same ones, so each has only the hash of its set,
 * and a move changes one column. See journal/history-store.md.
 */
final class TokenSets {
  private record TokenSet(long definitionKey, Map<String, Integer> countByElementId) {}

  private final RowCache rows;

  // All three are cleared by a flush.
  private final Map<Long, TokenSet> setByHash = new HashMap<>();
  private final Map<TokenSet, Long> hashBySet = new HashMap<>();
  private final Map<Long, Long> instanceDeltaByHash = new HashMap<>();

  TokenSets(RowCache rows) {
    this.rows = rows;
  }

  /** Reads the sets of {@code instances} with few round trips. */
  void loadSets(Iterable<Row> instances) throws SQLException {
    Set<Long> hashes = new HashSet<>();
    for (Row instance : instances) {
      if (instance.getValue(TOKEN_SET_HASH) instanceof Long hash) {
        hashes.add(hash);
      }
    }
    rows.loadOwners(Table.TOKEN_SET, hashes);
  }

  /** The tokens also take the present definition of {@code instance}. */
  void addTokens(Row instance, Map<String, Integer> deltaByElementId) throws SQLException {
    Map<String, Integer> counts = new HashMap<>(deltaByElementId);
    if (instance.getValue(TOKEN_SET_HASH) instanceof Long hash) {
      getSet(hash).countByElementId().forEach((id, count) -> counts.merge(id, count, Integer::sum));
    }
    // A count can be negative only between a gap and the instance's snapshot.
    counts.values().removeIf(count -> count <= 0);
    if (counts.isEmpty()) {
      clearTokens(instance);
    } else {
      TokenSet set = new TokenSet(instance.getNumber(DEFINITION_KEY), counts);
      instance.setNumber(TOKEN_SET_HASH, hashBySet.computeIfAbsent(set, this::registerSet));
    }
  }

  static void clearTokens(Row instance) {
    instance.setNumberIf(TOKEN_SET_HASH, false, 0);
  }

  void countInstance(Row instance, int sign) {
    if (instance.getValue(TOKEN_SET_HASH) instanceof Long hash) {
      instanceDeltaByHash.merge(hash, (long) sign, Long::sum);
    }
  }

  /** Call it between the flushes of the instances and of the sets. */
  void applyCounts() throws SQLException {
    instanceDeltaByHash.values().removeIf(delta -> delta == 0);
    rows.loadOwners(Table.TOKEN_SET, instanceDeltaByHash.keySet());
    for (var delta : instanceDeltaByHash.entrySet()) {
      TokenSet set = getSet(delta.getKey());
      for (var tokens : set.countByElementId().entrySet()) {
        RowId id = new RowId(delta.getKey(), StoredText.hashText(tokens.getKey()));
        Row row =
            rows.getOrCreateRow(Table.TOKEN_SET, id)
                .setNumber(DEFINITION_KEY, set.definitionKey())
                .setText(ELEMENT_ID, tokens.getKey())
                .setNumber(ACTIVE_COUNT, tokens.getValue())
                .addNumber(INSTANCE_COUNT, delta.getValue());
        if (row.getNumber(INSTANCE_COUNT) == 0) {
          rows.deleteRow(row);
        }
      }
    }
    setByHash.clear();
    hashBySet.clear();
    instanceDeltaByHash.clear();
  }

  private long registerSet(TokenSet set) {
    StringBuilder text = new StringBuilder().append(set.definitionKey());
    new TreeMap<>(set.countByElementId())
        .forEach((id, count) -> text.append(" " + count + " " + id.length() + " " + id));
    long hash = StoredText.hashText(text.toString());
    setByHash.put(hash, set);
    return hash;
  }

  private TokenSet getSet(long hash) throws SQLException {
    TokenSet set = setByHash.get(hash);
    if (set == null) {
      List<Row> stored = rows.getRows(Table.TOKEN_SET, hash);
      Map<String, Integer> counts = new HashMap<>();
      stored.forEach(
          row -> counts.put(row.getText(ELEMENT_ID), Math.toIntExact(row.getNumber(ACTIVE_COUNT))));
      set = new TokenSet(stored.getFirst().getNumber(DEFINITION_KEY), counts);
      setByHash.put(hash, set);
    }
    return set;
  }
}
