package io.tierflow.storage.state.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges sorted runs into new table files, for a fraction of the CPU time that RocksDB takes per
 * record. It keeps only the newest version of each key, so no snapshot may be older than an input.
 * See journal/table-merge.md.
 */
public final class TableMerger implements AutoCloseable {
  /** Paces a merge by the bytes that it reads and writes, and ends it by throwing. */
  public interface Throttle {
    void admitBytes(long byteCount) throws IOException;
  }

  /** {@code inputRecordCount} includes the records that were dropped. */
  public record Result(List<TableSummary> outputs, long inputRecordCount) {}

  private static final Logger LOG = LoggerFactory.getLogger(TableMerger.class);

  private final boolean isOldestRun;
  private final boolean compressesBlocks;
  private final long maxFileBytes;
  private final Supplier<Path> outputPaths;
  private final Throttle throttle;
  private final LongConsumer onOutputSizeChanged;
  private final List<RunCursor> cursors = new ArrayList<>();
  private final List<Path> createdPaths = new ArrayList<>();
  private final List<TableSummary> outputs = new ArrayList<>();
  private @Nullable TableBuilder output;
  private int outputPartition;
  private long admittedOutputBytes;
  private long reportedOutputBytes;
  private byte[] previousKey = new byte[64];

  /** It is -1 before the first record. */
  private int previousKeyBytes = -1;

  /**
   * @param isOldestRun whether no other file has an older version of a key in the inputs' range
   * @param outputPaths returns unused names
   * @param onOutputSizeChanged gets each growth of the outputs, and its negative sum at the end
   */
  public TableMerger(
      boolean isOldestRun,
      boolean compressesBlocks,
      long maxFileBytes,
      Supplier<Path> outputPaths,
      Throttle throttle,
      LongConsumer onOutputSizeChanged) {
    this.isOldestRun = isOldestRun;
    this.compressesBlocks = compressesBlocks;
    this.maxFileBytes = maxFileBytes;
    this.outputPaths = outputPaths;
    this.throttle = throttle;
    this.onOutputSizeChanged = onOutputSizeChanged;
  }

  /**
   * Call once. The files of each run are in key order. The outputs are synced.
   *
   * @throws IOException also if an input is damaged, or has a feature that only RocksDB reads
   */
  public Result mergeRuns(List<List<MergeInput>> runs) throws IOException {
    MergedRanges ranges = new MergedRanges(runs.stream().flatMap(List::stream).toList());
    PriorityQueue<RunCursor> waitingCursors = new PriorityQueue<>(RunCursor::compareRecords);
    for (List<MergeInput> run : runs) {
      cursors.add(new RunCursor(run, throttle));
      if (cursors.getLast().readNext()) {
        waitingCursors.add(cursors.getLast());
      }
    }
    long recordCount = 0;
    for (RunCursor cursor = waitingCursors.poll(); cursor != null; recordCount++) {
      cursor = mergeRecord(cursor, waitingCursors, ranges);
    }
    // An open input would keep its space after RocksDB has deleted it.
    cursors.forEach(RunCursor::close);
    finishOutput(ranges.takeRanges(null));
    return new Result(List.copyOf(outputs), recordCount);
  }

  /** Returns the cursor of the next record. Most follow in the same run, without a queue update. */
  private @Nullable RunCursor mergeRecord(
      RunCursor cursor, PriorityQueue<RunCursor> waitingCursors, MergedRanges ranges)
      throws IOException {
    BlockCursor entry = cursor.entry;
    int type = entry.getType();
    if (type != TableFormat.VALUE_TYPE && type != TableFormat.DELETION_TYPE) {
      throw new IOException("A record has the unsupported type " + type);
    }
    if (advanceKey(entry)
        && cursor.getSequence() >= ranges.findSequence(entry)
        && (type == TableFormat.VALUE_TYPE || !isOldestRun)) {
      writeRecord(entry, isOldestRun ? 0 : cursor.getSequence(), ranges);
    }
    if (cursor.readNext()) {
      RunCursor rival = waitingCursors.peek();
      if (rival == null || RunCursor.compareRecords(cursor, rival) <= 0) {
        return cursor;
      }
      waitingCursors.add(cursor);
    }
    return waitingCursors.poll();
  }

  /** Returns false if {@code entry} is an older version of the previous record. */
  private boolean advanceKey(BlockCursor entry) {
    int keyBytes = entry.getKeyBytes();
    if (keyBytes == previousKeyBytes && entry.compareKey(previousKey, keyBytes) == 0) {
      return false;
    }
    if (keyBytes > previousKey.length) {
      previousKey = Arrays.copyOf(previousKey, 2 * keyBytes);
    }
    System.arraycopy(entry.getKeyArray(), 0, previousKey, 0, keyBytes);
    previousKeyBytes = keyBytes;
    return true;
  }

  private void writeRecord(BlockCursor entry, long sequence, MergedRanges ranges)
      throws IOException {
    // Files end after every 256 slots, as those of RocksDB's compactions do.
    int partition = entry.getKeyBytes() == 0 ? 0 : entry.getKeyArray()[0];
    if (output != null && (partition != outputPartition || output.getSizeBytes() >= maxFileBytes)) {
      finishOutput(ranges.takeRanges(entry.copyKey()));
    }
    outputPartition = partition;
    TableBuilder table = getOrCreateOutput();
    int valueOffset =
        table.addRecord(
            entry.getKeyArray(),
            entry.getKeyBytes(),
            TableFormat.createTrailer(sequence, entry.getType()),
            entry.getValueBytes());
    entry.copyValue(table.getBlockArray(), valueOffset);
    if (table.getSizeBytes() - admittedOutputBytes >= BlockWriter.WRITE_BYTES) {
      admitOutput(table);
    }
  }

  private TableBuilder getOrCreateOutput() throws IOException {
    if (output == null) {
      createdPaths.add(outputPaths.get());
      output =
          new TableBuilder(
              createdPaths.getLast(),
              isOldestRun ? TableBuilder.Origin.FULL_MERGE : TableBuilder.Origin.MERGE,
              compressesBlocks);
      admittedOutputBytes = 0;
    }
    return output;
  }

  private void finishOutput(List<MergedRanges.Range> ranges) throws IOException {
    if (!isOldestRun) {
      for (MergedRanges.Range range : ranges) {
        getOrCreateOutput().addRangeDeletion(range.start(), range.end(), range.sequence());
      }
    }
    try (TableBuilder table = output) {
      output = null;
      if (table != null) {
        outputs.add(table.finishTable());
        admitOutput(table);
      }
    }
  }

  private void admitOutput(TableBuilder table) throws IOException {
    long byteCount = table.getSizeBytes() - admittedOutputBytes;
    admittedOutputBytes += byteCount;
    reportedOutputBytes += byteCount;
    onOutputSizeChanged.accept(byteCount);
    throttle.admitBytes(byteCount);
  }

  /** Deletes the outputs that have not been renamed. The next start deletes those that remain. */
  public void deleteOutputs() {
    onOutputSizeChanged.accept(-reportedOutputBytes);
    reportedOutputBytes = 0;
    try (var _ = output) {
      output = null;
      for (Path path : createdPaths) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete the outputs of a merge: {}", e.toString());
    }
  }

  @Override
  public void close() {
    cursors.forEach(RunCursor::close);
    deleteOutputs();
  }
}
