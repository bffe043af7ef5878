package io.tierflow.partition.commit;

import com.google.protobuf.ByteString;
import io.tierflow.partition.host.RecordLoader;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The records that one term has written but the store does not hold yet, and a bounded cache of
 * others. Invariant: the store has the current value of every key that has no cell here.
 */
public final class StateOverlay {
  private static final int CELL_OVERHEAD_BYTES = 160;

  /** Cells are queued in about write order, so a run of unapplied ones ends an eviction pass. */
  private static final int MAX_BLOCKED_CELLS_PER_PASS = 64;

  /** The value of one key, or a load in progress. */
  public static final class Cell {
    private final ByteString key;
    private @Nullable ByteString value;
    private boolean loaded;
    private boolean referenced;
    private boolean removed;
    private int pinCount;
    private @Nullable PendingEntry lastWriter;
    private int positionInLastWriter;
    private @Nullable List<Runnable> waiters;

    private Cell(ByteString key) {
      this.key = key;
    }

    public boolean isLoaded() {
      return loaded;
    }

    public @Nullable ByteString getValue() {
      return value;
    }

    /** Requires that the cell is not loaded. */
    public void awaitLoad(Runnable waiter) {
      if (waiters == null) {
        waiters = new ArrayList<>(2);
      }
      waiters.add(waiter);
    }

    /** A pinned cell is not evicted, so a parked command finds what it has already loaded. */
    public void pinCell() {
      pinCount++;
    }

    public void unpinCell() {
      pinCount--;
    }

    private boolean isUnapplied(long appliedIndex) {
      return lastWriter != null && lastWriter.getIndex() > appliedIndex;
    }

    private long getSizeBytes() {
      return (long) CELL_OVERHEAD_BYTES + key.size() + (value == null ? 0 : value.size());
    }
  }

  private final KeyValueReader store;
  private final RecordLoader loader;
  private final Map<ByteString, Cell> cells = new HashMap<>();
  private final ArrayDeque<Cell> evictionQueue = new ArrayDeque<>();
  private long sizeBytes;

  public StateOverlay(KeyValueReader store, RecordLoader loader) {
    this.store = store;
    this.loader = loader;
  }

  /** Returns the key's cell, which may be loading, or null. */
  public @Nullable Cell findCell(ByteString key) {
    Cell existing = cells.get(key);
    if (existing != null) {
      existing.referenced = true;
    }
    return existing;
  }

  /**
   * Starts the load of a key that has no cell. With {@code mayReadOnLoop}, a record that the store
   * has in memory is loaded on return.
   */
  public Cell loadCell(ByteString key, boolean mayReadOnLoop) {
    Cell cell = addCell(key);
    ReadResult cached = mayReadOnLoop ? store.getIfCached(key) : null;
    if (cached == null) {
      loader.loadRecord(store, key, value -> completeLoad(cell, value));
    } else {
      setValue(cell, cached.value());
    }
    return cell;
  }

  /** Returns a blocking read of an immutable record, for any thread. It does not fill the cache. */
  public Supplier<@Nullable ByteString> createReader(ByteString key) {
    Cell cell = cells.get(key);
    ByteString cached = cell == null ? null : cell.value;
    return () -> cached == null ? store.get(key) : cached;
  }

  /** Adds {@code mutation} to {@code entry}, and makes it visible unless it deletes a range. */
  public void writeMutation(Mutation mutation, PendingEntry entry) {
    int position = entry.addMutation(mutation);
    if (mutation.hasRangeEnd()) {
      return;
    }
    Cell cell = cells.get(mutation.getKey());
    if (cell == null) {
      cell = addCell(mutation.getKey());
    } else if (entry.equals(cell.lastWriter)) {
      entry.removeMutation(cell.positionInLastWriter);
    }
    cell.lastWriter = entry;
    cell.positionInLastWriter = position;
    setValue(cell, mutation.hasValue() ? mutation.getValue() : null);
  }

  /** Evicts the slots' cells, after a handoff has replaced their records in the store. */
  public void invalidateSlots(SlotRange slots) {
    for (Cell cell : evictionQueue) {
      if (!cell.removed && Slots.containsSlot(slots, StorageKeys.getSlotOrNamespace(cell.key))) {
        removeCell(cell);
      }
    }
  }

  /** Evicts what says that a definition is absent, after a handoff may have stored it. */
  public void invalidateAbsentDefinitions(long appliedIndex) {
    for (Cell cell : evictionQueue) {
      if (!cell.removed
          && cell.value == null
          && !cell.isUnapplied(appliedIndex)
          && StorageKeys.getSlotOrNamespace(cell.key) == StorageKeys.DEFINITION_NAMESPACE) {
        removeCell(cell);
      }
    }
  }

  public void evictCells(long appliedIndex, long maxBytes) {
    int blockedCount = 0;
    while (sizeBytes > maxBytes && blockedCount < MAX_BLOCKED_CELLS_PER_PASS) {
      Cell cell = evictionQueue.removeFirst();
      if (cell.removed) {
        continue;
      }
      if (cell.isUnapplied(appliedIndex) || !cell.loaded || cell.pinCount > 0) {
        blockedCount++;
        evictionQueue.addLast(cell);
      } else if (cell.referenced) {
        cell.referenced = false;
        evictionQueue.addLast(cell);
      } else {
        blockedCount = 0;
        removeCell(cell);
      }
    }
  }

  private void completeLoad(Cell cell, @Nullable ByteString value) {
    // A write during the load is newer than what the load has read.
    if (!cell.loaded && !cell.removed) {
      setValue(cell, value);
    }
    List<Runnable> waiters = cell.waiters;
    cell.waiters = null;
    if (waiters != null) {
      waiters.forEach(Runnable::run);
    }
  }

  private Cell addCell(ByteString key) {
    Cell cell = new Cell(key);
    cells.put(key, cell);
    evictionQueue.addLast(cell);
    sizeBytes += cell.getSizeBytes();
    return cell;
  }

  private void setValue(Cell cell, @Nullable ByteString value) {
    sizeBytes -= cell.getSizeBytes();
    cell.value = value;
    cell.loaded = true;
    sizeBytes += cell.getSizeBytes();
  }

  private void removeCell(Cell cell) {
    cells.remove(cell.key);
    cell.removed = true;
    sizeBytes -= cell.getSizeBytes();
  }
}
