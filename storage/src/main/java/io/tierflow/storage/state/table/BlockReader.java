package io.tierflow.storage.state.table;

import static io.tierflow.storage.state.table.TableFormat.BLOCK_TRAILER_BYTES;
import static io.tierflow.storage.state.table.TableFormat.FOOTER_BYTES;
import static io.tierflow.storage.state.table.TableFormat.readVarint;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tierflow.storage.disk.NativeFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the blocks of one table file, and verifies their checksums. Thread-safe. */
final class BlockReader {
  /** {@code sizeBytes} excludes the block's trailer. */
  record Handle(long fileOffset, int sizeBytes) {
    static Handle read(ByteBuffer source, int offset) {
      long sizeBytes = readVarint(source, TableFormat.skipVarint(source, offset));
      return new Handle(readVarint(source, offset), Math.toIntExact(sizeBytes));
    }

    int getStoredBytes() {
      return sizeBytes + BLOCK_TRAILER_BYTES;
    }
  }

  /** Returns a block without its trailer, in little-endian order. */
  interface BlockLoader {
    ByteBuffer loadBlock(Handle handle) throws IOException;
  }

  private final NativeFile file;
  private final int checksumSalt;
  private final Map<String, ByteBuffer> metaBlockHandles;
  private final Map<String, ByteBuffer> properties;

  /** Throws if the file is unreadable, or has another format than {@link TableFormat}. */
  BlockReader(NativeFile file) throws IOException {
    this.file = file;
    long footerOffset = file.sizeBytes - FOOTER_BYTES;
    ByteBuffer footer = ByteBuffer.allocate(FOOTER_BYTES).order(LITTLE_ENDIAN);
    if (!file.readBytes(footerOffset, footer.array(), FOOTER_BYTES, true)
        || !isValidFooter(footer, footerOffset)) {
      throw new IOException("The footer is corrupt, or has another format");
    }
    checksumSalt = footer.getInt(TableFormat.FOOTER_CHECKSUM_SALT);
    int metaIndexBytes = footer.getInt(TableFormat.FOOTER_META_INDEX_SIZE);
    metaBlockHandles =
        readEntries(
            new Handle(footerOffset - BLOCK_TRAILER_BYTES - metaIndexBytes, metaIndexBytes));
    properties = readEntries(requireMetaBlock(TableFormat.PROPERTIES_BLOCK));
    if (!hasProperty(TableFormat.COMPRESSION_PROPERTY, TableFormat.LZ4_COMPRESSION)) {
      requireProperty(TableFormat.COMPRESSION_PROPERTY, TableFormat.NO_COMPRESSION);
    }
    requireProperty(TableFormat.WHOLE_KEY_FILTER_PROPERTY, "1");
  }

  static void requirePlainLayout(boolean hasPlainLayout) throws IOException {
    if (!hasPlainLayout) {
      throw new IOException("A block has an unsupported layout");
    }
  }

  @Nullable Handle findMetaBlock(String name) {
    ByteBuffer encoded = metaBlockHandles.get(name);
    return encoded == null ? null : Handle.read(encoded, 0);
  }

  Handle requireMetaBlock(String name) throws IOException {
    Handle handle = findMetaBlock(name);
    if (handle == null) {
      throw new IOException("The block " + name + " is missing");
    }
    return handle;
  }

  /** An absent property is 0. */
  long getNumericProperty(String name) {
    ByteBuffer encoded = properties.get(name);
    return encoded == null ? 0 : readVarint(encoded, 0);
  }

  /** The entries of an ingested file have the sequence number 0, and the manifest the real one. */
  long getBaseSequence(MergeInput description) {
    return properties.containsKey(TableFormat.INGESTION_VERSION_PROPERTY)
        ? description.largestSequence()
        : 0;
  }

  /** Returns null if the table has only deleted ranges. */
  @Nullable SearchableBlock loadIndex(BlockLoader loader) throws IOException {
    long blockCount = getNumericProperty(TableFormat.DATA_BLOCK_COUNT_PROPERTY);
    if (blockCount == 0) {
      return null;
    }
    SearchableBlock index =
        new SearchableBlock(
            loader.loadBlock(requireMetaBlock(TableFormat.INDEX_BLOCK)),
            getNumericProperty(TableFormat.INDEX_LACKS_KEY_TRAILERS_PROPERTY) == 0
                ? TableFormat.KEY_TRAILER_BYTES
                : 0,
            getNumericProperty(TableFormat.INDEX_LACKS_VALUE_SIZES_PROPERTY) == 0);
    if (index.entryCount != blockCount) {
      throw new IOException("The index does not have one restart point per data block");
    }
    return index;
  }

  /** Blocks. {@code target} has the block's stored size. */
  ByteBuffer requireBlock(Handle handle, MemorySegment target) throws IOException {
    if (!file.readBytes(handle.fileOffset, target.address(), handle.getStoredBytes(), true)) {
      throw createDamageException(handle);
    }
    requireIntact(handle, target.asByteBuffer());
    requirePlainLayout(target.asByteBuffer().get(handle.sizeBytes) == TableFormat.PLAIN_BLOCK_TYPE);
    return target.asByteBuffer().limit(handle.sizeBytes).order(LITTLE_ENDIAN);
  }

  /** Blocks. Returns the meta block with its trailer. */
  byte[] requireBlock(Handle handle) throws IOException {
    byte[] block = new byte[handle.getStoredBytes()];
    if (!readBlock(handle, block, true)) {
      throw createDamageException(handle);
    }
    requirePlainLayout(block[handle.sizeBytes] == TableFormat.PLAIN_BLOCK_TYPE);
    return block;
  }

  /** Blocks. */
  BlockCursor openCursor(Handle handle) throws IOException {
    BlockCursor cursor = new BlockCursor();
    requirePlainLayout(cursor.openBlock(requireBlock(handle), 0, handle.sizeBytes));
    return cursor;
  }

  /** Returns false if the block is damaged, or is not cached and must not be waited for. */
  boolean readBlock(Handle handle, byte[] target, boolean mayBlock) {
    return file.readBytes(handle.fileOffset, target, handle.getStoredBytes(), mayBlock)
        && isIntact(handle, ByteBuffer.wrap(target));
  }

  /** The block starts at the position of {@code source}. */
  void requireIntact(Handle handle, ByteBuffer source) throws IOException {
    if (!isIntact(handle, source)) {
      throw createDamageException(handle);
    }
  }

  private boolean isIntact(Handle handle, ByteBuffer source) {
    int end = source.position() + handle.sizeBytes;
    byte type = source.get(end);
    int storedChecksum = source.order(LITTLE_ENDIAN).getInt(end + 1);
    return storedChecksum
        == TableFormat.computeBlockChecksum(
            source.limit(end), type, checksumSalt, handle.fileOffset);
  }

  private static IOException createDamageException(Handle handle) {
    return new IOException("The block at offset " + handle.fileOffset + " is damaged");
  }

  private boolean hasProperty(String name, String expectedValue) {
    return US_ASCII.encode(expectedValue).equals(properties.get(name));
  }

  private void requireProperty(String name, String expectedValue) throws IOException {
    if (!hasProperty(name, expectedValue)) {
      throw new IOException("The table property %s is not %s".formatted(name, expectedValue));
    }
  }

  private Map<String, ByteBuffer> readEntries(Handle handle) throws IOException {
    Map<String, ByteBuffer> entries = new HashMap<>();
    for (BlockCursor cursor = openCursor(handle); cursor.readNext(); ) {
      entries.put(new String(cursor.copyName(), US_ASCII), ByteBuffer.wrap(cursor.copyValue()));
    }
    return entries;
  }

  private static boolean isValidFooter(ByteBuffer footer, long footerOffset) {
    int storedChecksum = footer.getInt(TableFormat.FOOTER_CHECKSUM);
    int salt = footer.getInt(TableFormat.FOOTER_CHECKSUM_SALT);
    return footer.get(0) == TableFormat.CRC32C_TYPE
        && footer.getInt(TableFormat.FOOTER_VERSION) == TableFormat.VERSION
        && footer.getLong(TableFormat.FOOTER_MAGIC) == TableFormat.MAGIC
        && storedChecksum
            == TableFormat.computeFooterChecksum(
                footer.putInt(TableFormat.FOOTER_CHECKSUM, 0), salt, footerOffset);
  }
}
