package io.tierflow.audit.history;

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
import java.util.zip.GZIPInputStream;

/** The layout of a history's directory. All events of a case are in one shard. */
public record HistoryFiles(Path directory) {
  /** The checker holds one shard per thread in memory. */
  public static final int SHARD_COUNT = 256;

  public static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  Path getShardFile(int shardIndex) {
    return directory.resolve("events-%03d.gz".formatted(shardIndex));
  }

  Path getStatusFile() {
    return directory.resolve("status.jsonl");
  }

  Path getManifestFile() {
    return directory.resolve("manifest.json");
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
