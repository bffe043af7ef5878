package io.tierflow.runtime;

import io.tierflow.protocol.schema.StorePart;
import java.io.IOException;

/**
 * Builds a group's staging store from the parts of a {@link StoreExport}. A restart discards it.
 *
 * <p>All methods block, and calls must not overlap. After an {@link IOException}, which also
 * reports a corrupt part, only {@link #close} may be called.
 */
public interface StoreImport extends AutoCloseable {
  /** Returns the disk space that the import takes now. */
  long writePart(StorePart part) throws IOException;

  /** Call after the last part. Returns the staging store. */
  KeyValueReader completeImport() throws IOException;

  /** Atomically and durably makes the staging store the group's current store, and returns it. */
  KeyValueStore promoteStore();

  /** Deletes everything that was not promoted. */
  @Override
  void close();
}
