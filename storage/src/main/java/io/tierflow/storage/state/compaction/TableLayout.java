package io.tierflow.storage.state.compaction;

import java.util.List;

/** The sorted runs of one store, newest first. */
public record TableLayout(List<SortedRun> runs) {
  public List<TableFile> getFiles() {
    return runs.stream().flatMap(run -> run.files().stream()).toList();
  }

  public long getSizeBytes() {
    return runs.stream().mapToLong(SortedRun::getSizeBytes).sum();
  }

  public long getOldestBytes() {
    return runs.isEmpty() ? 0 : runs.getLast().getSizeBytes();
  }

  /** Returns the size of the runs above the oldest, which bounds the overwritten data. */
  public long getUpperBytes() {
    return getSizeBytes() - getOldestBytes();
  }

  /** Assumes that each deletion, in the files or not, removes one record of average size. */
  public long estimateDeletedBytes(long bufferedDeletionCount) {
    List<TableFile> files = getFiles();
    long deletionCount = files.stream().mapToLong(TableFile::deletionCount).sum();
    long recordCount = files.stream().mapToLong(TableFile::entryCount).sum() - deletionCount;
    double fraction = (double) (deletionCount + bufferedDeletionCount) / Math.max(1, recordCount);
    return (long) Math.ceil(getSizeBytes() * Math.min(1, fraction));
  }

  /** Returns the run of {@code level}, which is above 0. It may have no file. */
  SortedRun getLevel(int level) {
    return runs.stream()
        .filter(run -> run.level() == level)
        .findFirst()
        .orElseGet(() -> new SortedRun(level, List.of()));
  }

  /** Merges the runs from {@code start} to {@code end} exclusive into the lowest free level. */
  Compaction createMerge(int start, int end, long maxFileBytes) {
    List<TableFile> inputs = new TableLayout(runs.subList(start, end)).getFiles();
    int outputLevel =
        end == runs.size() ? SortedRun.LAST_LEVEL : Math.max(0, runs.get(end).level() - 1);
    return new Compaction(inputs, outputLevel, maxFileBytes, TableFile.sumSizes(inputs));
  }
}
