package io.tierflow.storage.state.table;

import static io.tierflow.storage.state.table.TableFormat.writeVarint;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tierflow.storage.disk.Libc;
import io.tierflow.storage.disk.NativeFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;

/** Appends blocks with their checksums to a new table file, which stays in the page cache. */
final class BlockWriter implements AutoCloseable {
  /** Each write starts its own writeback, because one burst would delay the log's fsync. */
  static final int WRITE_BYTES = 1 << 20;

  /** New memory would cost a page fault for every 4 KiB. A thread writes one file at a time. */
  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(WRITE_BYTES).asByteBuffer());

  private static final int MAX_HANDLE_BYTES = 15;

  private final int checksumSalt;
  private final FileChannel channel;
  private final int descriptor;
  private final ByteBuffer pending = BUFFERS.get().clear();
  private final ByteBuffer trailer =
      ByteBuffer.allocate(TableFormat.BLOCK_TRAILER_BYTES).order(LITTLE_ENDIAN);
  private final byte[] handle = new byte[MAX_HANDLE_BYTES];
  private long sizeBytes;

  /** {@code checksumSalt} is random, and not 0. */
  BlockWriter(Path file, int checksumSalt) throws IOException {
    this.checksumSalt = checksumSalt;
    channel = FileChannel.open(file, CREATE_NEW, WRITE);
    try {
      descriptor = NativeFile.openDescriptor(file);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the encoded handle of the block. */
  byte[] writeBlock(ByteBuffer block) throws IOException {
    return writeBlock(block, TableFormat.PLAIN_BLOCK_TYPE);
  }

  /** The same for a block that is already in the form of the compression {@code type}. */
  byte[] writeBlock(ByteBuffer block, byte type) throws IOException {
    int handleBytes = writeVarint(handle, writeVarint(handle, 0, sizeBytes), block.remaining());
    int checksum = TableFormat.computeBlockChecksum(block.mark(), type, checksumSalt, sizeBytes);
    appendBytes(block.reset());
    appendBytes(trailer.clear().put(0, type).putInt(1, checksum));
    return Arrays.copyOf(handle, handleBytes);
  }

  /** Writes {@code metaIndex} and the footer, and syncs the file. */
  void finishFile(ByteBuffer metaIndex) throws IOException {
    ByteBuffer footer =
        ByteBuffer.allocate(TableFormat.FOOTER_BYTES)
            .order(LITTLE_ENDIAN)
            .put(0, TableFormat.CRC32C_TYPE)
            .putInt(TableFormat.FOOTER_EXTENDED_MAGIC, TableFormat.EXTENDED_MAGIC)
            .putInt(TableFormat.FOOTER_CHECKSUM_SALT, checksumSalt)
            .putInt(TableFormat.FOOTER_META_INDEX_SIZE, metaIndex.remaining())
            .putInt(TableFormat.FOOTER_VERSION, TableFormat.VERSION)
            .putLong(TableFormat.FOOTER_MAGIC, TableFormat.MAGIC);
    writeBlock(metaIndex);
    int checksum = TableFormat.computeFooterChecksum(footer.duplicate(), checksumSalt, sizeBytes);
    appendBytes(footer.putInt(TableFormat.FOOTER_CHECKSUM, checksum));
    writePending();
    channel.force(false);
  }

  private void appendBytes(ByteBuffer bytes) throws IOException {
    sizeBytes += bytes.remaining();
    while (bytes.remaining() > pending.remaining()) {
      int end = bytes.limit();
      pending.put(bytes.limit(bytes.position() + pending.remaining()));
      bytes.limit(end);
      writePending();
    }
    pending.put(bytes);
  }

  private void writePending() throws IOException {
    for (pending.flip(); pending.hasRemaining(); ) {
      channel.write(pending);
    }
    pending.clear();
    Libc.startWriteback(descriptor);
  }

  @Override
  public void close() throws IOException {
    Libc.closeFile(descriptor);
    channel.close();
  }
}
