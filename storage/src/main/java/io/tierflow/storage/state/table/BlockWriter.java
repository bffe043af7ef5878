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
  private static final int WRITE_BYTES = 1 << 20;

  private static final int MAX_HANDLE_BYTES = 15;

  private final int checksumSalt;
  private final FileChannel channel;
  private final int descriptor;
  private final Arena arena = Arena.ofConfined();
  private final ByteBuffer pending;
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
    pending = arena.allocate(WRITE_BYTES).asByteBuffer();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the encoded handle of the block. */
  byte[] writeBlock(ByteBuffer block) throws IOException {
    ByteBuffer handle = ByteBuffer.allocate(MAX_HANDLE_BYTES);
    writeVarint(writeVarint(handle, sizeBytes), block.remaining());
    ByteBuffer trailer = ByteBuffer.allocate(TableFormat.BLOCK_TRAILER_BYTES).order(LITTLE_ENDIAN);
    trailer.putInt(1, TableFormat.computeBlockChecksum(block.duplicate(), checksumSalt, sizeBytes));
    appendBytes(block);
    appendBytes(trailer);
    return Arrays.copyOf(handle.array(), handle.position());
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
    arena.close();
    Libc.closeFile(descriptor);
    channel.close();
  }
}
