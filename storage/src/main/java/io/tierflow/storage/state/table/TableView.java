package io.tierflow.storage.state.table;

import io.tierflow.runtime.ReadResult;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The table files of one store at one moment. Thread-safe. */
final class TableView {
  private static final int RETIRED = Integer.MIN_VALUE;
  private static final long POLL_INTERVAL_NANOS = 100_000;

  /** The sorted runs from the newest to the oldest, each with its files in key order. */
  private final TableReader[][] runs;

  /** The number of lookups in progress, plus {@link #RETIRED} once none may start. */
  private final AtomicInteger lookupCount = new AtomicInteger();

  TableView(TableReader[][] runs) {
    this.runs = runs;
  }

  /** Returns null if a table is undecided, or if this view is retired. */
  @Nullable ReadResult findKey(byte[] key, boolean mayBlock) {
    if (lookupCount.getAndUpdate(count -> count < 0 ? count : count + 1) < 0) {
      return null;
    }
    try {
      Lookup lookup = searchRuns(key, mayBlock);
      return lookup.outcome() == Lookup.Outcome.UNDECIDED ? null : new ReadResult(lookup.value());
    } finally {
      lookupCount.decrementAndGet();
    }
  }

  /** Blocks until this view no longer uses its tables. */
  void retireView() {
    lookupCount.addAndGet(RETIRED);
    while (lookupCount.get() != RETIRED) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  private Lookup searchRuns(byte[] key, boolean mayBlock) {
    long hash = KeyHash.computeHash(key);
    for (TableReader[] run : runs) {
      // Neighbouring files can share a boundary key.
      for (int index = countFilesBelow(run, key);
          index < run.length && Arrays.compareUnsigned(run[index].smallestKey, key) <= 0;
          index++) {
        Lookup lookup = run[index].findKey(key, hash, mayBlock);
        if (lookup.outcome() != Lookup.Outcome.NOT_IN_TABLE) {
          return lookup;
        }
      }
    }
    return Lookup.NOT_IN_TABLE;
  }

  private static int countFilesBelow(TableReader[] run, byte[] key) {
    int low = 0;
    int high = run.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(run[middle].largestKey, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
