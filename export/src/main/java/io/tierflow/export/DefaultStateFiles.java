package io.tierflow.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.protocol.Lineage;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.schema.Metadata;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;

/**
 * The default state files: one for each consumer and cluster. That of a restored cluster begins as
 * a copy of its relative's, so the export learns of the restore at any address.
 */
public final class DefaultStateFiles {
  /** {@code isOwn} is false for a file of 0.4.0 whose name does not reveal its consumer. */
  private record Candidate(Path file, boolean isOwn, Cursor cursor, FileTime modificationTime) {}

  private final Path directory;
  private final String prefix;

  /** The name that 0.4.0 gave the file of the same command. */
  private final String previousName;

  public DefaultStateFiles(
      Path directory, String consumer, String destination, Collection<String> addresses) {
    this.directory = directory;
    this.prefix = hashText(consumer) + ".";
    this.previousName =
        hashText(String.join(" ", consumer, destination, new TreeSet<>(addresses).toString()));
  }

  private static String hashText(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
  }

  /** Throws IOException while {@code metadata} does not tell which file applies. */
  public Path selectFile(Metadata metadata) throws IOException {
    List<Candidate> candidates = listCandidates();
    // Another consumer's file of a relative gives the same gap, and a new consumer has no event for
    // that gap to discard.
    Optional<Candidate> best =
        candidates.stream()
            .filter(candidate -> Lineage.isRelatedCursor(metadata, candidate.cursor()))
            .filter(candidate -> candidate.isOwn() || !isFromCluster(candidate, metadata))
            .max(
                Comparator.comparing(Candidate::isOwn)
                    .thenComparing(candidate -> isFromCluster(candidate, metadata))
                    .thenComparing(Candidate::modificationTime));
    if (best.isEmpty()
        && Lineage.canGainAncestors(metadata)
        && candidates.stream().anyMatch(Candidate::isOwn)) {
      throw new IOException(Lineage.AWAITED_RESTORE_REASON);
    }
    Path file = directory.resolve(prefix + "%016x".formatted(metadata.getClusterId()));
    try {
      if (best.isPresent()) {
        Files.copy(best.get().file(), file, StandardCopyOption.REPLACE_EXISTING);
      }
    } catch (IOException e) {
      throw wrapFailure(e);
    }
    return file;
  }

  private static boolean isFromCluster(Candidate candidate, Metadata metadata) {
    return candidate.cursor().getClusterId() == metadata.getClusterId();
  }

  private List<Candidate> listCandidates() {
    List<Candidate> candidates = new ArrayList<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(Files.createDirectories(directory))) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        boolean isOwn = name.equals(previousName) || name.startsWith(prefix);
        if ((isOwn || !name.contains("."))
            && !name.endsWith(".tmp")
            && Files.isRegularFile(file)
            && Files.isReadable(file)) {
          candidates.add(
              new Candidate(
                  file, isOwn, StateFile.readCursor(file), Files.getLastModifiedTime(file)));
        }
      }
    } catch (IOException e) {
      throw wrapFailure(e);
    }
    candidates.removeIf(candidate -> candidate.cursor().getClusterId() == 0);
    return candidates;
  }

  private PermanentFailureException wrapFailure(IOException failure) {
    return new PermanentFailureException(
        "The state files in %s cannot be used: %s. Choose a file with --state-file"
            .formatted(directory, failure),
        failure);
  }
}
