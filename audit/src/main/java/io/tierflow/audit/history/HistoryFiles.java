package io.tierflow.audit.history;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** The layout of a history's directory. All events of a case are in one shard. */
public record HistoryFiles(Path directory) {
  /** The checker holds one shard per thread in memory. */
  public static final int SHARD_COUNT = 256;

  public static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private static final String RESTORES = "restores";
  private static final String BACKUP_FILE = "backup.json";
  private static final String COUNTS_FILE = "counts.json";

  Path getShardFile(int shardIndex) {
    return directory.resolve("events-%03d.gz".formatted(shardIndex));
  }

  Path getStatusFile() {
    return directory.resolve("status.jsonl");
  }

  Path getManifestFile() {
    return directory.resolve("manifest.json");
  }

  /** Returns the file for the output of one process of the export, counted from 0. */
  public Path getExportFile(int runIndex) {
    return directory.resolve("export-%03d.jsonl".formatted(runIndex));
  }

  /** Returns the recording of the cluster that was restored from this backup. */
  public HistoryFiles getRestoreFiles(String backupId) {
    return new HistoryFiles(directory.resolve(RESTORES).resolve(backupId));
  }

  public List<HistoryFiles> listRestores() throws IOException {
    if (!Files.exists(directory.resolve(RESTORES))) {
      return List.of();
    }
    try (Stream<Path> directories = Files.list(directory.resolve(RESTORES))) {
      return directories.sorted().map(HistoryFiles::new).toList();
    }
  }

  public void writeBackupWindow(BackupWindow backup) throws IOException {
    JSON.writeValue(directory.resolve(BACKUP_FILE).toFile(), backup);
  }

  public BackupWindow readBackupWindow() throws IOException {
    return JSON.readValue(directory.resolve(BACKUP_FILE).toFile(), BackupWindow.class);
  }

  public void writeCounts(Map<String, Long> counts) throws IOException {
    JSON.writeValue(directory.resolve(COUNTS_FILE).toFile(), counts);
  }

  /** Returns the search index's final counts by name, or none if they were not recorded. */
  public Map<String, Long> readCounts() throws IOException {
    Path file = directory.resolve(COUNTS_FILE);
    return Files.exists(file)
        ? JSON.readValue(file.toFile(), new TypeReference<Map<String, Long>>() {})
        : Map.of();
  }

  public Manifest readManifest() throws IOException {
    if (!Files.exists(getManifestFile())) {
      throw new IOException(getManifestFile() + " is missing: the recording did not finish");
    }
    Manifest manifest = JSON.readValue(getManifestFile().toFile(), Manifest.class);
    if (manifest.formatVersion() != Manifest.FORMAT_VERSION) {
      throw new IOException("Unsupported formatVersion " + manifest.formatVersion());
    }
    return manifest;
  }

  /** Returns the events of one shard by case id. */
  public Map<Integer, List<Event>> readShard(int shardIndex) {
    Map<Integer, List<Event>> cases = new TreeMap<>();
    try (InputStream input =
        new BufferedInputStream(
            new GZIPInputStream(Files.newInputStream(getShardFile(shardIndex))))) {
      for (Event event; (event = Event.parseDelimitedFrom(input)) != null; ) {
        cases.computeIfAbsent(event.getCaseId(), _ -> new ArrayList<>()).add(event);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return cases;
  }

  public List<StatusSample> readStatusSamples() throws IOException {
    List<StatusSample> samples = new ArrayList<>();
    for (String line : Files.readAllLines(getStatusFile())) {
      samples.add(JSON.readValue(line, StatusSample.class));
    }
    return samples;
  }
}
