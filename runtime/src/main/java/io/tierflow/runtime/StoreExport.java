package io.tierflow.runtime;

import io.tierflow.protocol.schema.StorePart;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A store as a sequence of files: first its durable contents, and then one increment for each later
 * flush. A copy therefore ends at a recent state however long it takes, and needs no log meanwhile.
 *
 * <p>All methods block, and calls must not overlap. An {@link IOException} ends only the export.
 */
public interface StoreExport extends AutoCloseable {
  /** Returns null if all files so far have been read. */
  @Nullable StorePart readPart(int maxBytes) throws IOException;

  /** Flushes the store, so that the files hold all completed writes, and adds no more files. */
  void finishIncrements();

  /** Frees the disk space of the unread files. */
  @Override
  void close();
}
