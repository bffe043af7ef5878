package io.tierflow.storage.state;

import com.google.protobuf.ByteString;
import io.tierflow.runtime.ReadResult;
import io.tierflow.storage.state.table.TableFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A uniform sample of the keys that one write buffer deletes. The tables' counts give each deleted
 * record the mean size, and so miss a few large ones among many small ones. Not thread-safe.
 */
final class DeletedKeySample {
  private static final int MAX_KEY_COUNT = 64;

  private final List<byte[]> keys = new ArrayList<>();
  private long deletionCount;

  long getDeletionCount() {
    return deletionCount;
  }

  void addKey(ByteString key) {
    deletionCount++;
    if (keys.size() < MAX_KEY_COUNT) {
      keys.add(key.toByteArray());
      return;
    }
    long index = ThreadLocalRandom.current().nextLong(deletionCount);
    if (index < MAX_KEY_COUNT) {
      keys.set((int) index, key.toByteArray());
    }
  }

  DeletedKeySample copySample() {
    DeletedKeySample copy = new DeletedKeySample();
    copy.keys.addAll(keys);
    copy.deletionCount = deletionCount;
    return copy;
  }

  /** Returns the size of the deleted records in {@code tables} that fill a block. It blocks. */
  long estimateLargeRecordBytes(RocksStore tables) {
    long sampledBytes = 0;
    for (byte[] key : keys) {
      ReadResult result = tables.findDirectly(key, true);
      ByteString value = result == null ? null : result.value();
      if (value != null && value.size() >= TableFormat.DATA_BLOCK_BYTES) {
        sampledBytes += value.size();
      }
    }
    return sampledBytes * deletionCount / Math.max(1, keys.size());
  }
}
