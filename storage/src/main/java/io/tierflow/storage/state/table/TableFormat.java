package io.tierflow.storage.state.table;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Version 6 of the block-based table format, with CRC32C and without compression. A file is its
 * data blocks, the meta blocks, a block that names those, and a footer. Integers are little-endian.
 */
public final class TableFormat {
  public static final int VERSION = 6;
  public static final int DATA_BLOCK_BYTES = 4 << 10;

  static final long MAGIC = 0x88E241B785F4CFF7L;
  static final int EXTENDED_MAGIC = 0x007A003E;
  static final byte CRC32C_TYPE = 1;

  static final int FOOTER_BYTES = 53;
  static final int FOOTER_EXTENDED_MAGIC = 1;
  static final int FOOTER_CHECKSUM = 5;
  static final int FOOTER_CHECKSUM_SALT = 9;
  static final int FOOTER_META_INDEX_SIZE = 13;
  static final int FOOTER_VERSION = 41;
  static final int FOOTER_MAGIC = 45;

  /** Each block is followed by its compression type, which is 0 for none, and a checksum. */
  static final int BLOCK_TRAILER_BYTES = 5;

  /** Each key of a record is followed by its type in one byte and a sequence number in seven. */
  static final int KEY_TRAILER_BYTES = 8;

  static final int DELETION_TYPE = 0;
  static final int VALUE_TYPE = 1;
  static final int RANGE_DELETION_TYPE = 15;

  static final String FILTER_BLOCK = "fullfilter.rocksdb.BuiltinBloomFilter";
  static final String INDEX_BLOCK = "rocksdb.index";
  static final String PROPERTIES_BLOCK = "rocksdb.properties";
  static final String RANGE_DELETION_BLOCK = "rocksdb.range_del";

  static final String COMPRESSION_PROPERTY = "rocksdb.compression";
  static final String NO_COMPRESSION = "NoCompression";
  static final String WHOLE_KEY_FILTER_PROPERTY = "rocksdb.block.based.table.whole.key.filtering";
  static final String DATA_BLOCK_COUNT_PROPERTY = "rocksdb.num.data.blocks";
  static final String INDEX_LACKS_KEY_TRAILERS_PROPERTY = "rocksdb.index.key.is.user.key";
  static final String INDEX_LACKS_VALUE_SIZES_PROPERTY = "rocksdb.index.value.is.delta.encoded";

  private static final int CHECKSUM_MASK = 0xA282EAD8;

  private TableFormat() {}

  /** Covers the remainder of {@code block}, and the compression type 0. */
  static int computeBlockChecksum(ByteBuffer block, int salt, long fileOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(block);
    checksum.update(0);
    return finishChecksum(checksum, salt, fileOffset);
  }

  /** The checksum's own field in {@code footer} must be 0. */
  static int computeFooterChecksum(ByteBuffer footer, int salt, long fileOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(footer);
    return finishChecksum(checksum, salt, fileOffset);
  }

  /** {@code salt} and {@code fileOffset} make a block invalid anywhere else. */
  private static int finishChecksum(CRC32C checksum, int salt, long fileOffset) {
    int masked = Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK;
    return masked + (salt ^ ((int) fileOffset + (int) (fileOffset >>> Integer.SIZE)));
  }

  /** Returns the end of a block's entries, which the offsets of its restart points follow. */
  static int findEntriesEnd(ByteBuffer block) {
    return block.limit() - Integer.BYTES * (getRestartCount(block) + 1);
  }

  static int getRestartCount(ByteBuffer block) {
    return block.getInt(block.limit() - Integer.BYTES);
  }

  /** The four highest bits of the restart count select other layouts of a block's entries. */
  static boolean hasPlainLayout(ByteBuffer block) {
    return getRestartCount(block) >>> 28 == 0;
  }

  static long readVarint(ByteBuffer source) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = source.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  static ByteBuffer writeVarint(ByteBuffer target, long value) {
    long rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      target.put((byte) (rest | 0x80));
    }
    return target.put((byte) rest);
  }
}
