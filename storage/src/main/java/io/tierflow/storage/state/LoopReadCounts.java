package io.tierflow.storage.state;

import java.util.concurrent.atomic.LongAdder;

/** The reads that event loops have tried without blocking. A miss is repeated on a thread pool. */
public record LoopReadCounts(LongAdder hits, LongAdder misses) {}
