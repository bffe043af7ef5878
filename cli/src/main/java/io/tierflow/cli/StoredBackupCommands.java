package io.tierflow.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.ArchiveFiles;
import io.tierflow.archive.BackupFiles;
import io.tierflow.archive.BackupId;
import io.tierflow.archive.BackupRepository;
import io.tierflow.archive.InvalidBackupException;
import io.tierflow.archive.Manifests;
import io.tierflow.archive.RestorePoint;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.store.ObjectStore;
import io.tierflow.archive.store.StoreLocations;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The commands that open the store of backups themselves, and need no cluster. */
final class StoredBackupCommands {
  private static final int PROGRESS_OBJECT_COUNT = 500;
  private static final int MAX_PRINTED_PROBLEM_COUNT = 20;

  private StoredBackupCommands() {}

  @SuppressWarnings("NullAway.Init") // picocli injects the spec.
  abstract static class StoreCommand implements Callable<Integer> {
    @Spec CommandSpec command;

    @Option(
        names = "--from",
        required = true,
        paramLabel = LocationConverter.LABEL,
        converter = LocationConverter.class,
        description = LocationConverter.DESCRIPTION)
    String location = "";

    @Option(names = "--json", description = "Print one JSON object.")
    boolean printsJson;

    /** Scripts pass the same options to all commands. */
    @Option(names = "--address", hidden = true)
    @Nullable String ignoredAddress;

    abstract void runCommand(BackupRepository repository, PrintWriter output) throws IOException;

    @Override
    public Integer call() {
      try (ObjectStore store = StoreLocations.openStore(location, System.getenv())) {
        runCommand(new BackupRepository(store), command.commandLine().getOut());
        return 0;
      } catch (IOException | IllegalArgumentException failure) {
        throw new CommandException(ArchiveClient.describeFailure(failure));
      }
    }
  }

  @Command(name = "list", description = "Lists the backups at a location, the oldest first.")
  static final class ListCommand extends StoreCommand {
    private final Map<Long, List<Long>> sequencesByCluster = new HashMap<>();

    private void addArchiveEnd(ObjectNode row, ArchiveFiles archive, BackupManifest base)
        throws IOException {
      List<Long> sequences = sequencesByCluster.get(base.getClusterId());
      if (sequences == null) {
        sequences = archive.listSequences();
        sequencesByCluster.put(base.getClusterId(), sequences);
      }
      try {
        ArchiveRecord last = archive.findLastRecord(base, Long.MAX_VALUE, sequences);
        if (last != null) {
          row.put("archivedUntil", Instant.ofEpochMilli(last.getCut().getCutMillis()).toString());
        }
      } catch (InvalidBackupException problem) {
        row.put("archiveProblem", problem.getMessage());
      }
    }

    @Override
    void runCommand(BackupRepository repository, PrintWriter output) throws IOException {
      NavigableMap<String, ObjectNode> rowById = new TreeMap<>();
      for (BackupId id : repository.listIncompleteBackups()) {
        rowById.put(id.toString(), createRow(id).put("state", "INCOMPLETE"));
      }
      for (BackupId id : repository.listBackups()) {
        ObjectNode row = createRow(id);
        try {
          BackupManifest manifest = repository.getBackup(id).readManifest();
          addManifest(row.put("state", "COMPLETED"), manifest);
          addArchiveEnd(row, repository.getArchive(id.clusterId()), manifest);
        } catch (InvalidBackupException problem) {
          row.put("state", "INVALID").put("problem", problem.getMessage());
        }
        rowById.put(id.toString(), row);
      }
      if (printsJson) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        json.putArray("backups").addAll(rowById.values());
        output.println(json);
        return;
      }
      String rowFormat = "%-47s %-11s %-25s %-25s %s%n";
      output.printf(rowFormat, "ID", "STATE", "AS OF", "ARCHIVED UNTIL", "MB");
      for (ObjectNode row : rowById.values()) {
        output.printf(
            rowFormat,
            row.path("id").asText(),
            row.path("state").asText(),
            row.path("time").asText(row.path("problem").asText()),
            row.path("archivedUntil").asText(row.path("archiveProblem").asText()),
            row.has("sizeBytes") ? "%.1f".formatted(row.path("sizeBytes").asLong() / 1e6) : "");
      }
    }
  }

  @Command(
      name = "verify",
      description = "Checks every file that 'restore' with the same options would load.")
  static final class VerifyCommand extends StoreCommand {
    @Option(names = "--backup", paramLabel = "ID", description = "Default: the newest one.")
    String backupId = "";

    @Option(
        names = "--time",
        paramLabel = "TIME",
        converter = TimeConverter.class,
        description = TimeConverter.DESCRIPTION)
    long maxCutMillis;

    @Override
    void runCommand(BackupRepository repository, PrintWriter output) throws IOException {
      RestorePoint point = repository.selectPoint(backupId, maxCutMillis);
      BackupFiles files = repository.getBackup(point.base().getId());
      Instant time = Instant.ofEpochMilli(point.getCut().getCutMillis());
      Iterator<Optional<String>> results =
          Stream.concat(
                  files.findProblems(Manifests.listObjects(point.base())),
                  repository
                      .getArchive(files.getId().clusterId())
                      .findProblems(
                          point.base().getArchiveSequence(),
                          point.last() == null ? -1 : point.last().getSequence()))
              .iterator();
      List<String> problems = new ArrayList<>();
      int fileCount = 0;
      while (results.hasNext()) {
        results.next().ifPresent(problems::add);
        if (++fileCount % PROGRESS_OBJECT_COUNT == 0) {
          command.commandLine().getErr().printf("%d files read%n", fileCount);
        }
      }
      if (printsJson) {
        ObjectNode json =
            addManifest(createRow(files.getId()), point.base()).put("time", time.toString());
        problems.forEach(json.put("valid", problems.isEmpty()).putArray("problems")::add);
        output.println(json);
      }
      String name =
          "Backup " + files.getId() + (point.last() == null ? "" : " with the log archive");
      if (!problems.isEmpty()) {
        throw new CommandException(
            "%s cannot be restored, because of %d of its %d files. Use another backup, or a copy of these:%n%s"
                .formatted(
                    name,
                    problems.size(),
                    fileCount,
                    problems.stream()
                        .limit(MAX_PRINTED_PROBLEM_COUNT)
                        .collect(Collectors.joining(System.lineSeparator()))));
      }
      if (!printsJson) {
        output.printf("%s is intact: %d files, as of %s%n", name, fileCount, time);
      }
    }
  }

  @Command(name = "delete", description = "Deletes a backup. Cancel a running one first.")
  static final class DeleteCommand extends StoreCommand {
    @Option(names = "--backup", required = true, paramLabel = "ID", description = "Its id.")
    String backupId = "";

    @Override
    void runCommand(BackupRepository repository, PrintWriter output) throws IOException {
      BackupFiles files = repository.getBackup(backupId);
      if (!files.hasManifest() && !repository.listIncompleteBackups().contains(files.getId())) {
        throw new CommandException("%s has no backup %s".formatted(location, backupId));
      }
      files.deleteManifest();
      files.deleteUnlistedObjects();
      output.println(printsJson ? createRow(files.getId()) : "Deleted " + backupId);
    }
  }

  private static ObjectNode createRow(BackupId id) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("id", id.toString())
        .put("clusterId", "%016x".formatted(id.clusterId()));
  }

  private static ObjectNode addManifest(ObjectNode row, BackupManifest manifest) {
    return row.put("time", Instant.ofEpochMilli(manifest.getCutMillis()).toString())
        .put("sizeBytes", Manifests.sumSizeBytes(manifest))
        .put("stateBytes", Manifests.sumStateBytes(manifest))
        .put("partitions", manifest.getPartitionsCount())
        .put("featureLevel", manifest.getFeatureLevel());
  }
}
