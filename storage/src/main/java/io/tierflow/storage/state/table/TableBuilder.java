package io.tierflow.storage.state.table;

import static io.tierflow.storage.state.table.BlockBuilder.NO_TRAILER;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Writes one table file that RocksDB can ingest, from records in ascending key order. */
public final class TableBuilder implements AutoCloseable {
  private static final int DATA_RESTART_INTERVAL = 16;
  private static final int SESSION_ID_LENGTH = 20;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final BlockWriter writer;
  private final BlockBuilder data = new BlockBuilder(DATA_RESTART_INTERVAL, true);
  private final BlockBuilder index = new BlockBuilder(1, false);
  private final BlockBuilder rangeDeletions = new BlockBuilder(1, true);
  private long[] hashes = new long[1024];
  private byte[] lastKey = {};
  private boolean hasUnhashableKey;
  private int recordCount;
  private int deletionCount;
  private int rangeCount;
  private int dataBlockCount;
  private long keyBytes;
  private long valueBytes;

  public TableBuilder(Path file) throws IOException {
    writer = new BlockWriter(file, RANDOM.nextInt() | 1);
  }

  /** Returns the buffer that the caller must fill with the value before any other call. */
  public ByteBuffer addRecord(byte[] key, int sizeBytes) {
    int valueOffset = addEntry(key, TableFormat.VALUE_TYPE, sizeBytes);
    return ByteBuffer.wrap(data.getArray(), valueOffset, sizeBytes);
  }

  public void addDeletion(byte[] key) {
    addEntry(key, TableFormat.DELETION_TYPE, 0);
    deletionCount++;
  }

  /** The ranges are disjoint and ascending. They do not affect the records of this file. */
  public void addRangeDeletion(byte[] start, byte[] end) {
    rangeDeletions.addEntry(start, TableFormat.RANGE_DELETION_TYPE, end);
    rangeCount++;
    countEntry(start, end.length);
  }

  /** Completes and syncs the file. */
  public void finishTable() throws IOException {
    if (!data.isEmpty()) {
      writeDataBlock(lastKey);
    }
    SortedMap<String, byte[]> properties = describeRecords();
    SortedMap<String, byte[]> handles = new TreeMap<>();
    long startBytes = writer.getSizeBytes();
    if (recordCount > 0 && !hasUnhashableKey) {
      byte[] filter = FilterBlock.buildBlock(hashes, recordCount);
      handles.put(TableFormat.FILTER_BLOCK, writer.writeBlock(ByteBuffer.wrap(filter)));
      properties.put("rocksdb.filter.policy", "bloomfilter".getBytes(US_ASCII));
      properties.put("rocksdb.filter.size", encodeNumber(filter.length));
      properties.put("rocksdb.num.filter_entries", encodeNumber(recordCount));
      startBytes = writer.getSizeBytes();
    }
    handles.put(TableFormat.INDEX_BLOCK, writer.writeBlock(index.finishBlock()));
    properties.put("rocksdb.index.size", encodeNumber(writer.getSizeBytes() - startBytes));
    if (rangeCount > 0) {
      handles.put(
          TableFormat.RANGE_DELETION_BLOCK, writer.writeBlock(rangeDeletions.finishBlock()));
    }
    handles.put(TableFormat.PROPERTIES_BLOCK, writer.writeBlock(buildMetaBlock(properties)));
    writer.finishFile(buildMetaBlock(handles));
  }

  public boolean hasRecords() {
    return recordCount > 0;
  }

  private int addEntry(byte[] key, int type, int sizeBytes) {
    if (recordCount > 0 && Arrays.compareUnsigned(lastKey, key) >= 0) {
      throw new IllegalArgumentException("The key does not follow the previous key");
    }
    // A large value gets its own block, so that reading its neighbours does not read it too.
    if (!data.isEmpty() && data.getSizeBytes() + sizeBytes >= TableFormat.DATA_BLOCK_BYTES) {
      try {
        writeDataBlock(createSeparator(lastKey, key));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    if (recordCount == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * recordCount);
    }
    hashes[recordCount++] = KeyHash.computeHash(key);
    hasUnhashableKey |= key.length > KeyHash.MAX_KEY_BYTES;
    lastKey = key;
    countEntry(key, sizeBytes);
    return data.reserveEntry(key, type, sizeBytes);
  }

  private void countEntry(byte[] key, int sizeBytes) {
    keyBytes += key.length + TableFormat.KEY_TRAILER_BYTES;
    valueBytes += sizeBytes;
  }

  private void writeDataBlock(byte[] separator) throws IOException {
    index.addEntry(separator, NO_TRAILER, writer.writeBlock(data.finishBlock()));
    dataBlockCount++;
  }

  /** Returns a short key that is at least {@code lower} and below {@code upper}. */
  private static byte[] createSeparator(byte[] lower, byte[] upper) {
    int offset = Arrays.mismatch(lower, upper) + 1;
    if (offset >= lower.length || lower[offset] == -1) {
      return lower;
    }
    byte[] separator = Arrays.copyOf(lower, offset + 1);
    separator[offset]++;
    return separator;
  }

  private SortedMap<String, byte[]> describeRecords() {
    SortedMap<String, byte[]> properties = new TreeMap<>();
    Map.<String, Number>ofEntries(
            Map.entry("rocksdb.column.family.id", Integer.MAX_VALUE),
            Map.entry("rocksdb.data.block.restart.interval", DATA_RESTART_INTERVAL),
            Map.entry("rocksdb.data.size", writer.getSizeBytes()),
            Map.entry("rocksdb.deleted.keys", deletionCount + rangeCount),
            Map.entry("rocksdb.format.version", TableFormat.VERSION),
            Map.entry("rocksdb.index.block.restart.interval", 1),
            Map.entry(TableFormat.INDEX_LACKS_KEY_TRAILERS_PROPERTY, 1),
            Map.entry(TableFormat.INDEX_LACKS_VALUE_SIZES_PROPERTY, 1),
            Map.entry("rocksdb.key.largest.seqno", 0),
            Map.entry("rocksdb.key.smallest.seqno", 0),
            Map.entry(TableFormat.DATA_BLOCK_COUNT_PROPERTY, dataBlockCount),
            Map.entry("rocksdb.num.entries", recordCount + rangeCount),
            Map.entry("rocksdb.num.range-deletions", rangeCount),
            Map.entry("rocksdb.original.file.number", 1),
            Map.entry("rocksdb.raw.key.size", keyBytes),
            Map.entry("rocksdb.raw.value.size", valueBytes),
            Map.entry("rocksdb.tail.start.offset", writer.getSizeBytes()))
        .forEach((name, number) -> properties.put(name, encodeNumber(number.longValue())));
    Map.of(
            "rocksdb.block.based.table.index.type",
            "\0\0\0\0",
            "rocksdb.block.based.table.prefix.filtering",
            "0",
            TableFormat.WHOLE_KEY_FILTER_PROPERTY,
            "1",
            "rocksdb.comparator",
            "leveldb.BytewiseComparator",
            "rocksdb.creating.db.identity",
            "Tierflow",
            "rocksdb.creating.session.identity",
            createSessionId(),
            "rocksdb.external_sst_file.global_seqno",
            "\0\0\0\0\0\0\0\0",
            "rocksdb.external_sst_file.version",
            "\2\0\0\0")
        .forEach((name, text) -> properties.put(name, text.getBytes(US_ASCII)));
    properties.put(TableFormat.COMPRESSION_PROPERTY, TableFormat.NO_COMPRESSION.getBytes(US_ASCII));
    return properties;
  }

  /** RocksDB derives the file's unique id and the keys of its cached blocks from this. */
  private static String createSessionId() {
    return RANDOM
        .ints(SESSION_ID_LENGTH, 0, Character.MAX_RADIX)
        .mapToObj(digit -> Integer.toString(digit, Character.MAX_RADIX))
        .collect(Collectors.joining())
        .toUpperCase(Locale.ROOT);
  }

  private static byte[] encodeNumber(long number) {
    ByteBuffer encoded = TableFormat.writeVarint(ByteBuffer.allocate(Long.BYTES + 2), number);
    return Arrays.copyOf(encoded.array(), encoded.position());
  }

  private static ByteBuffer buildMetaBlock(SortedMap<String, byte[]> entries) {
    BlockBuilder block = new BlockBuilder(1, true);
    entries.forEach((name, value) -> block.addEntry(name.getBytes(US_ASCII), NO_TRAILER, value));
    return block.finishBlock();
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
