package io.tierflow.storage.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.protocol.Mutations;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.runtime.Prefetches;
import io.tierflow.storage.state.table.TableBuilder;
import io.tierflow.storage.state.table.TableFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of a sequence of mutations: the last value or deletion of each key, and the
 * deleted ranges. A key's record overrides the ranges. It replaces RocksDB's memtable, whose skip
 * list costs a cache miss per comparison. Reads may run concurrently, but not with a mutation.
 */
final class WriteBuffer {
  // A record is these fields, followed by its key.
  private static final int KEY_SIZE = 0;
  private static final int VALUE_ADDRESS = 4;
  private static final int VALUE_SIZE = 8;
  private static final int VALUE_CAPACITY = 12;
  private static final int HEADER_BYTES = 16;

  /** The value size of a deleted key. */
  private static final int DELETED = -1;

  /** Exceeds the heap that the indexes take per record, which therefore is bounded too. */
  private static final int INDEX_BYTES = 48;

  private static final int RANGE_BYTES = 256;

  /** The mutations or records whose cache misses are started together. */
  private static final int PREFETCH_COUNT = 32;

  /** The processor's own prefetcher takes over for the rest of a value. */
  private static final int MAX_PREFETCH_BYTES = 512;

  /** A buffer's entry for a key; {@code value} is null if the key was deleted. */
  record Version(@Nullable ByteString value) {}

  final DeletedRanges deletedRanges = new DeletedRanges();

  private final BufferMemory memory;
  private final Runnable onProgress;
  private final HashIndex hashIndex = new HashIndex(this::readKey);
  private final OrderedIndex orderedIndex = new OrderedIndex(this::readKey, this::prefetchRecord);
  private long heapBytes;

  /** {@code onProgress} runs after each write, and repeatedly during {@link #writeTable}. */
  WriteBuffer(PagePool pool, Runnable onProgress) {
    this.onProgress = onProgress;
    memory = new BufferMemory(pool);
  }

  /** Returns 0 only if no mutation had an effect. */
  long getSizeBytes() {
    return memory.getSizeBytes() + heapBytes;
  }

  /** The records are scattered over more memory than any cache has, so misses dominate the cost. */
  void applyMutations(List<Mutation> mutations) {
    byte[][] keys = new byte[PREFETCH_COUNT][];
    int[] hashes = new int[PREFETCH_COUNT];
    int[] guesses = new int[PREFETCH_COUNT];
    for (int start = 0; start < mutations.size(); start += PREFETCH_COUNT) {
      int count = Math.min(PREFETCH_COUNT, mutations.size() - start);
      for (int index = 0; index < count; index++) {
        keys[index] = mutations.get(start + index).getKey().toByteArray();
        hashes[index] = HashIndex.computeHash(keys[index]);
      }
      for (int index = 0; index < count; index++) {
        guesses[index] = hashIndex.guessRecord(hashes[index]);
      }
      for (int index = 0; index < count; index++) {
        prefetchRecord(guesses[index]);
      }
      for (int index = 0; index < count; index++) {
        applyMutation(mutations.get(start + index), keys[index], hashes[index]);
      }
    }
    onProgress.run();
  }

  private void applyMutation(Mutation mutation, byte[] key, int hash) {
    Mutations.checkKnownFields(mutation);
    if (mutation.hasRangeEnd()) {
      deleteRange(key, mutation.getRangeEnd().toByteArray());
    } else if (mutation.hasValue()) {
      setValue(findOrAddRecord(mutation.getKey(), key, hash), mutation.getValue());
    } else {
      memory.putInt(findOrAddRecord(mutation.getKey(), key, hash) + VALUE_SIZE, DELETED);
    }
  }

  /** Returns null if no mutation has affected {@code key}. */
  @Nullable Version findVersion(byte[] key) {
    int record = hashIndex.findRecord(key, HashIndex.computeHash(key));
    if (record != HashIndex.ABSENT) {
      return readVersion(record);
    }
    return deletedRanges.findEnd(key) == null ? null : new Version(null);
  }

  /** See {@link OrderedIndex#visitRecords}. */
  void visitRecords(byte[] start, byte @Nullable [] end, IntPredicate visitor) {
    orderedIndex.visitRecords(start, end, visitor);
  }

  byte[] readKey(int record) {
    return memory.readBytes(record + HEADER_BYTES, memory.getInt(record + KEY_SIZE));
  }

  Version readVersion(int record) {
    int valueBytes = memory.getInt(record + VALUE_SIZE);
    if (valueBytes == DELETED) {
      return new Version(null);
    }
    byte[] value = memory.readBytes(memory.getInt(record + VALUE_ADDRESS), valueBytes);
    return new Version(UnsafeByteOperations.unsafeWrap(value));
  }

  /** Creates the synced table {@code file} from this buffer, which is not empty. */
  void writeTable(
      Path file, boolean compressesBlocks, BiPredicate<byte[], byte[]> isDeletionNeeded) {
    try {
      // After a crash during an ingestion, the name can be a second link to a live table.
      Files.deleteIfExists(file);
      try (TableBuilder table =
          new TableBuilder(file, TableBuilder.Origin.FLUSH, compressesBlocks)) {
        IntBuffer group = IntBuffer.allocate(PREFETCH_COUNT);
        visitRecords(
            new byte[0],
            null,
            record -> {
              if (!group.put(record).hasRemaining()) {
                drainToTable(group, table);
              }
              return true;
            });
        drainToTable(group, table);
        deletedRanges.forEachRange((start, end) -> {
          // RocksDB refuses an empty table.
          if (!table.hasRecords() || isDeletionNeeded.test(start, end)) {
            table.addRangeDeletion(start, end, 0);
          }
        });
        table.finishTable();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + file, e);
    }
  }

  private void drainToTable(IntBuffer records, TableBuilder table) {
    for (int index = 0; index < records.position(); index++) {
      int address = memory.getInt(records.get(index) + VALUE_ADDRESS);
      int valueBytes = Math.min(memory.getInt(records.get(index) + VALUE_SIZE), MAX_PREFETCH_BYTES);
      for (int offset = 0; offset < valueBytes; offset += Prefetches.LINE_BYTES) {
        memory.prefetchLine(address + offset);
      }
    }
    try {
      for (int index = 0; index < records.position(); index++) {
        addToTable(records.get(index), table);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    records.clear();
    onProgress.run();
  }

  private void prefetchRecord(int record) {
    memory.prefetchLine(record);
    memory.prefetchLine(record + Prefetches.LINE_BYTES - 1);
  }

  private void addToTable(int record, TableBuilder table) throws IOException {
    byte[] key = readKey(record);
    int valueBytes = memory.getInt(record + VALUE_SIZE);
    if (valueBytes == DELETED) {
      table.addRecord(key, key.length, TableFormat.DELETION_TYPE, 0);
    } else {
      int offset = table.addRecord(key, key.length, TableFormat.VALUE_TYPE, valueBytes);
      memory.readBytes(
          memory.getInt(record + VALUE_ADDRESS), table.getBlockArray(), offset, valueBytes);
    }
  }

  /** No other call may follow or be in progress. */
  void releaseMemory() {
    memory.releasePages();
  }

  private int findOrAddRecord(ByteString key, byte[] keyBytes, int hash) {
    int record = hashIndex.findRecord(keyBytes, hash);
    if (record == HashIndex.ABSENT) {
      record = memory.allocateInPage(HEADER_BYTES);
      memory.putInt(record + KEY_SIZE, key.size());
      memory.putInt(record + VALUE_ADDRESS, 0);
      memory.putInt(record + VALUE_CAPACITY, 0);
      memory.writeBytes(memory.allocateBytes(key.size()), key);
      hashIndex.addRecord(hash, record);
      orderedIndex.addRecord(keyBytes, record);
      heapBytes += INDEX_BYTES;
    }
    return record;
  }

  private void setValue(int record, ByteString value) {
    if (value.size() > memory.getInt(record + VALUE_CAPACITY)) {
      memory.putInt(record + VALUE_ADDRESS, memory.allocateBytes(value.size()));
      memory.putInt(record + VALUE_CAPACITY, value.size());
    }
    memory.putInt(record + VALUE_SIZE, value.size());
    memory.writeBytes(memory.getInt(record + VALUE_ADDRESS), value);
  }

  private void deleteRange(byte[] start, byte[] end) {
    if (Arrays.compareUnsigned(start, end) >= 0) {
      return;
    }
    visitRecords(
        start,
        end,
        record -> {
          memory.putInt(record + VALUE_SIZE, DELETED);
          return true;
        });
    deletedRanges.addRange(start, end);
    heapBytes += RANGE_BYTES + start.length + end.length;
  }
}
