package io.tierflow.storage.state.table;

import static io.tierflow.storage.state.table.BlockBuilder.NO_TRAILER;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes one table file that RocksDB can read, from records in ascending key order. */
public final class TableBuilder implements AutoCloseable {
  static final int DATA_RESTART_INTERVAL = 16;
  private static final int SESSION_ID_LENGTH = 20;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A lookup probes the filters of many newer runs, which hold few of the keys. */
  public enum Origin {
    /** The ingestion gives the whole file one sequence number, so those in it are 0. */
    FLUSH(16),
    MERGE(16),
    FULL_MERGE(TableFormat.FILTER_BITS_PER_KEY);

    private final int filterBitsPerKey;

    Origin(int filterBitsPerKey) {
      this.filterBitsPerKey = filterBitsPerKey;
    }
  }

  private final Path file;
  private final Origin origin;
  private final long tableId = RANDOM.nextLong(1, 1L << 62);
  private final BlockWriter writer;
  private final @Nullable BlockCompression compression;
  private final BlockBuilder data = new BlockBuilder(DATA_RESTART_INTERVAL, true);
  private final BlockBuilder index = new BlockBuilder(1, false);
  private final BlockBuilder rangeDeletions = new BlockBuilder(1, true);
  private final TableBounds bounds = new TableBounds();
  private long[] hashes = new long[1024];
  private byte[] lastKey = new byte[64];
  private int lastKeyBytes;
  private long lastTrailer;
  private boolean hasUnhashableKey;
  private int recordCount;
  private int deletionCount;
  private int rangeCount;
  private int dataBlockCount;
  private long totalKeyBytes;
  private long totalValueBytes;

  public TableBuilder(Path file, Origin origin, boolean compressesBlocks) throws IOException {
    compression = compressesBlocks ? new BlockCompression() : null;
    this.file = file;
    this.origin = origin;
    writer = new BlockWriter(file, RANDOM.nextInt() | 1);
  }

  /**
   * Adds the value or the deletion of the key at the start of {@code key}. Returns the offset in
   * {@link #getBlockArray} to which the caller must copy the value before any other call.
   */
  public int addRecord(byte[] key, int keyBytes, long trailer, int valueBytes) throws IOException {
    int commonBytes = recordCount == 0 ? 0 : countCommonBytes(key, keyBytes);
    if (recordCount == 0) {
      bounds.addKey(Arrays.copyOf(key, keyBytes), trailer);
    } else if (data.getSizeBytes() + valueBytes >= TableFormat.DATA_BLOCK_BYTES) {
      // A large value gets its own block, so that reading its neighbours does not read it too.
      writeDataBlock(createSeparator(commonBytes));
    }
    if (recordCount == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * recordCount);
    }
    hashes[recordCount++] = KeyHash.computeHash(key, keyBytes);
    hasUnhashableKey |= keyBytes > KeyHash.MAX_KEY_BYTES;
    deletionCount += (byte) trailer == TableFormat.DELETION_TYPE ? 1 : 0;
    if (keyBytes > lastKey.length) {
      lastKey = Arrays.copyOf(lastKey, 2 * keyBytes);
    }
    System.arraycopy(key, 0, lastKey, 0, keyBytes);
    lastKeyBytes = keyBytes;
    lastTrailer = trailer;
    countEntry(keyBytes, trailer, valueBytes);
    return data.reserveEntry(key, keyBytes, commonBytes, trailer, valueBytes);
  }

  public byte[] getBlockArray() {
    return data.getArray();
  }

  /** The ranges are disjoint and ascending. Each deletes the records below its sequence number. */
  public void addRangeDeletion(byte[] start, byte[] end, long sequence) {
    long trailer = TableFormat.createTrailer(sequence, TableFormat.RANGE_DELETION_TYPE);
    rangeDeletions.addEntry(start, trailer, end);
    rangeCount++;
    bounds.addKey(start, trailer);
    bounds.addKey(end, TableFormat.RANGE_END_TRAILER);
    countEntry(start.length, trailer, end.length);
  }

  long getSizeBytes() {
    return writer.getSizeBytes();
  }

  /** Completes and syncs the file, which has at least one record or range. */
  public TableSummary finishTable() throws IOException {
    if (recordCount > 0) {
      byte[] key = Arrays.copyOf(lastKey, lastKeyBytes);
      bounds.addKey(key, lastTrailer);
      writeDataBlock(key);
    }
    SortedMap<String, byte[]> properties = describeRecords();
    SortedMap<String, byte[]> handles = new TreeMap<>();
    long startBytes = writer.getSizeBytes();
    if (recordCount > 0 && !hasUnhashableKey) {
      byte[] filter = FilterBlock.buildBlock(hashes, recordCount, origin.filterBitsPerKey);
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
    return new TableSummary(
        file,
        writer.getSizeBytes(),
        bounds.encodeSmallestKey(),
        bounds.encodeLargestKey(),
        bounds.getSmallestSequence(),
        bounds.getLargestSequence(),
        recordCount,
        tableId);
  }

  public boolean hasRecords() {
    return recordCount > 0;
  }

  private int countCommonBytes(byte[] key, int keyBytes) {
    int offset = Arrays.mismatch(lastKey, 0, lastKeyBytes, key, 0, keyBytes);
    if (offset < 0
        || offset == keyBytes
        || (offset < lastKeyBytes && Byte.compareUnsigned(lastKey[offset], key[offset]) > 0)) {
      throw new IllegalArgumentException("The key does not follow the previous key");
    }
    return offset;
  }

  private void countEntry(int keyBytes, long trailer, int valueBytes) {
    totalKeyBytes += keyBytes + TableFormat.KEY_TRAILER_BYTES;
    totalValueBytes += valueBytes;
    bounds.addSequence(trailer >>> Byte.SIZE);
  }

  private void writeDataBlock(byte[] separator) throws IOException {
    ByteBuffer block = data.finishBlock();
    ByteBuffer compressed = compression == null ? null : compression.compressBlock(block);
    index.addEntry(
        separator,
        NO_TRAILER,
        compressed == null
            ? writer.writeBlock(block)
            : writer.writeBlock(compressed, TableFormat.LZ4_BLOCK_TYPE));
    dataBlockCount++;
  }

  /** Returns a short key that is at least the last key, and below the next. */
  private byte[] createSeparator(int commonBytes) {
    int offset = commonBytes + 1;
    if (offset >= lastKeyBytes || lastKey[offset] == -1) {
      return Arrays.copyOf(lastKey, lastKeyBytes);
    }
    byte[] separator = Arrays.copyOf(lastKey, offset + 1);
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
            Map.entry("rocksdb.key.largest.seqno", bounds.getLargestSequence()),
            Map.entry("rocksdb.key.smallest.seqno", bounds.getSmallestSequence()),
            Map.entry(TableFormat.DATA_BLOCK_COUNT_PROPERTY, dataBlockCount),
            Map.entry("rocksdb.num.entries", recordCount + rangeCount),
            Map.entry("rocksdb.num.range-deletions", rangeCount),
            Map.entry("rocksdb.original.file.number", 1),
            Map.entry("rocksdb.raw.key.size", totalKeyBytes),
            Map.entry("rocksdb.raw.value.size", totalValueBytes),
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
            createSessionId())
        .forEach((name, text) -> properties.put(name, text.getBytes(US_ASCII)));
    if (origin == Origin.FLUSH) {
      properties.put("rocksdb.external_sst_file.global_seqno", new byte[Long.BYTES]);
      properties.put(TableFormat.INGESTION_VERSION_PROPERTY, new byte[] {2, 0, 0, 0});
    }
    String compressionName =
        compression == null ? TableFormat.NO_COMPRESSION : TableFormat.LZ4_COMPRESSION;
    properties.put(TableFormat.COMPRESSION_PROPERTY, compressionName.getBytes(US_ASCII));
    return properties;
  }

  /** RocksDB derives the file's unique id and the keys of its cached blocks from this. */
  private String createSessionId() {
    String digits = Long.toString(tableId, Character.MAX_RADIX).toUpperCase(Locale.ROOT);
    return "0".repeat(SESSION_ID_LENGTH - digits.length()) + digits;
  }

  private static byte[] encodeNumber(long number) {
    byte[] encoded = new byte[Long.BYTES + 2];
    return Arrays.copyOf(encoded, TableFormat.writeVarint(encoded, 0, number));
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
