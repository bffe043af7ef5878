package io.tierflow.storage.state;

import com.google.protobuf.ByteString;
import io.tierflow.storage.state.compaction.SortedRun;
import io.tierflow.storage.state.compaction.TableFile;
import io.tierflow.storage.state.compaction.TableLayout;
import io.tierflow.storage.state.table.MergeInput;
import io.tierflow.storage.state.table.TableSizeEstimator;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LevelMetaData;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileMetaData;

/** Queries about the table files of a column family, whose handle the caller keeps open. */
record TableInspector(RocksDB db, ColumnFamilyHandle handle) {
  private static final String UNCOMPRESSED = "NoCompression";
  private static final int MAX_GROWTH_PERCENT = 20;

  TableLayout readLayout() {
    List<SortedRun> runs = new ArrayList<>();
    for (LevelMetaData level : db.getColumnFamilyMetaData(handle).levels()) {
      List<TableFile> files = level.files().stream().map(TableInspector::describeFile).toList();
      if (level.level() == 0) {
        files.forEach(file -> runs.add(new SortedRun(0, List.of(file))));
      } else if (!files.isEmpty()) {
        runs.add(new SortedRun(level.level(), files));
      }
    }
    return new TableLayout(List.copyOf(runs));
  }

  /** Returns the files named {@code names} that still exist, by sorted run. */
  List<List<MergeInput>> describeInputs(Path directory, Set<String> names) {
    List<List<MergeInput>> runs = new ArrayList<>();
    for (LevelMetaData level : db.getColumnFamilyMetaData(handle).levels()) {
      List<MergeInput> files =
          level.files().stream()
              .filter(file -> names.contains(getFileName(file.fileName())))
              .map(file ->
                  new MergeInput(
                      directory.resolve(getFileName(file.fileName())),
                      file.size(),
                      file.smallestKey(),
                      file.largestKey(),
                      file.largestSeqno()))
              .toList();
      runs.addAll(level.level() == 0 ? files.stream().map(List::of).toList() : List.of(files));
    }
    return runs;
  }

  private static TableFile describeFile(SstFileMetaData file) {
    return new TableFile(
        getFileName(file.fileName()),
        file.size(),
        ByteString.copyFrom(file.smallestKey()),
        ByteString.copyFrom(file.largestKey()),
        file.numEntries(),
        file.numDeletions());
  }

  /**
   * Release 0.1.0 compressed blocks instead of values. Below feature level 5, a compaction of its
   * records keeps doing so until most of them have been rewritten, so that an upgrade does not fill
   * the disk.
   */
  boolean needsBlockCompression(List<TableFile> inputs) throws RocksDBException {
    return estimateSavedBytes(inputs) * 100 > TableFile.sumSizes(inputs) * MAX_GROWTH_PERCENT;
  }

  /** Returns by how much {@code files} would grow without the compression of their blocks. */
  long estimateSavedBytes(List<TableFile> files) throws RocksDBException {
    Set<String> names = files.stream().map(TableFile::name).collect(Collectors.toSet());
    return db.getPropertiesOfAllTables(handle).entrySet().stream()
        .filter(table -> names.contains(getFileName(table.getKey())))
        .map(Map.Entry::getValue)
        .filter(table -> !table.getCompressionName().equals(UNCOMPRESSED))
        // A block stores about half of its keys' bytes.
        .mapToLong(
            table -> table.getRawValueSize() + table.getRawKeySize() / 2 - table.getDataSize())
        .sum();
  }

  private static String getFileName(String path) {
    return String.valueOf(Path.of(path).getFileName());
  }

  long sumMetadataBytes(boolean includesFilters) throws RocksDBException {
    return db.getPropertiesOfAllTables(handle).values().stream()
        .mapToLong(table -> table.getIndexSize() + (includesFilters ? table.getFilterSize() : 0))
        .sum();
  }

  /**
   * Reads the filter and the index of {@code file} through the cache. The lookup of an absent key
   * needs the filter, and a size estimate needs the index. Neither needs a data block.
   */
  void touchMetadata(TableFile file, boolean includesFilter) throws RocksDBException {
    byte[] absentKey = getSuccessor(file.smallestKey().toByteArray());
    if (includesFilter) {
      var _ = db.get(handle, absentKey);
    }
    var _ = estimateRangeBytes(absentKey, getSuccessor(absentKey));
  }

  long estimateRangeBytes(byte[] start, byte[] end) {
    try (Slice startSlice = new Slice(start);
        Slice endSlice = new Slice(end)) {
      return db.getApproximateSizes(
              handle,
              List.of(new Range(startSlice, endSlice)),
              SizeApproximationFlag.INCLUDE_FILES)[0];
    }
  }

  /** Returns whether any run has a record that is not deleted in the key range of {@code file}. */
  boolean hasLiveRecords(TableFile file) throws RocksDBException {
    return hasLiveRecords(
        file.smallestKey().toByteArray(), getSuccessor(file.largestKey().toByteArray()));
  }

  boolean hasLiveRecords(byte[] start, byte[] end) throws RocksDBException {
    try (Slice bound = new Slice(end);
        ReadOptions options = new ReadOptions();
        RocksIterator iterator =
            db.newIterator(handle, options.setFillCache(false).setIterateUpperBound(bound))) {
      iterator.seek(start);
      iterator.status();
      return iterator.isValid();
    }
  }

  /** Reads the records that are not deleted until they exceed {@code maxBytes} in a table. */
  boolean exceedsLiveBytes(long maxBytes, boolean compressesBlocks) throws RocksDBException {
    try (ReadOptions options = new ReadOptions();
        RocksIterator iterator = db.newIterator(handle, options.setFillCache(false))) {
      TableSizeEstimator table = new TableSizeEstimator(compressesBlocks);
      for (iterator.seekToFirst();
          iterator.isValid() && table.getSizeBytes() <= maxBytes;
          iterator.next()) {
        table.addRecord(iterator.key(), iterator.value());
      }
      iterator.status();
      return table.getSizeBytes() > maxBytes;
    }
  }

  private static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
