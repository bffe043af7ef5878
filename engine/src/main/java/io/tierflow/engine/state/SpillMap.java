package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import io.tierflow.engine.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A map whose first entries are stored inside the owner's record, and the others in one record
 * each. A small owner costs one read and one put; a large one costs only the entries in use.
 *
 * @param <K> an entry's id
 * @param <R> an entry's stored form
 * @param <V> an entry's mutable form
 */
final class SpillMap<K, R, V> {
  /** How the entries of one map are stored. */
  record Layout<K, R, V>(
      int maxInlineCount,
      Function<V, K> getId,
      Function<K, ByteString> createStorageKey,
      Function<R, V> decode,
      Function<V, R> encode,
      Function<ByteString, R> parse,
      Function<R, ByteString> serialize) {}

  private final WorkflowState state;
  private final Layout<K, R, V> layout;

  /** The inline entries, the new ones, and the spilled ones that were read. */
  private final Map<K, V> entries = new LinkedHashMap<>();

  /** The stored form of the spilled entries that were read, including those removed since. */
  private final Map<K, R> spilledRecords = new LinkedHashMap<>();

  private int spilledCount;

  SpillMap(WorkflowState state, Layout<K, R, V> layout, List<R> inline, int spilledCount) {
    this.state = state;
    this.layout = layout;
    this.spilledCount = spilledCount;
    for (R record : inline) {
      V entry = layout.decode().apply(record);
      entries.put(layout.getId().apply(entry), entry);
    }
  }

  @Nullable V find(K id) {
    V entry = entries.get(id);
    if (entry != null || spilledCount == spilledRecords.size() || spilledRecords.containsKey(id)) {
      return entry;
    }
    state.getBudget().chargeRead();
    ByteString bytes = state.getTransaction().get(layout.createStorageKey().apply(id));
    if (bytes == null) {
      return null;
    }
    R record = layout.parse().apply(bytes);
    entry = layout.decode().apply(record);
    spilledRecords.put(id, record);
    entries.put(id, entry);
    return entry;
  }

  /** Adds an entry whose id is not in the map. */
  void add(K id, V entry) {
    entries.put(id, entry);
  }

  /** Removes an entry that was found or added in this transaction. */
  void remove(K id) {
    entries.remove(id);
  }

  /** Returns a live view of the entries that are in memory. */
  Collection<V> getLoadedEntries() {
    return entries.values();
  }

  /** Returns the number of spilled entries at the start of the transaction or after the save. */
  int getSpilledCount() {
    return spilledCount;
  }

  int getSize() {
    return entries.size() + spilledCount - spilledRecords.size();
  }

  /** Writes the spilled entries that changed, and returns the entries for the owner's record. */
  List<R> save() {
    Transaction transaction = state.getTransaction();
    List<R> inline = new ArrayList<>();
    entries.forEach((id, entry) -> {
      R record = layout.encode().apply(entry);
      R stored = spilledRecords.remove(id);
      if (stored == null && inline.size() < layout.maxInlineCount()) {
        inline.add(record);
      } else if (!record.equals(stored)) {
        transaction.put(layout.createStorageKey().apply(id), layout.serialize().apply(record));
        spilledCount += stored == null ? 1 : 0;
      }
    });
    for (K removedId : spilledRecords.keySet()) {
      transaction.delete(layout.createStorageKey().apply(removedId));
      spilledCount--;
    }
    return inline;
  }
}
