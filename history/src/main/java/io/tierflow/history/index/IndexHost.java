package io.tierflow.history.index;

import io.tierflow.protocol.event.Cursor;

/** What the writer of an index asks its node, to decide when it has search indexes. */
@FunctionalInterface
public interface IndexHost {
  /** Returns false if searches are refused because an index at this position is behind. */
  boolean isCurrent(Cursor cursor, long completeMillis);

  /** Returns whether the writer may take {@code sizeBytes} more of the disk at once. */
  default boolean hasFreeSpace(long sizeBytes) {
    return true;
  }
}
