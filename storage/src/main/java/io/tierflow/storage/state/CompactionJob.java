package io.tierflow.storage.state;

import io.tierflow.storage.disk.DiskFileStore;
import io.tierflow.storage.state.compaction.Compaction;
import io.tierflow.storage.state.compaction.SortedRun;
import io.tierflow.storage.state.compaction.TableFile;
import io.tierflow.storage.state.table.MergeInput;
import io.tierflow.storage.state.table.TableMerger;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One compaction. {@link TableMerger} writes the outputs and RocksDB installs them. RocksDB writes
 * them itself in every unusual case, so it alone reports damage and a full disk.
 *
 * @param maxOutputBytes fails the merge. The outputs exceed the inputs if the merge separates equal
 *     values that had shared a compressed block.
 * @param isStoreClosed ends the merge, since closing a store waits for it
 */
record CompactionJob(
    RocksDatabase database,
    ColumnFamilyHandle handle,
    Compaction compaction,
    long maxOutputBytes,
    BooleanSupplier isStoreClosed) {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionJob.class);
  private static final String OUTPUT_PREFIX = "merge-";
  private static final AtomicLong LAST_OUTPUT_ID = new AtomicLong();

  static Path allocateOutputName(Path directory) {
    return directory.resolve(OUTPUT_PREFIX + LAST_OUTPUT_ID.incrementAndGet() + ".sst");
  }

  /** Deletes what the merges of an earlier process have left. */
  static void deleteOutputs(Path directory) {
    DiskFileStore files = new DiskFileStore(directory);
    files.listFiles().stream()
        .filter(name -> name.startsWith(OUTPUT_PREFIX))
        .forEach(files::deleteFile);
  }

  void runCompaction(boolean compressesBlocks, LongSupplier oldestSnapshotSequence)
      throws RocksDBException {
    Set<String> names =
        compaction.inputs().stream().map(TableFile::name).collect(Collectors.toSet());
    AtomicLong outputBytes = new AtomicLong();
    try (TableMerger merger =
            new TableMerger(
                compaction.outputLevel() == SortedRun.LAST_LEVEL,
                compressesBlocks,
                compaction.maxFileBytes(),
                () -> allocateOutputName(database.directory()),
                this::admitBytes,
                byteCount -> countOutput(outputBytes, byteCount));
        CompactionOptions options = new CompactionOptions()) {
      options
          .setCompression(
              compressesBlocks ? CompressionType.LZ4_COMPRESSION : CompressionType.NO_COMPRESSION)
          .setOutputFileSizeLimit(compaction.maxFileBytes());
      // A file of level 0 needs the epoch number of its inputs, which RocksDB's API does not tell.
      TableMerger.Result result =
          compaction.outputLevel() == 0 ? null : tryMerge(merger, names, oldestSnapshotSequence);
      try (FileChannel directory = FileChannel.open(database.directory());
          var _ =
              CompactionService.offerResult(
                  names, result, merger::deleteOutputs, () -> syncRenames(directory))) {
        database
            .db()
            .compactFiles(options, handle, List.copyOf(names), compaction.outputLevel(), 0, null);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /**
   * RocksDB syncs the directory on every file system except btrfs, where a power loss would then
   * undo the renames and keep the manifest. A failure there makes the file system read-only, so the
   * manifest's write fails too.
   */
  private void syncRenames(FileChannel directory) {
    try {
      directory.force(true);
    } catch (IOException e) {
      LOG.error("Cannot sync {}", database.directory(), e);
    }
  }

  private TableMerger.@Nullable Result tryMerge(
      TableMerger merger, Set<String> names, LongSupplier oldestSnapshotSequence) {
    List<List<MergeInput>> runs =
        new TableInspector(database.db(), handle).describeInputs(database.directory(), names);
    List<MergeInput> inputs = runs.stream().flatMap(List::stream).toList();
    long snapshotSequence = oldestSnapshotSequence.getAsLong();
    if (inputs.size() < names.size()
        || inputs.stream().anyMatch(input -> input.largestSequence() > snapshotSequence)) {
      return null;
    }
    try {
      return merger.mergeRuns(runs);
    } catch (OutputLimitException e) {
      throw e;
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("RocksDB merges {}: {}", names, e.getMessage());
      return null;
    }
  }

  private void countOutput(AtomicLong outputBytes, long byteCount) {
    database.mergeOutputBytes().addAndGet(byteCount);
    if (outputBytes.addAndGet(byteCount) > maxOutputBytes) {
      throw new OutputLimitException(maxOutputBytes);
    }
  }

  /** Unlike other failures, it does not pass the merge to RocksDB, which would write as much. */
  private static final class OutputLimitException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    OutputLimitException(long maxOutputBytes) {
      super(
          new IOException(
              "The outputs exceed the " + maxOutputBytes + " bytes that are free for them"));
    }
  }

  private void admitBytes(long byteCount) throws IOException {
    if (isStoreClosed.getAsBoolean() || database.abortsCompactions().get()) {
      throw new InterruptedIOException("The merge was aborted");
    }
    RocksOptions options = database.options();
    options.mergeLimiter.admitBytes(byteCount, options.compactionLimiter.getBytesPerSecond());
  }
}
