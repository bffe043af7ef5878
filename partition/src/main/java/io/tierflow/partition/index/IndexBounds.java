package io.tierflow.partition.index;

import static io.tierflow.protocol.StorageKeys.FIRST_INDEX_KIND;
import static io.tierflow.protocol.StorageKeys.INDEX_KIND_COUNT;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A lower bound for the keys of each index of each slot of one store. One pass over the store finds
 * them after it opens, and the applied mutations keep them current. Thread-safe.
 *
 * <p>A position numbers the indexes in key order. A scan runs beside the writes, so its result is
 * combined with the mutations since its start; repeating one that the scan has seen is harmless.
 */
public final class IndexBounds {
  private static final int END_POSITION = Slots.COUNT * INDEX_KIND_COUNT;
  private static final int HEADS_PER_PAGE = 256;

  /** A scan stops early at large values, which belong to other records than most indexes. */
  private static final int MAX_SCAN_BYTES = 4_096;

  private final KeyValueReader store;

  /** Held for the duration of a scan, and acquired before the monitor. */
  private final Object scanLock = new Object();

  /**
   * By position, in pages that exist once they are used. A hash map would double the cache misses
   * of each mutation. Below {@link #loadedEnd}, an index without a head is empty.
   */
  private final @Nullable IndexHead[] @Nullable [] headPages =
      new IndexHead[END_POSITION / HEADS_PER_PAGE][];

  private final BitSet headPositions = new BitSet();
  private final BitSet stalePositions = new BitSet();

  /** Changes under the monitor. A loop reads it without one. */
  private volatile int loadedEnd;

  private final Rotation staleRotation = new Rotation();
  private final Rotation overdueRotation = new Rotation();
  private @Nullable List<Mutation> mutationsDuringScan;

  private static final class Rotation {
    private int nextPosition;

    /** Returns -1 if none of {@code positions} is selected. */
    int selectNext(BitSet positions, IntPredicate isSelected) {
      int position = findSelected(positions, nextPosition, isSelected);
      position = position < 0 ? findSelected(positions, 0, isSelected) : position;
      nextPosition = position + 1;
      return position;
    }

    private static int findSelected(BitSet positions, int start, IntPredicate isSelected) {
      int position = positions.nextSetBit(start);
      while (position >= 0 && !isSelected.test(position)) {
        position = positions.nextSetBit(position + 1);
      }
      return position;
    }
  }

  public IndexBounds(KeyValueReader store) {
    this.store = store;
  }

  /** Call after the store has applied {@code batches}, before their write counts as complete. */
  public synchronized void recordWrite(List<MutationBatch> batches) {
    for (MutationBatch batch : batches) {
      for (int index = 0; index < batch.getMutationsCount(); index++) {
        Mutation mutation = batch.getMutations(index);
        if (mutation.hasRangeEnd() || isIndexKey(mutation.getKey())) {
          applyMutation(mutation, 0, loadedEnd);
          if (mutationsDuringScan != null) {
            mutationsDuringScan.add(mutation);
          }
        }
      }
    }
  }

  /**
   * Returns one key for each index of {@code slot} that may have entries. No entry of a completed
   * write precedes its index's key. Blocks if the first pass has not reached the slot.
   */
  public List<ByteString> findLowerBounds(int slot) {
    int startPosition = slot * INDEX_KIND_COUNT;
    while (!isLoaded(startPosition + INDEX_KIND_COUNT)) {
      loadNextIndexes();
    }
    List<ByteString> bounds = new ArrayList<>();
    synchronized (this) {
      for (int position = startPosition; position < startPosition + INDEX_KIND_COUNT; position++) {
        IndexHead head = findHead(position);
        if (head != null) {
          bounds.add(UnsafeByteOperations.unsafeWrap(head.getLowerBound()));
        }
      }
    }
    return bounds;
  }

  /** Whether the first pass has ended. */
  public boolean isLoaded() {
    return isLoaded(END_POSITION);
  }

  public synchronized boolean hasStaleBound() {
    return !stalePositions.isEmpty();
  }

  /** Continues the first pass by one seek. Blocks. */
  public void loadNextIndexes() {
    synchronized (scanLock) {
      int position = loadedEnd;
      if (position < END_POSITION) {
        scanIndexes(position, END_POSITION);
      }
    }
  }

  /** Raises the next stale bound, in rotation, by one seek. Blocks. */
  public void refreshStaleBound() {
    refreshBound(staleRotation, _ -> true);
  }

  /**
   * The same among the bounds of due tasks that precede {@code nowMillis}, whose slots a new leader
   * would scan at once. Returns false if there is none.
   */
  public boolean refreshOverdueBound(long nowMillis) {
    byte[] time = new byte[Long.BYTES];
    KeyBuilder.writeLong(nowMillis, time, 0);
    return refreshBound(overdueRotation, position -> isDueBefore(position, time));
  }

  private boolean refreshBound(Rotation rotation, IntPredicate isSelected) {
    synchronized (scanLock) {
      int position;
      synchronized (this) {
        position = rotation.selectNext(stalePositions, isSelected);
      }
      if (position >= 0) {
        scanIndexes(position, position + 1);
      }
      return position >= 0;
    }
  }

  private boolean isDueBefore(int position, byte[] time) {
    byte[] bound = requireNonNull(findHead(position)).getLowerBound();
    return RecordKind.DUE_TASK.isKindOf(UnsafeByteOperations.unsafeWrap(bound))
        && Arrays.compareUnsigned(
                bound, KeyBuilder.HEADER_BYTES, bound.length, time, 0, time.length)
            < 0;
  }

  private boolean isLoaded(int endPosition) {
    return loadedEnd >= endPosition;
  }

  /** Replaces the heads from {@code startPosition} to as far as one seek gets. */
  private void scanIndexes(int startPosition, int maxEndPosition) {
    List<Mutation> mutations = new ArrayList<>();
    ByteString startKey = getStartKey(startPosition);
    synchronized (this) {
      mutationsDuringScan = mutations;
      IndexHead staleHead = findHead(startPosition);
      if (staleHead != null) {
        // Skips the tombstones below the bound.
        startKey = UnsafeByteOperations.unsafeWrap(staleHead.getLowerBound());
      }
    }
    KeyRange range = new KeyRange(startKey, getEndKey(maxEndPosition - 1));
    List<KeyValue> page =
        store.scan(List.of(range), IndexHead.MAX_KEY_COUNT + 1, MAX_SCAN_BYTES).getFirst();
    boolean isTruncated =
        page.size() > IndexHead.MAX_KEY_COUNT || KeyValue.sumSizeBytes(page) >= MAX_SCAN_BYTES;
    ByteString lastKey = isTruncated ? page.getLast().key() : range.end();
    boolean endsInIndex = isTruncated && isIndexKey(lastKey);
    int endPosition = getPosition(lastKey) + (endsInIndex ? 1 : 0);

    synchronized (this) {
      mutationsDuringScan = null;
      removeHead(startPosition);
      page.stream().map(KeyValue::key).filter(IndexBounds::isIndexKey).forEach(this::addKey);
      if (endsInIndex) {
        getOrCreateHead(endPosition - 1).keepOnlyLowerBound();
      }
      mutations.forEach(mutation -> applyMutation(mutation, startPosition, endPosition));
      loadedEnd = Math.max(loadedEnd, endPosition);
    }
  }

  /** Applies the part of {@code mutation} that concerns the given positions. */
  private void applyMutation(Mutation mutation, int startPosition, int endPosition) {
    int position = getPosition(mutation.getKey());
    if (mutation.hasRangeEnd()) {
      removeRange(
          mutation.getKey().toByteArray(),
          mutation.getRangeEnd().toByteArray(),
          Math.max(startPosition, position),
          Math.min(endPosition, getPosition(mutation.getRangeEnd()) + 1));
    } else if (position < startPosition || position >= endPosition) {
      return;
    } else if (mutation.hasValue()) {
      addKey(mutation.getKey());
    } else if (headPositions.get(position)) {
      IndexHead head = getOrCreateHead(position);
      head.removeKey(mutation.getKey().toByteArray());
      onKeysRemoved(position, head);
    }
  }

  private void addKey(ByteString key) {
    getOrCreateHead(getPosition(key)).addKey(key.toByteArray());
  }

  private void removeRange(byte[] start, byte[] end, int startPosition, int endPosition) {
    for (int position = headPositions.nextSetBit(startPosition);
        position >= 0 && position < endPosition;
        position = headPositions.nextSetBit(position + 1)) {
      IndexHead head = getOrCreateHead(position);
      if (Arrays.compareUnsigned(start, head.getLowerBound()) <= 0
          && Arrays.compareUnsigned(getEndKey(position).toByteArray(), end) <= 0) {
        removeHead(position);
      } else {
        head.removeRange(start, end);
        onKeysRemoved(position, head);
      }
    }
  }

  private void onKeysRemoved(int position, IndexHead head) {
    if (head.isEmpty()) {
      removeHead(position);
    } else if (head.isStale()) {
      stalePositions.set(position);
    }
  }

  private @Nullable IndexHead findHead(int position) {
    @Nullable IndexHead[] page = headPages[position / HEADS_PER_PAGE];
    return page == null ? null : page[position % HEADS_PER_PAGE];
  }

  private IndexHead getOrCreateHead(int position) {
    IndexHead head = findHead(position);
    if (head == null) {
      head = new IndexHead();
      if (headPages[position / HEADS_PER_PAGE] == null) {
        headPages[position / HEADS_PER_PAGE] = new IndexHead[HEADS_PER_PAGE];
      }
      requireNonNull(headPages[position / HEADS_PER_PAGE])[position % HEADS_PER_PAGE] = head;
      headPositions.set(position);
    }
    return head;
  }

  private void removeHead(int position) {
    @Nullable IndexHead[] page = headPages[position / HEADS_PER_PAGE];
    if (page != null) {
      page[position % HEADS_PER_PAGE] = null;
    }
    headPositions.clear(position);
    stalePositions.clear(position);
  }

  private static boolean isIndexKey(ByteString key) {
    int kindOffset = getByte(key, 2) - FIRST_INDEX_KIND;
    return kindOffset >= 0
        && kindOffset < INDEX_KIND_COUNT
        && StorageKeys.getSlotOrNamespace(key) < Slots.COUNT;
  }

  /** Returns the position of the index that contains {@code key}, or else of the next one. */
  private static int getPosition(ByteString key) {
    int slot = getByte(key, 0) << Byte.SIZE | getByte(key, 1);
    int kindOffset = Math.clamp(getByte(key, 2) - FIRST_INDEX_KIND, 0, INDEX_KIND_COUNT);
    return Math.min(END_POSITION, slot * INDEX_KIND_COUNT + kindOffset);
  }

  private static int getByte(ByteString key, int index) {
    return index < key.size() ? Byte.toUnsignedInt(key.byteAt(index)) : 0;
  }

  private static ByteString getStartKey(int position) {
    return createKey(position / INDEX_KIND_COUNT, position % INDEX_KIND_COUNT);
  }

  private static ByteString getEndKey(int position) {
    return createKey(position / INDEX_KIND_COUNT, position % INDEX_KIND_COUNT + 1);
  }

  private static ByteString createKey(int slot, int kindOffset) {
    byte[] kind = {(byte) (FIRST_INDEX_KIND + kindOffset)};
    return StorageKeys.getPrefix(slot).concat(ByteString.copyFrom(kind));
  }
}
