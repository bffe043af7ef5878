package io.tierflow.audit.checker;

import io.tierflow.audit.history.BackupWindow;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.HistoryFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Compares the clients' record with the export, the index's counts and the restored clusters. */
final class RecordComparison {
  private final boolean hasExport;

  /** By key: the exported instances that no case has claimed yet. */
  private final Map<Long, ExportedInstance> exportedInstances;

  private final Map<String, Long> indexCounts;
  private final Map<String, Long> recordedCounts = new ConcurrentHashMap<>();
  private final Map<HistoryFiles, BackupWindow> restores = new HashMap<>();

  RecordComparison(HistoryFiles files, Report report) throws IOException {
    hasExport = Files.exists(files.getExportFile(0));
    ExportReader reader = new ExportReader(report);
    for (int runIndex = 0; Files.exists(files.getExportFile(runIndex)); runIndex++) {
      reader.readFile(files.getExportFile(runIndex));
    }
    exportedInstances = new ConcurrentHashMap<>(reader.finishExport());
    indexCounts = files.readCounts();
    for (HistoryFiles restore : files.listRestores()) {
      String failure = restore.readManifest().clientFailure();
      report.addCheck(Promise.VALID_RESPONSES, failure == null, () -> String.valueOf(failure));
      restores.put(restore, restore.readBackupWindow());
    }
  }

  /** Threads may call this concurrently, each with its own report. */
  void compareShard(int shard, Map<Integer, List<Event>> cases, Report report) {
    for (List<Event> events : cases.values()) {
      CaseHistory history = new CaseHistory(events);
      RecordedInstance.findInstance(history)
          .ifPresent(instance -> {
            instance.getCountNames().forEach(name -> recordedCounts.merge(name, 1L, Long::sum));
            if (hasExport) {
              new ExportChecks(history, report)
                  .checkInstance(instance, exportedInstances.remove(instance.key()));
            }
          });
    }
    restores.forEach((restore, backup) ->
        restore
            .readShard(shard)
            .forEach((caseId, events) ->
                new RestoreChecks(
                        new CaseHistory(cases.getOrDefault(caseId, List.of())),
                        new CaseHistory(events),
                        backup,
                        report)
                    .checkCase()));
  }

  /** Follows the comparison of all shards. */
  void compareTotals(Report report) {
    exportedInstances.forEach((key, instance) -> {
      if (instance.isComparedWithRecord()) {
        report.addCheck(
            Promise.EVENTS_EQUAL_RECORD,
            false,
            () -> "no client saw instance " + key + ": " + instance);
      }
    });
    indexCounts.forEach((name, count) -> {
      long expectedCount = recordedCounts.getOrDefault(name, 0L);
      report.addCheck(
          Promise.COUNTS_EQUAL_RECORD,
          count == expectedCount,
          () ->
              "the index has %d of '%s', and the record %d".formatted(count, name, expectedCount));
    });
  }
}
