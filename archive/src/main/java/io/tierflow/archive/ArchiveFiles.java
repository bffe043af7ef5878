package io.tierflow.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.archive.schema.ArchiveFence;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.store.ObjectStore;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log archive of one cluster: consecutive records, their objects, and the fence. Records and
 * the fence are written conditionally and never change, so rival writers agree on each. All methods
 * block.
 */
public final class ArchiveFiles extends DataFiles {
  private final long clusterId;
  private final String recordDirectory;
  private final String markerName;
  private final String fenceName;

  ArchiveFiles(ObjectStore store, long clusterId) {
    String directory = "archives/" + HexFormat.of().toHexDigits(clusterId);
    super(store, directory + "/log");
    this.clusterId = clusterId;
    recordDirectory = directory + "/records";
    markerName = directory + "/marker";
    fenceName = directory + "/fence";
  }

  /** An object is deleted with the record whose {@code sequence} its name has. */
  public static String getObjectName(long sequence, String name) {
    return formatSequence(sequence) + "/" + name;
  }

  /**
   * Whether the chain from {@code startSequence} on continues a base with {@code firstSequence}.
   * Its first record is no cut, because each partition begins at its own time, so the second
   * follows no base.
   */
  public static boolean isChainedFrom(long startSequence, long firstSequence) {
    return startSequence + 1 < firstSequence;
  }

  /** Precedes all other writes, and may be repeated. */
  public void writeMarker() throws IOException {
    store.createRoot();
    store.createObject(markerName, HexFormat.of().toHexDigits(clusterId).getBytes(UTF_8));
  }

  /** An empty mount point has no fence either, and takes writes. */
  public void requireMarker() throws IOException {
    if (store.readObject(markerName, 1) == null) {
      throw new InvalidBackupException(
          store.getLocation(markerName), "is missing. All nodes must share the location");
    }
  }

  /** Returns false if another record has the sequence. */
  public boolean createRecord(ArchiveRecord record) throws IOException {
    String name = getRecordName(record.getSequence());
    return store.createObject(name, ManifestFormat.encodeMessage(store.getLocation(name), record));
  }

  /**
   * Stores {@code record} as the start of a chain, at the first free sequence from {@code
   * minSequence} on.
   */
  public ArchiveRecord createFirstRecord(ArchiveRecord.Builder record, long minSequence)
      throws IOException {
    for (long sequence = minSequence; ; sequence++) {
      if (createRecord(record.setSequence(sequence).setStartSequence(sequence).build())) {
        return record.build();
      }
    }
  }

  /**
   * Returns the last of the consecutive records from {@code sequence} on, unless one is invalid.
   */
  public Optional<ArchiveRecord> findNewestRecord(long sequence) throws IOException {
    requireMarker();
    try {
      ArchiveRecord newest = readRecord(sequence);
      for (ArchiveRecord next = newest; next != null; next = findRecord(next.getSequence() + 1)) {
        newest = next;
      }
      return Optional.of(newest);
    } catch (InvalidBackupException problem) {
      return Optional.empty();
    }
  }

  public @Nullable ArchiveRecord findRecord(long sequence) throws IOException {
    String name = getRecordName(sequence);
    ArchiveRecord record = findMessage(name, ArchiveRecord.parser());
    if (record != null
        && (record.getSequence() != sequence || record.getCut().getClusterId() != clusterId)) {
      throw new InvalidBackupException(
          store.getLocation(name), "belongs to another archive or position");
    }
    return record;
  }

  public ArchiveRecord readRecord(long sequence) throws IOException {
    ArchiveRecord record = findRecord(sequence);
    if (record == null) {
      throw new InvalidBackupException(store.getLocation(getRecordName(sequence)), "is missing");
    }
    return record;
  }

  /** Returns the sequences of all records, in order. */
  public List<Long> listSequences() throws IOException {
    return store.listObjects(recordDirectory).stream()
        .map(name -> name.substring(recordDirectory.length() + 1))
        .filter(name -> name.matches("\\d{12}"))
        .map(Long::parseLong)
        .toList();
  }

  /** Returns 0 if there is no record. */
  public long findLastSequence() throws IOException {
    List<Long> sequences = listSequences();
    return sequences.isEmpty() ? 0 : sequences.getLast();
  }

  /** Returns the last record up to {@code maxCutMillis} that {@code base} leads to, or null. */
  public @Nullable ArchiveRecord findLastRecord(BackupManifest base, long maxCutMillis)
      throws IOException {
    return findLastRecord(
        base, maxCutMillis, base.getArchiveSequence() == 0 ? List.of() : listSequences());
  }

  /**
   * Like {@link #findLastRecord(BackupManifest, long)}, with the result of {@link #listSequences}.
   */
  public @Nullable ArchiveRecord findLastRecord(
      BackupManifest base, long maxCutMillis, List<Long> sequences) throws IOException {
    long firstSequence = base.getArchiveSequence();
    if (sequences.isEmpty() || sequences.getFirst() > firstSequence) {
      return null;
    }
    ArchiveRecord last = null;
    // An invalid record matters only if it may be part of the point.
    InvalidBackupException problemAtEnd = null;
    long low = firstSequence;
    long high = sequences.getLast();
    while (low <= high) {
      long middle = (low + high) / 2;
      try {
        ArchiveRecord record = readRecord(middle);
        if (isChainedFrom(record.getStartSequence(), firstSequence)
            && record.getCut().getCutMillis() <= maxCutMillis) {
          last = record;
          low = middle + 1;
          continue;
        }
        problemAtEnd = null;
      } catch (InvalidBackupException problem) {
        problemAtEnd = problem;
      }
      high = middle - 1;
    }
    if (problemAtEnd != null) {
      throw problemAtEnd;
    }
    // A replay that ends before the backup's cut would undo some of its records.
    return last == null || last.getCut().getCheckpoint() < base.getCheckpoint() ? null : last;
  }

  /** Reads these records and their objects. The result has, for each file, its problem if any. */
  public Stream<Optional<String>> findProblems(long firstSequence, long lastSequence) {
    return LongStream.rangeClosed(firstSequence, lastSequence)
        .boxed()
        .gather(Gatherers.mapConcurrent(CONCURRENT_READ_COUNT, this::findRecordProblems))
        .flatMap(List::stream);
  }

  private List<Optional<String>> findRecordProblems(long sequence) {
    try {
      Stream<Optional<String>> objectProblems =
          Manifests.listObjects(readRecord(sequence).getCut()).stream().map(this::findProblem);
      return Stream.concat(Stream.of(Optional.<String>empty()), objectProblems).toList();
    } catch (IOException failure) {
      return List.of(Optional.of(ArchiveClient.describeFailure(failure)));
    }
  }

  /** The record goes last, so an interrupted deletion is repeated. */
  public void deleteRecord(long sequence) throws IOException {
    store.deleteDirectory(getDataName(formatSequence(sequence)));
    store.deleteObject(getRecordName(sequence));
  }

  /** Returns false if another cluster has fenced this archive's. */
  public boolean createFence(long successorId) throws IOException {
    requireMarker();
    ArchiveFence fence = ArchiveFence.newBuilder().setSuccessorClusterId(successorId).build();
    return store.createObject(
        fenceName, ManifestFormat.encodeMessage(store.getLocation(fenceName), fence));
  }

  /** Returns the cluster that has fenced this archive's, or 0. */
  public long findSuccessorId() throws IOException {
    ArchiveFence fence = findMessage(fenceName, ArchiveFence.parser());
    return fence == null ? 0 : fence.getSuccessorClusterId();
  }

  private String getRecordName(long sequence) {
    return recordDirectory + "/" + formatSequence(sequence);
  }

  private static String formatSequence(long sequence) {
    return String.format(Locale.ROOT, "%012d", sequence);
  }
}
