package io.tierflow.engine.state.instance;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.LoopChunk;
import io.tierflow.engine.state.SlotRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A multi-instance input or output collection, stored in chunks so that one item is cheap. */
public final class LoopCollection {
  private static final int CHUNK_ITEM_COUNT = 64;

  private final SlotRecords state;
  private final RecordKind kind;
  private final long bodyKey;
  private final int itemCount;
  private final long outputBytes;

  /** A small loop may end in its first transaction, which then writes no chunk. */
  private final boolean isBuffered;

  public LoopCollection(Element body, RecordKind kind) {
    this.state = body.getInstance().getState();
    this.kind = kind;
    this.bodyKey = body.getKey();
    this.itemCount = body.getDetails().getLoop().getItemCount();
    this.outputBytes = body.getDetails().getLoop().getOutputBytes();
    this.isBuffered = body.isNew() && itemCount <= CHUNK_ITEM_COUNT;
  }

  public void writeAll(List<byte[]> items) {
    for (int start = 0; start < itemCount; start += CHUNK_ITEM_COUNT) {
      LoopChunk.Builder chunk = LoopChunk.newBuilder();
      for (byte[] item : items.subList(start, Math.min(itemCount, start + CHUNK_ITEM_COUNT))) {
        chunk.addItems(UnsafeByteOperations.unsafeWrap(item));
      }
      writeChunk(start, chunk);
    }
  }

  /** Returns the item, or JSON null if it was never set. */
  public byte[] readItem(int index) {
    return getItem(readChunk(index), index);
  }

  /** Returns null if the item was never set. */
  public byte @Nullable [] findItem(int index) {
    return findItem(readChunk(index), index);
  }

  private static byte @Nullable [] findItem(LoopChunk chunk, int index) {
    int offset = index % CHUNK_ITEM_COUNT;
    return offset < chunk.getItemsCount() && !chunk.getItems(offset).isEmpty()
        ? chunk.getItems(offset).toByteArray()
        : null;
  }

  /** Returns all items as a JSON array. */
  public byte[] readJson() {
    state.getTransaction().reserveMemory(outputBytes);
    if (!isBuffered) {
      forEachChunkKey(state.getTransaction()::prefetchKey);
    }
    state.getBudget().chargeWork(itemCount);
    List<byte[]> items = new ArrayList<>(itemCount);
    while (items.size() < itemCount) {
      LoopChunk chunk = readChunk(items.size());
      int end = Math.min(itemCount, items.size() + CHUNK_ITEM_COUNT);
      while (items.size() < end) {
        items.add(getItem(chunk, items.size()));
      }
    }
    return JsonDocuments.joinArray(items);
  }

  public void writeItem(int index, byte[] item) {
    LoopChunk.Builder chunk = readChunk(index).toBuilder();
    while (chunk.getItemsCount() <= index % CHUNK_ITEM_COUNT) {
      chunk.addItems(ByteString.EMPTY);
    }
    writeChunk(index, chunk.setItems(index % CHUNK_ITEM_COUNT, ByteString.copyFrom(item)));
  }

  public void deleteAll() {
    forEachChunkKey(isBuffered ? state.getNewRecords()::remove : state.getTransaction()::delete);
  }

  private void forEachChunkKey(Consumer<ByteString> action) {
    for (int start = 0; start < itemCount; start += CHUNK_ITEM_COUNT) {
      state.getBudget().chargeWork(CHUNK_ITEM_COUNT / 4);
      action.accept(createChunkKey(start));
    }
  }

  private static byte[] getItem(LoopChunk chunk, int index) {
    byte[] item = findItem(chunk, index);
    return item == null ? JsonDocuments.encodeNull() : item;
  }

  private LoopChunk readChunk(int index) {
    ByteString key = createChunkKey(index);
    ByteString bytes =
        isBuffered ? state.getNewRecords().get(key) : state.getTransaction().get(key);
    if (bytes == null) {
      return LoopChunk.getDefaultInstance();
    }
    state.getBudget().chargeWork(CHUNK_ITEM_COUNT);
    return Records.parseRecord(LoopChunk.parser(), bytes);
  }

  private void writeChunk(int index, LoopChunk.Builder chunk) {
    ByteString bytes = chunk.build().toByteString();
    state.getBudget().chargeStep();
    state.getBudget().chargeBytes(bytes.size());
    if (isBuffered) {
      state.getNewRecords().put(createChunkKey(index), bytes);
    } else {
      state.getTransaction().put(createChunkKey(index), bytes);
    }
  }

  private ByteString createChunkKey(int index) {
    return state.startKey(kind).addLong(bodyKey).addLong(index / CHUNK_ITEM_COUNT).build();
  }
}
