package io.tierflow.storage.state.table;

import static io.tierflow.storage.state.table.BlockReader.requirePlainLayout;
import static io.tierflow.storage.state.table.RangeDeletions.NOT_DELETED;

import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.storage.disk.Libc;
import io.tierflow.storage.disk.NativeFile;
import io.tierflow.storage.state.compaction.TableFile;
import io.tierflow.storage.state.table.BlockReader.Handle;
import java.io.IOException;
import java.lang.foreign.Arena;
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

  /** Holds a data block during one call. */
  private static final ThreadLocal<MemorySegment> BLOCK_BUFFERS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(BUFFER_BYTES));

  final byte[] smallestKey;
  final byte[] largestKey;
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
      index = loadIndex();
      Handle filterHandle = index == null ? null : blocks.findMetaBlock(TableFormat.FILTER_BLOCK);
      filter = filterHandle == null ? null : new FilterBlock(loadBlock(filterHandle));
      Handle rangesHandle = blocks.findMetaBlock(TableFormat.RANGE_DELETION_BLOCK);
      rangeDeletions =
          rangesHandle == null
              ? null
              : new RangeDeletions(requirePlainLayout(loadBlock(rangesHandle)));
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** {@code key} is within this table's bounds, and has the {@link KeyHash} {@code hash}. */
  Lookup findKey(byte[] key, long hash, boolean mayBlock) {
    long deletionSequence = rangeDeletions == null ? NOT_DELETED : rangeDeletions.findSequence(key);
    if (deletionSequence != NOT_DELETED && Arrays.equals(key, largestKey)) {
      // The bound may be the exclusive end at which a compaction has cut the range.
      return Lookup.UNDECIDED;
    }
    if (index == null
        || (filter != null && key.length <= KeyHash.MAX_KEY_BYTES && !filter.mayContain(hash))) {
      return createMiss(deletionSequence);
    }
    // A block's key in the index is at least its last key, and below the next block's first.
    ByteBuffer view = index.createView();
    int blockIndex = index.countKeys(view, key, false);
    if (blockIndex == index.entryCount) {
      return createMiss(deletionSequence);
    }
    index.seekValue(view, blockIndex);
    Handle handle = Handle.read(view);
    if (handle.getStoredBytes() <= BUFFER_BYTES) {
      ByteBuffer block = blocks.readBlock(handle, BLOCK_BUFFERS.get(), mayBlock);
      return searchBlock(block, key, deletionSequence);
    }
    if (!mayBlock) {
      return Lookup.UNDECIDED;
    }
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer block = blocks.readBlock(handle, arena.allocate(handle.getStoredBytes()), true);
      return searchBlock(block, key, deletionSequence);
    }
  }

  /** The newest version of a key comes first. */
  private static Lookup searchBlock(@Nullable ByteBuffer block, byte[] key, long deletionSequence) {
    if (block == null || !TableFormat.hasPlainLayout(block)) {
      return Lookup.UNDECIDED;
    }
    BlockCursor cursor = new BlockCursor(block);
    int order = -1;
    while (order < 0 && cursor.readNext()) {
      order = cursor.compareKey(key);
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

  /** Returns null if the table has only deleted ranges. */
  private @Nullable SearchableBlock loadIndex() throws IOException {
    long blockCount = blocks.getNumericProperty(TableFormat.DATA_BLOCK_COUNT_PROPERTY);
    if (blockCount == 0) {
      return null;
    }
    SearchableBlock loaded =
        new SearchableBlock(
            requirePlainLayout(loadBlock(blocks.requireMetaBlock(TableFormat.INDEX_BLOCK))),
            blocks.getNumericProperty(TableFormat.INDEX_LACKS_KEY_TRAILERS_PROPERTY) == 0
                ? TableFormat.KEY_TRAILER_BYTES
                : 0,
            blocks.getNumericProperty(TableFormat.INDEX_LACKS_VALUE_SIZES_PROPERTY) == 0);
    if (loaded.entryCount != blockCount) {
      throw new IOException("The index does not have one restart point per data block");
    }
    return loaded;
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
