package io.tierflow.storage.state.table;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Estimates the size of the tables that {@link TableBuilder} would write, and writes nothing. */
public final class TableSizeEstimator {
  /** A record's share of the index and the filter. */
  private static final int RECORD_OVERHEAD_BYTES = 4;

  private final BlockBuilder block = new BlockBuilder(TableBuilder.DATA_RESTART_INTERVAL, true);
  private final @Nullable BlockCompression compression;
  private long finishedBytes;

  public TableSizeEstimator(boolean compressesBlocks) {
    compression = compressesBlocks ? new BlockCompression() : null;
  }

  public void addRecord(byte[] key, byte[] value) {
    if (!block.isEmpty() && block.getSizeBytes() + value.length >= TableFormat.DATA_BLOCK_BYTES) {
      ByteBuffer plain = block.finishBlock();
      ByteBuffer compressed = compression == null ? null : compression.compressBlock(plain);
      finishedBytes += (compressed == null ? plain : compressed).remaining();
    }
    block.addEntry(key, TableFormat.VALUE_TYPE, value);
    finishedBytes += RECORD_OVERHEAD_BYTES;
  }

  public long getSizeBytes() {
    return finishedBytes + block.getSizeBytes();
  }
}
