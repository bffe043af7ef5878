package io.tierflow.storage.state.table;

import io.tierflow.runtime.Prefetches;
import io.tierflow.runtime.ReadResult;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The table files of one store at one moment. Thread-safe. */
final class TableView {
  private static final int RETIRED = Integer.MIN_VALUE;
  private static final int PREFIX_BYTES = 7;
  private static final long POLL_INTERVAL_NANOS = 100_000;

  /** The sorted runs from the newest to the oldest, each with its files in key order. */
  private final TableReader[][] runs;

  /** By run, the {@link #readPrefix} of each file's largest key. Searching these misses less. */
  private final long[][] largestPrefixes;

  /** The number of lookups in progress, plus {@link #RETIRED} once none may start. */
  private final AtomicInteger lookupCount = new AtomicInteger();

  TableView(TableReader[][] runs) {
    this.runs = runs;
    largestPrefixes =
        Arrays.stream(runs)
            .map(run -> Arrays.stream(run).mapToLong(file -> readPrefix(file.largestKey)).toArray())
            .toArray(long[][]::new);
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
    long prefix = readPrefix(key);
    prefetchFilters(prefix, hash);
    for (int age = 0; age < runs.length; age++) {
      TableReader[] run = runs[age];
      // Neighbouring files can share a prefix, or a boundary key.
      for (int index = countFilesBelow(largestPrefixes[age], prefix); index < run.length; index++) {
        Lookup lookup = run[index].findKey(key, hash, mayBlock);
        if (lookup.outcome() != Lookup.Outcome.NOT_IN_TABLE) {
          return lookup;
        }
        if (largestPrefixes[age][index] > prefix) {
          break;
        }
      }
    }
    return Lookup.NOT_IN_TABLE;
  }

  /** The cache misses of all runs overlap here. */
  private void prefetchFilters(long prefix, long hash) {
    int bits = 0;
    for (int age = 0; age < runs.length; age++) {
      int index = countFilesBelow(largestPrefixes[age], prefix);
      bits |= index < runs[age].length ? runs[age][index].prefetchFilter(hash) : 0;
    }
    Prefetches.consumeBits(bits);
  }

  /** Returns the first seven bytes, padded with zeros. A higher key never has a lower prefix. */
  private static long readPrefix(byte[] key) {
    long prefix = 0;
    for (int index = 0; index < PREFIX_BYTES; index++) {
      prefix = prefix << Byte.SIZE | (index < key.length ? key[index] & 0xFF : 0);
    }
    return prefix;
  }

  private static int countFilesBelow(long[] prefixes, long prefix) {
    int low = 0;
    int high = prefixes.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (prefixes[middle] < prefix) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
