package io.tierflow.storage.state.table;

import io.tierflow.storage.disk.NativeFile;
import io.tierflow.storage.state.table.BlockReader.Handle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Visits all records of one sorted run, by key and then from the newest to the oldest. */
final class RunCursor implements AutoCloseable {
  /** The current record. */
  final BlockCursor entry = new BlockCursor();

  private final Iterator<MergeInput> remainingInputs;
  private final TableMerger.Throttle throttle;
  private @Nullable OpenTable table;
  private int nextBlockIndex;

  /** Has the bytes of the file from {@link #windowStart} to {@link #windowEnd}. */
  private byte[] window = {};

  private long windowStart;
  private long windowEnd;
  private long sequence;

  private record OpenTable(
      NativeFile file, BlockReader blocks, @Nullable SearchableBlock index, long baseSequence) {}

  RunCursor(List<MergeInput> inputs, TableMerger.Throttle throttle) {
    remainingInputs = inputs.iterator();
    this.throttle = throttle;
  }

  /** Returns false at the end of the run. */
  boolean readNext() throws IOException {
    OpenTable current = table;
    while (current == null || !entry.readNext()) {
      if (current != null && current.index != null && nextBlockIndex < current.index.entryCount) {
        openBlock(current, current.index.readHandle(nextBlockIndex++));
      } else if (remainingInputs.hasNext()) {
        current = openTable(remainingInputs.next());
      } else {
        return false;
      }
    }
    sequence = current.baseSequence + entry.getSequence();
    return true;
  }

  long getSequence() {
    return sequence;
  }

  static int compareRecords(RunCursor left, RunCursor right) {
    int order = left.entry.compareKey(right.entry.getKeyArray(), right.entry.getKeyBytes());
    return order != 0 ? order : Long.compare(right.sequence, left.sequence);
  }

  private OpenTable openTable(MergeInput input) throws IOException {
    close();
    NativeFile file = new NativeFile(input.path(), input.sizeBytes());
    try {
      BlockReader blocks = new BlockReader(file);
      SearchableBlock index =
          blocks.loadIndex(handle -> TableFormat.wrapBlock(blocks.requireBlock(handle)));
      table = new OpenTable(file, blocks, index, blocks.getBaseSequence(input));
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
    nextBlockIndex = 0;
    windowEnd = 0;
    return table;
  }

  private void openBlock(OpenTable current, Handle handle) throws IOException {
    if (handle.fileOffset() + handle.getStoredBytes() > windowEnd) {
      windowStart = handle.fileOffset();
      int windowBytes =
          Math.max(
              handle.getStoredBytes(),
              (int) Math.min(NativeFile.MAX_READ_BYTES, current.file.sizeBytes - windowStart));
      windowEnd = windowStart + windowBytes;
      // The windows of all runs must not keep the size of their largest blocks.
      if (window.length < windowBytes || window.length > NativeFile.MAX_READ_BYTES) {
        window = new byte[windowBytes];
      }
      throttle.admitBytes(windowBytes);
      if (!current.file.readBytes(windowStart, window, windowBytes, true)) {
        throw new IOException("Cannot read at offset " + windowStart);
      }
    }
    int start = (int) (handle.fileOffset() - windowStart);
    current.blocks.requireIntact(handle, ByteBuffer.wrap(window, start, handle.getStoredBytes()));
    BlockReader.requirePlainLayout(entry.openBlock(window, start, handle.sizeBytes()));
  }

  @Override
  public void close() {
    if (table != null) {
      table.file.close();
      table = null;
    }
  }
}
