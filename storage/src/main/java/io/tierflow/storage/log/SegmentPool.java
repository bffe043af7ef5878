package io.tierflow.storage.log;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the next segment ready and recycles obsolete ones, on the background pool, so that the
 * writer never waits for a directory operation. Thread-safe.
 */
final class SegmentPool {
  private final SegmentFiles files;
  private final Executor backgroundPool;
  private final ArrayDeque<Segment> obsoleteSegments = new ArrayDeque<>();
  private long nextSequence;
  private @Nullable Segment nextSegment;

  /** Stays true after a failed file operation, so that no other one follows it. */
  private boolean taskRunning;

  SegmentPool(
      SegmentFiles files,
      Executor backgroundPool,
      long nextSequence,
      @Nullable Segment nextSegment) {
    this.files = files;
    this.backgroundPool = backgroundPool;
    this.nextSequence = nextSequence;
    this.nextSegment = nextSegment;
  }

  /** Returns the successor of the segment that was taken last, or null if it is not ready. */
  synchronized @Nullable Segment takeNextSegment() {
    Segment segment = nextSegment;
    if (segment != null) {
      nextSegment = null;
      nextSequence++;
    }
    return segment;
  }

  synchronized void addObsoleteSegment(Segment segment) {
    obsoleteSegments.add(segment);
  }

  /**
   * Starts the next file operation, if one is due. Call only while the log's last segment has been
   * durably started: recovery treats a second unused segment as evidence of lost writes.
   */
  synchronized void startTask() {
    if (taskRunning) {
      return;
    }
    Segment oldest = obsoleteSegments.peek();
    if (nextSegment == null) {
      long sequence = nextSequence;
      taskRunning = true;
      backgroundPool.execute(() -> completeCreation(files.createSegment(sequence)));
    } else if (oldest != null && oldest.readerCount.get() == 0) {
      obsoleteSegments.remove();
      taskRunning = true;
      backgroundPool.execute(() -> {
        files.recycleSegment(oldest);
        completeRecycling();
      });
    }
  }

  private synchronized void completeCreation(Segment segment) {
    nextSegment = segment;
    taskRunning = false;
    startTask();
  }

  private synchronized void completeRecycling() {
    taskRunning = false;
    if (nextSegment != null) {
      startTask();
    }
  }

  synchronized void closeFiles() {
    obsoleteSegments.forEach(segment -> segment.file.close());
    if (nextSegment != null) {
      nextSegment.file.close();
    }
  }
}
