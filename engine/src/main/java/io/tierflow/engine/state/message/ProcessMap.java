package io.tierflow.engine.state.message;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.state.SlotRecords;
import io.tierflow.engine.state.instance.SpillMap;
import io.tierflow.runtime.SmallMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a correlation key stores per process id. A few entries are part of the owner's record. More
 * move to pages, by the hash of the id, so that a step of one process reads and writes one page.
 * Unlike those of a {@link SpillMap}, all entries can be read in one transaction.
 *
 * @param <V> an entry
 */
final class ProcessMap<V> {
  static final int PAGE_COUNT = Integer.SIZE;

  private static final int MAX_INLINE_COUNT = 16;
  private static final int PAGE_CAPACITY_BYTES = 512;

  /** Replaces the number of inline entries, and is followed by the mask of the stored pages. */
  private static final int PAGED = -1;

  /** Names the records of one map. */
  interface PageOwner {
    ByteString createPageKey(int page);
  }

  /** How the entries of one map are stored. */
  interface Layout<V> {
    String getProcessId(V entry);

    V decodeEntry(RecordReader reader, boolean isInPage);

    void encodeEntry(V entry, RecordWriter writer, boolean isInPage);
  }

  private final SlotRecords state;
  private final Layout<V> layout;
  private final PageOwner owner;
  private final SmallMap<String, V> entries = new SmallMap<>();

  /** One bit per page that has a record. Without any, the entries are inline. */
  private int storedPages;

  /** The stored form of the pages that were read. */
  private Map<Integer, RecordSection> loadedPages = Map.of();

  private int unloadedPages;

  ProcessMap(SlotRecords state, Layout<V> layout, PageOwner owner, RecordReader reader) {
    this.state = state;
    this.layout = layout;
    this.owner = owner;
    int count = reader.readInt();
    if (count == PAGED) {
      storedPages = reader.readFixedInt();
      unloadedPages = storedPages;
      loadedPages = new LinkedHashMap<>();
    } else {
      decodeEntries(reader, count, false);
    }
  }

  /** {@link String#hashCode} is specified, so a stored entry stays in its page. */
  static int getPage(String processId) {
    return (processId.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(PAGE_COUNT - 1);
  }

  boolean isPaged() {
    return storedPages != 0;
  }

  boolean isEmpty() {
    return entries.isEmpty() && unloadedPages == 0;
  }

  /** Returns one bit per stored page whose entries are not in memory. */
  int getUnloadedPages() {
    return unloadedPages;
  }

  @Nullable V findEntry(String processId) {
    if (unloadedPages != 0) {
      loadPages(1 << getPage(processId));
    }
    return entries.findValue(processId);
  }

  /** Adds an entry for which {@link #findEntry} has returned null. */
  void addEntry(V entry) {
    entries.addEntry(layout.getProcessId(entry), entry);
  }

  /** Removes an entry that is in memory. */
  void removeEntry(String processId) {
    entries.removeKey(processId);
  }

  /** Returns a live view of the entries that are in memory. The caller may only remove entries. */
  SmallMap<String, V> getLoadedEntries() {
    return entries;
  }

  SmallMap<String, V> loadAllEntries() {
    loadPages(unloadedPages);
    return entries;
  }

  /** Reads the pages whose bits are set in {@code pageMask}, in one round. */
  void loadPages(int pageMask) {
    int missingPages = pageMask & unloadedPages;
    if (missingPages == 0) {
      return;
    }
    state.getBudget().chargeRead();
    for (int pages = missingPages; pages != 0; pages &= pages - 1) {
      state.getTransaction().prefetchKey(owner.createPageKey(Integer.numberOfTrailingZeros(pages)));
    }
    for (int pages = missingPages; pages != 0; pages &= pages - 1) {
      int page = Integer.numberOfTrailingZeros(pages);
      RecordSection record =
          RecordSection.of(requireNonNull(state.getTransaction().get(owner.createPageKey(page))));
      RecordReader reader = new RecordReader(record);
      decodeEntries(reader, reader.readInt(), true);
      loadedPages.put(page, record);
    }
    unloadedPages &= ~missingPages;
  }

  /** Writes the pages that changed, and adds the rest to the owner's record. */
  void saveEntries(RecordWriter writer) {
    if (isPaged() || entries.getSize() > MAX_INLINE_COUNT) {
      savePages();
    }
    if (isPaged()) {
      writer.writeLong(PAGED);
      writer.writeFixedInt(storedPages);
    } else {
      writer.writeLong(entries.getSize());
      for (int index = 0; index < entries.getSize(); index++) {
        layout.encodeEntry(entries.getValue(index), writer, false);
      }
    }
  }

  private void savePages() {
    Map<Integer, List<V>> entriesByPage = new LinkedHashMap<>();
    loadedPages.keySet().forEach(page -> entriesByPage.put(page, new ArrayList<>()));
    for (V entry : entries.listValues()) {
      entriesByPage
          .computeIfAbsent(getPage(layout.getProcessId(entry)), _ -> new ArrayList<>())
          .add(entry);
    }
    entriesByPage.forEach(this::savePage);
  }

  private void savePage(int page, List<V> pageEntries) {
    if (pageEntries.isEmpty()) {
      state.getTransaction().delete(owner.createPageKey(page));
      storedPages &= ~(1 << page);
      return;
    }
    RecordWriter writer =
        new RecordWriter(state.getTransaction().getFeatureLevel(), PAGE_CAPACITY_BYTES);
    writer.writeLong(pageEntries.size());
    pageEntries.forEach(entry -> layout.encodeEntry(entry, writer, true));
    RecordSection record = writer.toSection();
    if (!record.hasSameBytes(loadedPages.getOrDefault(page, RecordSection.EMPTY))) {
      state.getTransaction().put(owner.createPageKey(page), record.copyToByteString());
    }
    storedPages |= 1 << page;
  }

  private void decodeEntries(RecordReader reader, int count, boolean isInPage) {
    for (int remaining = count; remaining > 0; remaining--) {
      addEntry(layout.decodeEntry(reader, isInPage));
    }
  }
}
