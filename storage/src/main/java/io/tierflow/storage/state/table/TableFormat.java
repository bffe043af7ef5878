package io.tierflow.storage.state.table;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Version 6 of the block-based table format, with CRC32C, and with plain or LZ4 data blocks. A file
 * is its data blocks, the meta blocks, a block that names those, and a footer. Integers are
 * little-endian.
 */
public final class TableFormat {
  public static final int VERSION = 6;
  public static final int DATA_BLOCK_BYTES = 4 << 10;
  public static final int FILTER_BITS_PER_KEY = 10;

  static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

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

  /** Each block is followed by its compression type and a checksum. */
  static final int BLOCK_TRAILER_BYTES = 5;

  static final byte PLAIN_BLOCK_TYPE = 0;
  static final byte LZ4_BLOCK_TYPE = 4;

  /** Each key of a record is followed by its type in one byte and a sequence number in seven. */
  static final int KEY_TRAILER_BYTES = 8;

  public static final int DELETION_TYPE = 0;
  public static final int VALUE_TYPE = 1;
  static final int RANGE_DELETION_TYPE = 15;

  /** The trailer of a file's largest key if that is the exclusive end of a deleted range. */
  static final long RANGE_END_TRAILER = -1L << Byte.SIZE | RANGE_DELETION_TYPE;

  static final String FILTER_BLOCK = "fullfilter.rocksdb.BuiltinBloomFilter";
  static final String INDEX_BLOCK = "rocksdb.index";
  static final String PROPERTIES_BLOCK = "rocksdb.properties";
  static final String RANGE_DELETION_BLOCK = "rocksdb.range_del";

  static final String COMPRESSION_PROPERTY = "rocksdb.compression";
  static final String NO_COMPRESSION = "NoCompression";
  static final String LZ4_COMPRESSION = "LZ4";
  static final String WHOLE_KEY_FILTER_PROPERTY = "rocksdb.block.based.table.whole.key.filtering";
  static final String INGESTION_VERSION_PROPERTY = "rocksdb.external_sst_file.version";
  static final String DATA_BLOCK_COUNT_PROPERTY = "rocksdb.num.data.blocks";
  static final String INDEX_LACKS_KEY_TRAILERS_PROPERTY = "rocksdb.index.key.is.user.key";
  static final String INDEX_LACKS_VALUE_SIZES_PROPERTY = "rocksdb.index.value.is.delta.encoded";

  private static final int UNIFORM_KEYS_FLAG = 1 << 29;
  private static final int CHECKSUM_MASK = 0xA282EAD8;

  private TableFormat() {}

  /** Covers the remainder of {@code block}, and its compression type. */
  static int computeBlockChecksum(ByteBuffer block, byte type, int salt, long fileOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(block);
    checksum.update(type);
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

  static long createTrailer(long sequence, int type) {
    return sequence << Byte.SIZE | type;
  }

  static ByteBuffer wrapBlock(byte[] storedBlock) {
    return ByteBuffer.wrap(storedBlock, 0, storedBlock.length - BLOCK_TRAILER_BYTES)
        .order(LITTLE_ENDIAN);
  }

  /** A block's entries are followed by the offsets of its restart points, and then their count. */
  static int findEntriesEnd(int blockBytes, int restartCount) {
    return blockBytes - Integer.BYTES * (restartCount + 1);
  }

  /**
   * The four highest bits of a block's last integer are flags. One is a hint that the keys are
   * evenly distributed, and the others select other layouts of the entries.
   */
  static int decodeRestartCount(int lastInteger) {
    return lastInteger & ~UNIFORM_KEYS_FLAG;
  }

  static boolean hasPlainLayout(int restartCount) {
    return restartCount >>> 28 == 0;
  }

  static long readVarint(ByteBuffer source, int offset) {
    long value = 0;
    for (int index = 0; ; index++) {
      byte next = source.get(offset + index);
      value |= (next & 0x7FL) << (7 * index);
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Returns the offset after the varint, as does {@link #writeVarint}. */
  static int skipVarint(ByteBuffer source, int offset) {
    int last = offset;
    while (source.get(last) < 0) {
      last++;
    }
    return last + 1;
  }

  static int writeVarint(byte[] target, int offset, long value) {
    int end = offset;
    long rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      target[end++] = (byte) (rest | 0x80);
    }
    target[end] = (byte) rest;
    return end + 1;
  }
}
