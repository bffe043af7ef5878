package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A map whose first entries are stored inside the owner's record, and the others in one record
 * each. A small owner costs one read and one put; a large one costs only the entries in use.
 *
 * @param <K> an entry's id
 * @param <V> an entry
 */
final class SpillMap<K, V> {
  private static final int SPILLED_CAPACITY_BYTES = 256;

  /** How the entries of one map are stored. */
  record Layout<K, V>(
      int maxInlineCount,
      Function<V, K> getId,
      Function<K, ByteString> createStorageKey,
      Function<RecordReader, V> decode,
      BiConsumer<V, RecordWriter> encode) {}

  private final WorkflowState state;
  private final Layout<K, V> layout;

  /** The inline entries, the new ones, and the spilled ones that were read. */
  private final Map<K, V> entries = new LinkedHashMap<>(8);

  /** The stored form of the spilled entries that were read, including those removed since. */
  private final Map<K, RecordSection> spilledRecords = new LinkedHashMap<>();

  private int spilledCount;

  SpillMap(WorkflowState state, Layout<K, V> layout, RecordReader reader) {
    this.state = state;
    this.layout = layout;
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      V entry = layout.decode().apply(reader);
      entries.put(layout.getId().apply(entry), entry);
    }
    this.spilledCount = reader.readInt();
  }

  @Nullable V findEntry(K id) {
    V entry = entries.get(id);
    if (entry != null || spilledCount == spilledRecords.size() || spilledRecords.containsKey(id)) {
      return entry;
    }
    state.getBudget().chargeRead();
    ByteString bytes = state.getTransaction().get(layout.createStorageKey().apply(id));
    if (bytes == null) {
      return null;
    }
    RecordSection record = RecordSection.copyFrom(bytes);
    entry = layout.decode().apply(new RecordReader(record));
    spilledRecords.put(id, record);
    entries.put(id, entry);
    return entry;
  }

  /** Adds an entry whose id is not in the map. */
  void addEntry(K id, V entry) {
    entries.put(id, entry);
  }

  /** Removes an entry that was found or added in this transaction. */
  void removeEntry(K id) {
    entries.remove(id);
  }

  /** Returns a live view of the entries that are in memory. */
  Collection<V> getLoadedEntries() {
    return entries.values();
  }

  /** Returns whether an entry has its own record, or would get one if the map were saved now. */
  boolean maySpill() {
    return spilledCount > 0 || entries.size() > layout.maxInlineCount();
  }

  int getSize() {
    return entries.size() + spilledCount - spilledRecords.size();
  }

  /** Writes the spilled entries that changed, and adds the others to the owner's record. */
  void saveEntries(RecordWriter owner) {
    int unspilledCount = entries.size();
    if (!spilledRecords.isEmpty()) {
      unspilledCount -= (int) spilledRecords.keySet().stream().filter(entries::containsKey).count();
    }
    int inlineCount = Math.min(unspilledCount, layout.maxInlineCount());
    owner.writeLong(inlineCount);
    for (Map.Entry<K, V> entry : entries.entrySet()) {
      RecordSection stored =
          spilledRecords.isEmpty() ? null : spilledRecords.remove(entry.getKey());
      if (stored == null && inlineCount > 0) {
        inlineCount--;
        layout.encode().accept(entry.getValue(), owner);
      } else {
        saveSpilled(entry.getKey(), entry.getValue(), stored);
      }
    }
    spilledRecords.forEach((removedId, _) -> {
      state.getTransaction().delete(layout.createStorageKey().apply(removedId));
      spilledCount--;
    });
    owner.writeLong(spilledCount);
  }

  private void saveSpilled(K id, V entry, @Nullable RecordSection stored) {
    RecordWriter writer = new RecordWriter(SPILLED_CAPACITY_BYTES);
    layout.encode().accept(entry, writer);
    RecordSection record = writer.toSection();
    if (stored == null || !stored.hasSameBytes(record)) {
      state.getTransaction().put(layout.createStorageKey().apply(id), record.copyToByteString());
      spilledCount += stored == null ? 1 : 0;
    }
  }
}
