package io.tierflow.storage.state.table;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** What one table knows about a key. Only {@link Outcome#FOUND} has a value. */
record Lookup(Outcome outcome, @Nullable ByteString value) {
  static final Lookup DELETED = new Lookup(Outcome.DELETED, null);
  static final Lookup NOT_IN_TABLE = new Lookup(Outcome.NOT_IN_TABLE, null);
  static final Lookup UNDECIDED = new Lookup(Outcome.UNDECIDED, null);

  enum Outcome {
    FOUND,
    DELETED,
    /** Older tables decide. */
    NOT_IN_TABLE,
    /** The block is not cached, or only RocksDB can interpret it or report its damage. */
    UNDECIDED
  }
}
