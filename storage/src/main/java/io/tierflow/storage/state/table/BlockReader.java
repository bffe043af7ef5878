package io.tierflow.storage.state.table;

import static io.tierflow.storage.state.table.TableFormat.BLOCK_TRAILER_BYTES;
import static io.tierflow.storage.state.table.TableFormat.FOOTER_BYTES;
import static io.tierflow.storage.state.table.TableFormat.readVarint;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tierflow.storage.disk.NativeFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the blocks of one table file, and verifies their checksums. Thread-safe. */
final class BlockReader {
  /** {@code sizeBytes} excludes the block's trailer. */
  record Handle(long fileOffset, int sizeBytes) {
    static Handle read(ByteBuffer source) {
      return new Handle(readVarint(source), Math.toIntExact(readVarint(source)));
    }

    int getStoredBytes() {
      return sizeBytes + BLOCK_TRAILER_BYTES;
    }
  }

  private final NativeFile file;
  private final int checksumSalt;
  private final Map<String, ByteBuffer> metaBlockHandles;
  private final Map<String, ByteBuffer> properties;

  /** Throws if the file is unreadable, or has another format than {@link TableFormat}. */
  BlockReader(NativeFile file) throws IOException {
    this.file = file;
    long footerOffset = file.sizeBytes - FOOTER_BYTES;
    int metaIndexBytes;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment memory = arena.allocate(FOOTER_BYTES);
      ByteBuffer footer = memory.asByteBuffer().order(LITTLE_ENDIAN);
      if (!file.readBytes(footerOffset, memory.address(), FOOTER_BYTES, true)
          || !isValidFooter(footer, footerOffset)) {
        throw new IOException("The footer is corrupt, or has another format");
      }
      checksumSalt = footer.getInt(TableFormat.FOOTER_CHECKSUM_SALT);
      metaIndexBytes = footer.getInt(TableFormat.FOOTER_META_INDEX_SIZE);
    }
    metaBlockHandles =
        readEntries(
            new Handle(footerOffset - BLOCK_TRAILER_BYTES - metaIndexBytes, metaIndexBytes));
    properties = readEntries(requireMetaBlock(TableFormat.PROPERTIES_BLOCK));
    requireProperty(TableFormat.COMPRESSION_PROPERTY, TableFormat.NO_COMPRESSION);
    requireProperty(TableFormat.WHOLE_KEY_FILTER_PROPERTY, "1");
  }

  /**
   * Throws unless the entries of {@code block} have the only layout that {@link BlockCursor} reads.
   */
  static ByteBuffer requirePlainLayout(ByteBuffer block) throws IOException {
    if (!TableFormat.hasPlainLayout(block)) {
      throw new IOException("A block has an unsupported layout");
    }
    return block;
  }

  @Nullable Handle findMetaBlock(String name) {
    ByteBuffer encoded = metaBlockHandles.get(name);
    return encoded == null ? null : Handle.read(encoded.duplicate());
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
    return encoded == null ? 0 : readVarint(encoded.duplicate());
  }

  /** Blocks. {@code target} has at least the block's stored size. */
  ByteBuffer requireBlock(Handle handle, MemorySegment target) throws IOException {
    ByteBuffer block = readBlock(handle, target, true);
    if (block == null) {
      throw new IOException("The block at offset " + handle.fileOffset + " is damaged");
    }
    return block;
  }

  /** Returns null if the block is damaged, or is not cached and must not be waited for. */
  @Nullable ByteBuffer readBlock(Handle handle, MemorySegment target, boolean mayBlock) {
    ByteBuffer block = target.asSlice(0, handle.getStoredBytes()).asByteBuffer();
    if (!file.readBytes(handle.fileOffset, target.address(), block.limit(), mayBlock)) {
      return null;
    }
    int storedChecksum = block.order(LITTLE_ENDIAN).getInt(handle.sizeBytes + 1);
    boolean isUncompressed = block.get(handle.sizeBytes) == 0;
    int checksum =
        TableFormat.computeBlockChecksum(
            block.limit(handle.sizeBytes), checksumSalt, handle.fileOffset);
    return isUncompressed && checksum == storedChecksum ? block.rewind() : null;
  }

  private void requireProperty(String name, String expectedValue) throws IOException {
    if (!US_ASCII.encode(expectedValue).equals(properties.get(name))) {
      throw new IOException("The table property %s is not %s".formatted(name, expectedValue));
    }
  }

  private Map<String, ByteBuffer> readEntries(Handle handle) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      Map<String, ByteBuffer> entries = new HashMap<>();
      BlockCursor cursor =
          new BlockCursor(
              requirePlainLayout(requireBlock(handle, arena.allocate(handle.getStoredBytes()))));
      while (cursor.readNext()) {
        entries.put(new String(cursor.copyName(), US_ASCII), ByteBuffer.wrap(cursor.copyValue()));
      }
      return entries;
    }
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
