package io.tierflow.storage.log;

import io.tierflow.runtime.FileStore;
import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.disk.VerificationTask;
import io.tierflow.storage.log.EntryLocation.ReadResult;
import io.tierflow.storage.log.LogIndex.SegmentExtent;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds damaged segments while the node still has their terms, votes and entries in memory or in
 * its stores, and has them discarded. The next recovery would quarantine the disk. Thread-safe.
 */
final class LogVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(LogVerifier.class);

  private final LogIndex index;
  private final FileStore files;
  private final LongConsumer discardThrough;
  private long damagedSequence;
  private String description = "";
  private long damageCount;

  /** {@code discardThrough} requests the deletion of a segment and all older ones. */
  LogVerifier(LogIndex index, FileStore files, LongConsumer discardThrough) {
    this.files = files;
    this.index = index;
    this.discardThrough = discardThrough;
  }

  List<VerificationTask> listTasks() {
    return index.listExtents().stream()
        .map(extent -> new VerificationTask(extent.endOffset(), () -> verifySegment(extent)))
        .toList();
  }

  private void verifySegment(SegmentExtent extent) {
    Segment segment = index.acquireSegment(extent.sequence());
    if (segment == null) {
      return;
    }
    try {
      // The open descriptor still reads a file that was deleted.
      String name = SegmentFiles.formatName(extent.sequence());
      if (!files.listFiles().contains(name)) {
        throw new DamagedDiskException("Log segment " + name + " is missing");
      }
      new SegmentScanner(segment).verifyBatches(extent.endOffset());
    } catch (DamagedDiskException e) {
      reportDamage(extent.sequence(), e);
    } finally {
      segment.readerCount.decrementAndGet();
    }
  }

  /** Like {@link EntryLocation#readEntries}, and has a damaged segment discarded. */
  ReadResult readEntries(List<EntryLocation> locations) {
    ReadResult result = EntryLocation.readEntries(locations);
    if (result.damage() != null) {
      reportDamage(locations.get(result.entries().size()).segment().getSequence(), result.damage());
    }
    return result;
  }

  private synchronized void reportDamage(long sequence, DamagedDiskException damage) {
    if (sequence > damagedSequence) {
      damagedSequence = sequence;
      description = String.valueOf(damage.getMessage());
      damageCount++;
      LOG.error("{}. The node flushes its stores and discards that segment", description);
    }
    discardThrough.accept(sequence);
  }

  /** Returns null once no damaged segment remains. */
  synchronized @Nullable String getDamage() {
    return index.listExtents().getFirst().sequence() <= damagedSequence ? description : null;
  }

  synchronized long getDamageCount() {
    return damageCount;
  }
}
