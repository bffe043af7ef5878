package io.tierflow.engine.state.instance;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.state.SlotRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A map whose first entries are stored inside the owner's record, and the others in one record
 * each. A small owner costs one read and one put; a large one costs only the entries in use.
 *
 * @param <O> the owner
 * @param <V> an entry
 */
public final class SpillMap<O, V> {
  private static final int SPILLED_CAPACITY_BYTES = 256;
  private static final int SPARE_COUNT = 2;
  private static final int MAX_LINEAR_SEARCH_COUNT = 32;

  /** Builds the storage key of a spilled entry. */
  public interface KeyFactory<O> {
    ByteString createKey(O owner, long id);
  }

  /** Writes what the layout's {@code decode} reads. */
  public interface Encoder<O, V> {
    void encodeEntry(O owner, V entry, RecordWriter writer);
  }

  /** How the entries of one kind of map are stored. */
  public record Layout<O, V>(
      int maxInlineCount,
      ToLongBiFunction<O, V> getId,
      KeyFactory<O> keyFactory,
      BiFunction<O, RecordReader, V> decode,
      Encoder<O, V> encoder) {}

  private final SlotRecords state;
  private final O owner;
  private final Layout<O, V> layout;

  /** The inline entries, the new ones, and the spilled ones that were read. */
  private final List<V> entries;

  /** The id of each of {@link #entries}. */
  private long[] ids;

  /** Null until there are too many entries for a linear search. */
  private @Nullable Map<Long, V> entriesById;

  /** The stored form of the spilled entries that were read, including those removed since. */
  private Map<Long, RecordSection> spilledRecords = Map.of();

  private int spilledCount;

  public SpillMap(SlotRecords state, O owner, Layout<O, V> layout, RecordReader reader) {
    this.state = state;
    this.owner = owner;
    this.layout = layout;
    int inlineCount = reader.readInt();
    this.entries = new ArrayList<>(inlineCount + SPARE_COUNT);
    this.ids = new long[inlineCount + SPARE_COUNT];
    for (int index = 0; index < inlineCount; index++) {
      V entry = layout.decode().apply(owner, reader);
      addEntry(layout.getId().applyAsLong(owner, entry), entry);
    }
    this.spilledCount = reader.readInt();
  }

  public @Nullable V findEntry(long id) {
    V entry;
    if (entriesById == null) {
      int index = findIndex(id);
      entry = index < 0 ? null : entries.get(index);
    } else {
      entry = entriesById.get(id);
    }
    return entry != null || spilledCount == 0 ? entry : readSpilled(id);
  }

  public boolean isLoaded(long id) {
    return entriesById == null ? findIndex(id) >= 0 : entriesById.containsKey(id);
  }

  public void prefetchEntry(long id) {
    if (spilledCount > spilledRecords.size()) {
      state.getTransaction().prefetchKey(createKey(id));
    }
  }

  /** Adds an entry whose id is not in the map. */
  public void addEntry(long id, V entry) {
    int index = entries.size();
    if (index == ids.length) {
      ids = Arrays.copyOf(ids, 2 * index);
    }
    ids[index] = id;
    entries.add(entry);
    if (entriesById != null) {
      entriesById.put(id, entry);
    } else if (index == MAX_LINEAR_SEARCH_COUNT) {
      entriesById = new HashMap<>();
      for (int other = 0; other <= index; other++) {
        entriesById.put(ids[other], entries.get(other));
      }
    }
  }

  /** Removes an entry that was found or added in this transaction, unless it is removed already. */
  public void removeEntry(long id) {
    int index = findIndex(id);
    if (index >= 0) {
      entries.remove(index);
      System.arraycopy(ids, index + 1, ids, index, entries.size() - index);
      if (entriesById != null) {
        entriesById.remove(id);
      }
    }
  }

  /** Returns a live view of the entries that are in memory. The caller must not change it. */
  public List<V> getLoadedEntries() {
    return entries;
  }

  /** Returns whether an entry has its own record, or would get one if the map were saved now. */
  public boolean maySpill() {
    return spilledCount > 0 || entries.size() > layout.maxInlineCount();
  }

  public int getSize() {
    return entries.size() + spilledCount - spilledRecords.size();
  }

  /** Writes the spilled entries that changed, and adds the others to the owner's record. */
  public void saveEntries(RecordWriter writer) {
    int unspilledCount = entries.size();
    for (int index = 0; !spilledRecords.isEmpty() && index < entries.size(); index++) {
      unspilledCount -= spilledRecords.containsKey(ids[index]) ? 1 : 0;
    }
    int inlineCount = Math.min(unspilledCount, layout.maxInlineCount());
    writer.writeLong(inlineCount);
    for (int index = 0; index < entries.size(); index++) {
      RecordSection stored = spilledRecords.isEmpty() ? null : spilledRecords.remove(ids[index]);
      if (stored == null && inlineCount > 0) {
        inlineCount--;
        layout.encoder().encodeEntry(owner, entries.get(index), writer);
      } else {
        saveSpilled(ids[index], entries.get(index), stored);
      }
    }
    if (!spilledRecords.isEmpty()) {
      spilledRecords.keySet().forEach(id -> state.getTransaction().delete(createKey(id)));
      spilledCount -= spilledRecords.size();
    }
    writer.writeLong(spilledCount);
  }

  /** Searches from the end, because a step mostly uses the entries that were added last. */
  private int findIndex(long id) {
    int index = entries.size() - 1;
    while (index >= 0 && ids[index] != id) {
      index--;
    }
    return index;
  }

  private @Nullable V readSpilled(long id) {
    if (spilledCount == spilledRecords.size() || spilledRecords.containsKey(id)) {
      return null;
    }
    state.getBudget().chargeRead();
    ByteString bytes = state.getTransaction().get(createKey(id));
    if (bytes == null) {
      return null;
    }
    RecordSection record = RecordSection.of(bytes);
    V entry = layout.decode().apply(owner, new RecordReader(record));
    if (spilledRecords.isEmpty()) {
      spilledRecords = new LinkedHashMap<>();
    }
    spilledRecords.put(id, record);
    addEntry(id, entry);
    return entry;
  }

  private void saveSpilled(long id, V entry, @Nullable RecordSection stored) {
    RecordWriter writer =
        new RecordWriter(state.getTransaction().getFeatureLevel(), SPILLED_CAPACITY_BYTES);
    layout.encoder().encodeEntry(owner, entry, writer);
    RecordSection record = writer.toSection();
    if (stored == null || !stored.hasSameBytes(record)) {
      state.getTransaction().put(createKey(id), record.copyToByteString());
      spilledCount += stored == null ? 1 : 0;
    }
  }

  private ByteString createKey(long id) {
    return layout.keyFactory().createKey(owner, id);
  }
}
