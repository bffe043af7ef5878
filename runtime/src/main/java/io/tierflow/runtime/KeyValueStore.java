package io.tierflow.runtime;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.MutationBatch;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The committed state of one group. It has no log of its own: after a crash it holds a prefix of
 * the writes that includes all those before the last completed {@link #flush}.
 */
public interface KeyValueStore extends KeyValueReader {
  /** Applies all batches in order, atomically for readers and crashes. Blocks. */
  void write(List<MutationBatch> batches);

  /** Blocks until all completed writes are durable. */
  void flush();

  /** Returns the value of {@code key} in a prefix of the writes that is durable. Blocks. */
  @Nullable ByteString getFlushed(ByteString key);

  /** Returns a view of the completed writes. Does not block. */
  Snapshot createSnapshot();

  /** Blocks. Damage that the export finds goes to the listener too, as that of a failed read. */
  StoreExport createExport() throws IOException;

  /** Blocks briefly. */
  long estimateSizeBytes();

  /** Returns what the compression of blocks removes from {@link #estimateSizeBytes}. Blocks. */
  long estimateSavedBytes();

  /**
   * Sets the receiver of this store's damage, including damage that was found earlier. It runs on
   * any thread. A read that meets damage calls it and then finds nothing, so a task that it posts
   * to an event loop precedes the read's continuation, and must discard the result. Without a
   * listener, such a read throws.
   */
  void setDamageListener(Consumer<StoreDamage> listener);

  /** An immutable view, whose scans bypass the cache. */
  interface Snapshot extends KeyValueReader, AutoCloseable {
    /** Does not block, and is safe while a read is in progress. */
    @Override
    void close();
  }
}
