package io.tierflow.storage.state.table;

import static io.tierflow.storage.state.table.RangeDeletions.NOT_DELETED;

import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.storage.disk.Libc;
import io.tierflow.storage.disk.NativeFile;
import io.tierflow.storage.state.compaction.TableFile;
import io.tierflow.storage.state.table.BlockReader.Handle;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds single keys in one table file, whose filter, index and deleted ranges it keeps in native
 * memory. Thread-safe, but no lookup may run during or after {@link #close}.
 */
final class TableReader implements AutoCloseable {
  /** A larger block is read only where blocking is allowed. */
  private static final int BUFFER_BYTES = 64 << 10;

  private static final ThreadLocal<BlockBuffer> BLOCK_BUFFERS =
      ThreadLocal.withInitial(BlockBuffer::new);

  /** Holds a data block during one call. */
  private static final class BlockBuffer {
    final byte[] array = new byte[BUFFER_BYTES];
    final BlockCursor cursor = new BlockCursor();
  }

  final byte[] largestKey;
  private final byte[] smallestKey;
  private final MetadataBudget budget;
  private final NativeFile file;
  private final List<MemorySegment> allocations = new ArrayList<>();
  private final BlockReader blocks;
  private final @Nullable FilterBlock filter;
  private final @Nullable SearchableBlock index;
  private final @Nullable RangeDeletions rangeDeletions;

  /** Throws if the file is damaged, has another format, or does not fit {@code budget}. */
  TableReader(Path directory, TableFile description, MetadataBudget budget) throws IOException {
    this.budget = budget;
    smallestKey = description.smallestKey().toByteArray();
    largestKey = description.largestKey().toByteArray();
    file = new NativeFile(directory.resolve(description.name()), description.sizeBytes());
    try {
      blocks = new BlockReader(file);
      index = blocks.loadIndex(this::loadBlock);
      Handle filterHandle = index == null ? null : blocks.findMetaBlock(TableFormat.FILTER_BLOCK);
      filter = filterHandle == null ? null : new FilterBlock(loadBlock(filterHandle));
      Handle rangesHandle = blocks.findMetaBlock(TableFormat.RANGE_DELETION_BLOCK);
      rangeDeletions =
          rangesHandle == null
              ? null
              : new RangeDeletions(loadBlock(rangesHandle), blocks.openCursor(rangesHandle));
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Returns bits without a meaning. */
  int prefetchFilter(long hash) {
    return filter == null ? 0 : filter.loadLine(hash);
  }

  /** {@code hash} is the {@link KeyHash} of {@code key}. */
  Lookup findKey(byte[] key, long hash, boolean mayBlock) {
    long deletionSequence = rangeDeletions == null ? NOT_DELETED : rangeDeletions.findSequence(key);
    // A range can exceed the file's bounds, and applies only within them.
    if (deletionSequence != NOT_DELETED) {
      int order = Arrays.compareUnsigned(key, largestKey);
      if (order > 0 || Arrays.compareUnsigned(key, smallestKey) < 0) {
        return Lookup.NOT_IN_TABLE;
      }
      if (order == 0) {
        // The bound may be the exclusive end at which a compaction has cut the range.
        return Lookup.UNDECIDED;
      }
    }
    if (index == null
        || (filter != null && key.length <= KeyHash.MAX_KEY_BYTES && !filter.mayContain(hash))) {
      return createMiss(deletionSequence);
    }
    // A block's key in the index is at least its last key, and below the next block's first.
    int blockIndex = index.countKeys(key, false);
    if (blockIndex == index.entryCount) {
      return createMiss(deletionSequence);
    }
    return searchStoredBlock(index.readHandle(blockIndex), key, deletionSequence, mayBlock);
  }

  private Lookup searchStoredBlock(
      Handle handle, byte[] key, long deletionSequence, boolean mayBlock) {
    boolean isLarge = handle.getStoredBytes() > BUFFER_BYTES;
    if (isLarge && !mayBlock) {
      return Lookup.UNDECIDED;
    }
    BlockBuffer buffer = BLOCK_BUFFERS.get();
    byte[] array = isLarge ? new byte[handle.getStoredBytes()] : buffer.array;
    BlockCursor cursor = isLarge ? new BlockCursor() : buffer.cursor;
    return blocks.readBlock(handle, array, mayBlock)
            && (mayBlock || BlockCursor.readPlainSize(array, 0, handle.sizeBytes()) <= BUFFER_BYTES)
            && cursor.openBlock(array, 0, handle.sizeBytes())
        ? searchBlock(cursor, key, deletionSequence)
        : Lookup.UNDECIDED;
  }

  /** The newest version of a key comes first. */
  private static Lookup searchBlock(BlockCursor cursor, byte[] key, long deletionSequence) {
    int order = -1;
    while (order < 0 && cursor.readNext()) {
      order = cursor.compareKey(key, key.length);
    }
    if (order != 0) {
      return createMiss(deletionSequence);
    }
    if (cursor.getType() == TableFormat.DELETION_TYPE || cursor.getSequence() < deletionSequence) {
      return Lookup.DELETED;
    }
    return cursor.getType() == TableFormat.VALUE_TYPE
        ? new Lookup(Lookup.Outcome.FOUND, UnsafeByteOperations.unsafeWrap(cursor.copyValue()))
        : Lookup.UNDECIDED;
  }

  private static Lookup createMiss(long deletionSequence) {
    return deletionSequence == NOT_DELETED ? Lookup.NOT_IN_TABLE : Lookup.DELETED;
  }

  private ByteBuffer loadBlock(Handle handle) throws IOException {
    if (!budget.tryReserve(handle.getStoredBytes())) {
      throw new IOException("The filters and indexes exceed their share of state-memory");
    }
    allocations.add(Libc.allocateMemory(handle.getStoredBytes(), FilterBlock.LINE_BYTES));
    return blocks.requireBlock(handle, allocations.getLast());
  }

  @Override
  public void close() {
    for (MemorySegment allocation : allocations) {
      Libc.freeMemory(allocation);
      budget.releaseBytes(allocation.byteSize());
    }
    file.close();
  }
}
