package io.tierflow.partition.compression;

import com.google.protobuf.ByteString;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the engine's records as they were before {@link BatchCompressor}. Limits on bytes apply to
 * the decompressed records. Dictionaries come only from the store, where they never change.
 */
public final class DecompressingReader implements KeyValueReader {
  /** A decoder takes about 40 KiB of native memory. */
  private static final int MAX_CACHED_DECODER_COUNT = 64;

  private final KeyValueReader store;
  private final IntConsumer missingDictionaryListener;
  private final Map<Integer, ValueDecoder> decodersById = new ConcurrentHashMap<>();
  private final Map<ByteString, ByteString> retainedDictionariesByKey = new ConcurrentHashMap<>();

  /**
   * @param missingDictionaryListener receives the id of a dictionary that {@code store} lacks, as
   *     it does once it is replaced or damaged. The read then finds nothing, and its result must be
   *     discarded.
   */
  public DecompressingReader(KeyValueReader store, IntConsumer missingDictionaryListener) {
    this.store = store;
    this.missingDictionaryListener = missingDictionaryListener;
  }

  /**
   * Scans {@code snapshot}, which is a view of this reader's store. The dictionaries still come
   * from the store, because a snapshot that is closed during a read appears empty.
   */
  public List<KeyValue> scanSnapshot(KeyValueReader snapshot, KeyRange range, int maxBytes) {
    List<KeyValue> page = snapshot.scan(List.of(range), Integer.MAX_VALUE, maxBytes).getFirst();
    return decodePage(snapshot, range, page, Integer.MAX_VALUE, maxBytes);
  }

  /**
   * Returns the keys of the stored dictionaries, and keeps their contents for the snapshots and
   * reads that outlast their deletion. Blocks.
   */
  public List<ByteString> retainDictionaries() {
    List<KeyValue> dictionaries =
        store
            .scan(List.of(ValueFormat.getDictionaryRange()), Integer.MAX_VALUE, Integer.MAX_VALUE)
            .getFirst();
    dictionaries.forEach(record -> retainedDictionariesByKey.put(record.key(), record.value()));
    return dictionaries.stream().map(KeyValue::key).toList();
  }

  /**
   * Returns the original of a {@code stored} value that needs a stored dictionary, or else null.
   */
  public @Nullable ByteString decodeDictionaryValue(ByteString stored) {
    return ValueFormat.hasMarker(stored)
            && ValueFormat.getDictionaryId(stored) != ValueFormat.EMPTY_DICTIONARY_ID
        ? decodeValue(stored)
        : null;
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    return decodeValue(store.get(key));
  }

  @Override
  public @Nullable ReadResult getIfCached(ByteString key) {
    ReadResult result = store.getIfCached(key);
    ByteString stored = result == null ? null : result.value();
    if (stored == null || !ValueFormat.hasMarker(stored)) {
      return result;
    }
    ValueDecoder decoder = findCachedDecoder(ValueFormat.getDictionaryId(stored));
    return decoder == null ? null : new ReadResult(decoder.decodeValue(stored));
  }

  @Override
  public List<@Nullable ByteString> getAll(List<ByteString> keys) {
    List<@Nullable ByteString> values = new ArrayList<>(store.getAll(keys));
    values.replaceAll(this::decodeValue);
    return values;
  }

  @Override
  public List<List<KeyValue>> scan(List<KeyRange> ranges, int maxCount, int maxBytes) {
    List<List<KeyValue>> pages = new ArrayList<>(store.scan(ranges, maxCount, maxBytes));
    for (int index = 0; index < pages.size(); index++) {
      pages.set(index, decodePage(store, ranges.get(index), pages.get(index), maxCount, maxBytes));
    }
    return pages;
  }

  private List<KeyValue> decodePage(
      KeyValueReader source, KeyRange range, List<KeyValue> page, int maxCount, int maxBytes) {
    List<KeyValue> records = new ArrayList<>(page.size());
    long decodedBytes = 0;
    for (int index = 0; index < page.size() && decodedBytes < maxBytes; index++) {
      ByteString key = page.get(index).key();
      ByteString value = decodeValue(page.get(index).value());
      if (value == null) {
        return List.of();
      }
      records.add(new KeyValue(key, value));
      decodedBytes += key.size() + value.size();
    }
    // A value that starts with the marker can be longer in the store. A page below both limits
    // would then wrongly state that the range has ended.
    if (decodedBytes < maxBytes
        && records.size() < maxCount
        && KeyValue.sumSizeBytes(page) >= maxBytes) {
      KeyRange rest = range.getRangeAfter(records.getLast().key());
      int restCount = maxCount - records.size();
      int restBytes = (int) (maxBytes - decodedBytes);
      List<KeyValue> restPage = source.scan(List.of(rest), restCount, restBytes).getFirst();
      records.addAll(decodePage(source, rest, restPage, restCount, restBytes));
    }
    return records;
  }

  private @Nullable ByteString decodeValue(@Nullable ByteString stored) {
    if (stored == null || !ValueFormat.hasMarker(stored)) {
      return stored;
    }
    int dictionaryId = ValueFormat.getDictionaryId(stored);
    ValueDecoder decoder = findCachedDecoder(dictionaryId);
    if (decoder == null) {
      decoder = loadDecoder(dictionaryId);
    }
    return decoder == null ? null : decoder.decodeValue(stored);
  }

  private @Nullable ValueDecoder findCachedDecoder(int dictionaryId) {
    return dictionaryId == ValueFormat.EMPTY_DICTIONARY_ID
        ? ValueDecoder.WITHOUT_DICTIONARY
        : decodersById.get(dictionaryId);
  }

  private @Nullable ValueDecoder loadDecoder(int dictionaryId) {
    ByteString key = ValueFormat.createDictionaryKey(dictionaryId);
    ByteString dictionary = retainedDictionariesByKey.getOrDefault(key, store.get(key));
    if (dictionary == null) {
      missingDictionaryListener.accept(dictionaryId);
      return null;
    }
    if (decodersById.size() >= MAX_CACHED_DECODER_COUNT) {
      decodersById.keySet().stream().min(Integer::compare).ifPresent(decodersById::remove);
    }
    ValueDecoder decoder = new ValueDecoder(dictionary);
    decodersById.put(dictionaryId, decoder);
    return decoder;
  }
}
