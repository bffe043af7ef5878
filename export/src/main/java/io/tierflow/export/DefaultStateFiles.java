package io.tierflow.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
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
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The default state files: one for each consumer and cluster, named
 * CONSUMER.OUTPUT.ADDRESSES.SOURCE_TIME.CLUSTER by its last run. A run begins with a copy of the
 * file that describes its output, so the export learns of a restore at any address. SOURCE_TIME is
 * the modification time of the other cluster's file from which it was last copied, or 0. See
 * journal/export-state-files.md.
 */
public final class DefaultStateFiles {
  /** {@code isOwn} is false for a file of 0.4.0 whose name does not reveal its consumer. */
  private record Candidate(Path file, boolean isOwn, Cursor cursor, FileTime modificationTime) {
    String getName() {
      return file.getFileName().toString();
    }

    long getSourceMillis() {
      List<String> parts = Splitter.on('.').splitToList(getName());
      return parts.size() == 5 ? Objects.requireNonNullElse(Longs.tryParse(parts.get(3)), 0L) : 0;
    }

    /** An export writes its file every few seconds, so one that ran beside this one is another. */
    boolean canContinue(Candidate earlier) {
      return modificationTime.compareTo(earlier.modificationTime) > 0
          && (getSourceMillis() == 0 || getSourceMillis() >= earlier.modificationTime.toMillis());
    }
  }

  private final Path directory;
  private final String prefix;
  private final boolean isOutputKnown;
  private final String outputPrefix;
  private final String pipePrefix;

  /** Of the consumer, the destination and the addresses. It is the file's whole name in 0.4.0. */
  private final String commandHash;

  /**
   * @param destination empty for standard output
   * @param outputFile the regular file that standard output writes to, or null
   */
  public DefaultStateFiles(
      Path directory,
      String consumer,
      String destination,
      @Nullable Path outputFile,
      Collection<String> addresses) {
    String output = destination.isEmpty() ? Objects.toString(outputFile, "") : destination;
    this.directory = directory;
    this.prefix = hashText(consumer) + ".";
    this.isOutputKnown = !output.isEmpty();
    this.outputPrefix = prefix + hashText(output) + ".";
    this.pipePrefix = prefix + hashText("") + ".";
    this.commandHash =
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
    List<Candidate> related =
        candidates.stream()
            .filter(candidate -> Lineage.isRelatedCursor(metadata, candidate.cursor()))
            .filter(candidate -> candidate.isOwn() || !isFromCluster(candidate, metadata))
            .toList();
    if (related.isEmpty()
        && Lineage.canGainAncestors(metadata)
        && candidates.stream().anyMatch(Candidate::isOwn)) {
      throw new IOException(Lineage.AWAITED_RESTORE_REASON);
    }
    String suffix = ".%016x".formatted(metadata.getClusterId());
    Candidate selected = related.isEmpty() ? null : selectCandidate(related, metadata);
    long sourceMillis = 0;
    if (selected != null) {
      sourceMillis =
          isFromCluster(selected, metadata)
              ? selected.getSourceMillis()
              : selected.modificationTime().toMillis();
    }
    Path file = directory.resolve(outputPrefix + commandHash + "." + sourceMillis + suffix);
    try {
      Path source = selected == null ? file : selected.file();
      for (Candidate candidate : related) {
        Path previous = candidate.file();
        if (candidate.isOwn() && candidate.getName().endsWith(suffix)) {
          Files.move(previous, file, StandardCopyOption.ATOMIC_MOVE);
          source = source.equals(previous) ? file : source;
        }
      }
      if (!source.equals(file)) {
        Files.copy(source, file, StandardCopyOption.REPLACE_EXISTING);
      }
    } catch (IOException e) {
      throw wrapFailure(e);
    }
    return file;
  }

  /**
   * Returns the file of the cluster that shares the most history with {@code metadata}, unless the
   * same export has read another since. The addresses identify an export whose output is new or a
   * pipe, but a drill can share them. Throws if the wrong file could lose events.
   */
  private Candidate selectCandidate(List<Candidate> related, Metadata metadata) {
    Candidate nearest =
        Collections.max(
            related,
            Comparator.comparing(Candidate::isOwn)
                .thenComparing(candidate -> isFromCluster(candidate, metadata))
                .thenComparingLong(candidate ->
                    isFromCluster(candidate, metadata)
                        ? 0
                        : Lineage.findSharedCheckpoint(metadata, candidate.cursor()).orElse(0))
                .thenComparing(Candidate::modificationTime));
    Predicate<Candidate> hasSameOutput =
        candidate -> isOutputKnown && candidate.getName().startsWith(outputPrefix);
    if (related.stream().anyMatch(hasSameOutput)) {
      return findNewest(nearest, related.stream().filter(hasSameOutput));
    }
    Predicate<Candidate> hasSameAddresses = other -> other.getName().contains(commandHash);
    Candidate selected =
        findNewest(
            nearest,
            related.stream()
                .filter(hasSameAddresses)
                .filter(other -> other.canContinue(nearest))
                .filter(other -> isLosslessReplacement(other, nearest, metadata)));
    Candidate successor =
        findNewest(
            selected,
            related.stream()
                .filter(other -> other.isOwn() && other.canContinue(selected))
                .filter(
                    hasSameAddresses.or(
                        other -> other.getName().startsWith(pipePrefix) != isOutputKnown)));
    if (successor.cursor().getClusterId() != selected.cursor().getClusterId()) {
      throw new PermanentFailureException(
          "This consumer has last read the related cluster %016x. If those events went to the same destination, pass --state-file %s. If that was a drill, pass --state-file %s"
              .formatted(successor.cursor().getClusterId(), successor.file(), selected.file()));
    }
    return selected;
  }

  /**
   * Returns whether an output that {@code nearest} describes keeps all its events if the export
   * continues {@code other}. The gap of another cluster's file discards those after the fork, and
   * the stream continues at the fork, or at the oldest retained event.
   */
  private static boolean isLosslessReplacement(
      Candidate other, Candidate nearest, Metadata metadata) {
    if (other.cursor().getClusterId() == nearest.cursor().getClusterId()) {
      return true;
    }
    long forkCheckpoint = Lineage.findSharedCheckpoint(metadata, other.cursor()).orElse(0);
    return isFromCluster(nearest, metadata)
        && metadata.getHistory().getDeletedCheckpoint() <= forkCheckpoint
        && forkCheckpoint <= nearest.cursor().getCheckpoint();
  }

  private static Candidate findNewest(Candidate first, Stream<Candidate> others) {
    return Stream.concat(Stream.of(first), others)
        .max(Comparator.comparing(Candidate::modificationTime))
        .orElseThrow();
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
        boolean isOwn = name.equals(commandHash) || name.startsWith(prefix);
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
