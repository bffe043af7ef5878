package io.tierflow.control;

import io.tierflow.protocol.schema.ProcessHistory;
import io.tierflow.runtime.FreshnessToken;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The processes that have run on a disk, and where they kept their freshness tokens.
 *
 * @param isComplete false if the file was damaged at the start of this process
 * @param locationId see {@link FreshnessToken#getLocationId}
 */
record DiskHistory(ProcessHistory stored, boolean isComplete, long locationId) {
  private static final int MAX_ID_COUNT = 1_000;

  /** Adds the running process to the file. Blocks. */
  static DiskHistory recordStart(MetadataFiles files, long processId, FreshnessToken token) {
    long locationId = token.getLocationId();
    ProcessHistory loaded = files.loadHistory();
    ProcessHistory previous =
        Objects.requireNonNullElse(loaded, ProcessHistory.getDefaultInstance());
    ProcessHistory stored =
        ProcessHistory.newBuilder()
            .addAllProcessIds(appendId(previous.getProcessIdsList(), processId))
            .addAllTokenLocationIds(appendId(previous.getTokenLocationIdsList(), locationId))
            .setIsOutdated(previous.getIsOutdated() || token.isDiskOutdated())
            .build();
    files.saveHistory(stored);
    return new DiskHistory(stored, loaded != null, locationId);
  }

  boolean lacksProcess(long processId) {
    return processId != 0 && isComplete && !stored.getProcessIdsList().contains(processId);
  }

  /** Whether a token that this process has not replaced may still be valid for an old copy. */
  boolean hasMoved() {
    return stored.getTokenLocationIdsList().stream().anyMatch(id -> id != locationId);
  }

  /** All replicas have caught up with the state that {@code recordedProcessId} left. */
  DiskHistory withCatchUp(long recordedProcessId) {
    List<Long> processIds = stored.getProcessIdsList();
    return new DiskHistory(
        ProcessHistory.newBuilder()
            .addAllProcessIds(
                lacksProcess(recordedProcessId)
                    ? appendId(processIds, recordedProcessId)
                    : processIds)
            .addAllTokenLocationIds(appendId(List.of(), locationId))
            .build(),
        isComplete,
        locationId);
  }

  /** An {@code id} of 0, such as {@link FreshnessToken#NO_LOCATION}, is not stored. */
  private static List<Long> appendId(List<Long> ids, long id) {
    List<Long> result =
        Stream.concat(ids.stream(), Stream.of(id)).filter(other -> other != 0).distinct().toList();
    return result.subList(Math.max(0, result.size() - MAX_ID_COUNT), result.size());
  }
}
