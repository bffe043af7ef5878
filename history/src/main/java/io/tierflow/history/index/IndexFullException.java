package io.tierflow.history.index;

import java.io.IOException;

/** The running instances alone exceed the size limit. See {@link FullIndexSink}. */
public final class IndexFullException extends IOException {
  IndexFullException(long usedBytes, long maxBytes) {
    super(
        "The index is full: running instances take %,d bytes, and its limit is %,d"
            .formatted(usedBytes, maxBytes));
  }
}
