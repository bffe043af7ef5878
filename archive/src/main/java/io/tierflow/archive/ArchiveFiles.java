package io.tierflow.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Parser;
import io.tierflow.archive.schema.ArchiveFence;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.BackupRequest;
import io.tierflow.archive.schema.PrimaryHeartbeat;
import io.tierflow.archive.store.ObjectStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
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
  private static final int MAX_MARKER_BYTES = 64;

  private final BackupRepository repository;
  private final long clusterId;
  private final String recordDirectory;
  private final String markerName;
  private final String fenceName;
  private final String heartbeatName;
  private final String backupRequestName;

  /** An invalid record is a {@code problem} only if it may follow {@code last} in the point. */
  private record Search(@Nullable ArchiveRecord last, @Nullable InvalidBackupException problem) {}

  ArchiveFiles(ObjectStore store, BackupRepository repository, long clusterId) {
    String directory = "archives/" + HexFormat.of().toHexDigits(clusterId);
    super(store, directory + "/log");
    this.repository = repository;
    this.clusterId = clusterId;
    recordDirectory = directory + "/records";
    markerName = directory + "/marker";
    fenceName = directory + "/fence";
    heartbeatName = directory + "/heartbeat";
    backupRequestName = directory + "/backup-request";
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

  /**
   * Precedes all other writes, and may be repeated. Returns the store's id. A new marker gets it
   * from {@code salt}, and has the id 0 if that is 0.
   */
  public long createMarker(long salt) throws IOException {
    store.createRoot();
    store.createObject(markerName, encodeMarker(salt));
    return readStoreId();
  }

  /**
   * An empty mount point has no fence either, and takes writes. So a location counts as the
   * archive's store only while it has the marker for which {@link #createMarker} returned {@code
   * storeId}.
   */
  public void requireMarker(long storeId) throws IOException {
    if (readStoreId() != storeId) {
      throw new InvalidBackupException(
          store.getLocation(markerName),
          "is damaged, or of another store. All nodes must share the location");
    }
  }

  /**
   * Replaces a lost or damaged marker of a store that has the records {@code sequence - 1} and
   * {@code sequence}, and returns the new id. An empty mount point can have taken one record, but
   * not the next, which needed the marker again. Returns nothing if no marker is replaced.
   */
  public OptionalLong replaceInvalidMarker(long storeId, long sequence, long salt)
      throws IOException {
    try {
      requireMarker(storeId);
      return OptionalLong.empty();
    } catch (InvalidBackupException invalid) {
      if (!hasLastRecords(sequence)) {
        return OptionalLong.empty();
      }
    }
    store.putObject(markerName, encodeMarker(salt));
    // The marker may have gone to an empty mount point, so the records enclose its read.
    boolean hadRecords = hasLastRecords(sequence);
    long newId = readStoreId();
    return hadRecords && hasLastRecords(sequence) ? OptionalLong.of(newId) : OptionalLong.empty();
  }

  private boolean hasLastRecords(long sequence) throws IOException {
    return findValidRecord(sequence - 1) != null && findValidRecord(sequence) != null;
  }

  private long readStoreId() throws IOException {
    byte[] marker = store.readObject(markerName, MAX_MARKER_BYTES);
    if (marker == null) {
      throw new InvalidBackupException(
          store.getLocation(markerName), "is missing. All nodes must share the location");
    }
    return Arrays.equals(marker, encodeMarker(0))
        ? 0
        : computeDigest(marker).asReadOnlyByteBuffer().getLong();
  }

  private byte[] encodeMarker(long salt) {
    HexFormat hex = HexFormat.of();
    return (hex.toHexDigits(clusterId) + (salt == 0 ? "" : "-" + hex.toHexDigits(salt)))
        .getBytes(UTF_8);
  }

  /** Whether the store lists all objects of {@code record}. It reads none of them. */
  public boolean hasObjects(ArchiveRecord record) throws IOException {
    return findMissingObject(
            getDataName(formatSequence(record.getSequence())),
            Manifests.listObjects(record.getCut()))
        .isEmpty();
  }

  /** Returns false if another record has the sequence. */
  public boolean createRecord(ArchiveRecord record) throws IOException {
    String name = getRecordName(record.getSequence());
    return store.createObject(name, ManifestFormat.encodeMessage(store.getLocation(name), record));
  }

  /**
   * Stores {@code record} as the start of a chain, at the first free sequence from {@code
   * minSequence} on. After another writer's record it states no lease, since that one may have
   * withdrawn it.
   */
  public ArchiveRecord createFirstRecord(ArchiveRecord.Builder record, long minSequence)
      throws IOException {
    for (long sequence = minSequence; ; sequence++) {
      if (createRecord(record.setSequence(sequence).setStartSequence(sequence).build())) {
        return record.build();
      }
      record.clearRequiresLease();
    }
  }

  /**
   * Ends the chain by two records without the lease, so that the loss of one does not revive it.
   */
  public void createEndRecord() throws IOException {
    ArchiveRecord.Builder end = ArchiveRecord.newBuilder();
    end.getCutBuilder().setClusterId(clusterId);
    long sequence = createFirstRecord(end, findLastSequence() + 1).getSequence();
    createFirstRecord(end, sequence + 1);
  }

  /**
   * Returns the last of the consecutive records from {@code sequence} on, unless one is invalid.
   */
  public Optional<ArchiveRecord> findNewestRecord(long sequence) throws IOException {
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

  /** Like {@link #findRecord}, and also null if the record is invalid. */
  public @Nullable ArchiveRecord findValidRecord(long sequence) throws IOException {
    try {
      return findRecord(sequence);
    } catch (InvalidBackupException problem) {
      return null;
    }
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

  /**
   * Returns the record with the latest time up to {@code maxCutMillis} that {@code base} leads to,
   * or null.
   */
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
    if (firstSequence == 0 || (sequences.isEmpty() && store.findSizeBytes(markerName).isEmpty())) {
      return null;
    }
    if (sequences.isEmpty() || sequences.getFirst() > firstSequence) {
      if (!sequences.isEmpty() && repository.hasLogExpired(base, sequences.getFirst())) {
        return null;
      }
      throw new InvalidBackupException(
          store.getLocation(getRecordName(firstSequence)),
          "is missing. '--backup %s' restores the backup alone".formatted(base.getId()));
    }
    ArchiveRecord best = null;
    long high = sequences.getLast();
    // Each round searches records whose times are in order, the newest first.
    while (high >= firstSequence) {
      ArchiveRecord end =
          maxCutMillis == Long.MAX_VALUE
              ? null
              : searchRecords(base, firstSequence, high, Long.MAX_VALUE).last();
      long low = Math.max(firstSequence, end == null ? 0 : end.getTimeStepSequence());
      Search search = searchRecords(base, low, high, maxCutMillis);
      if (search.problem() != null) {
        throw search.problem();
      }
      ArchiveRecord last = search.last();
      // A replay that ends before the backup's cut would undo some of its records.
      if (last != null
          && last.getCut().getCheckpoint() >= base.getCheckpoint()
          && (best == null || last.getCut().getCutMillis() > best.getCut().getCutMillis())) {
        best = last;
      }
      high = low - 1;
    }
    return best;
  }

  /**
   * Bisects the records from {@code minSequence} to {@code maxSequence} that continue {@code base}.
   */
  private Search searchRecords(
      BackupManifest base, long minSequence, long maxSequence, long maxCutMillis)
      throws IOException {
    ArchiveRecord last = null;
    InvalidBackupException problemAtEnd = null;
    long low = minSequence;
    long high = maxSequence;
    while (low <= high) {
      long middle = (low + high) / 2;
      try {
        ArchiveRecord record = readRecord(middle);
        if (isChainedFrom(record.getStartSequence(), base.getArchiveSequence())
            && Manifests.computeLatestMillis(record.getCut()) <= maxCutMillis) {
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
    return new Search(last, problemAtEnd);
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
    // Either shows that the location is no empty mount point.
    if (store.findSizeBytes(markerName).isEmpty() && findLastSequence() == 0) {
      readStoreId();
    }
    ArchiveFence fence = ArchiveFence.newBuilder().setSuccessorClusterId(successorId).build();
    return store.createObject(
        fenceName, ManifestFormat.encodeMessage(store.getLocation(fenceName), fence));
  }

  /** Returns the cluster that has fenced this archive's, or 0. */
  public long findSuccessorId() throws IOException {
    ArchiveFence fence = findMessage(fenceName, ArchiveFence.parser());
    return fence == null ? 0 : fence.getSuccessorClusterId();
  }

  /** Like {@link #findSuccessorId}, but only the store {@code storeId} can answer 0. */
  public long readSuccessorId(long storeId) throws IOException {
    return readSuccessorId(storeId, () -> {});
  }

  /** The result was true at some time after {@code beforeFenceRead} has run. */
  long readSuccessorId(long storeId, Runnable beforeFenceRead) throws IOException {
    if (!store.canBeUnmounted()) {
      beforeFenceRead.run();
      return readSuccessorIdConcurrently(storeId);
    }
    // A mount can come or go between two calls.
    requireMarker(storeId);
    beforeFenceRead.run();
    long successorId = findSuccessorId();
    requireMarker(storeId);
    return successorId;
  }

  /** A lease counts from the start of its read, so each sequential call shortens it. */
  private long readSuccessorIdConcurrently(long storeId) throws IOException {
    FutureTask<Long> fenceRead = new FutureTask<>(this::findSuccessorId);
    Thread.startVirtualThread(fenceRead);
    try {
      requireMarker(storeId);
      return fenceRead.get();
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IOException("The read of " + fenceName + " was interrupted", interruption);
    }
  }

  public void writeHeartbeat(PrimaryHeartbeat heartbeat) throws IOException {
    writeMessage(heartbeatName, heartbeat);
  }

  /** Returns the default instance if there is no valid one. */
  public PrimaryHeartbeat readHeartbeat() throws IOException {
    return Objects.requireNonNullElse(
        findValidMessage(heartbeatName, PrimaryHeartbeat.parser()),
        PrimaryHeartbeat.getDefaultInstance());
  }

  /** Asks the fenced primary for a backup whose id has more than {@code unusableCheckpoint}. */
  public void requestBackup(long unusableCheckpoint) throws IOException {
    writeMessage(
        backupRequestName,
        BackupRequest.newBuilder().setUnusableCheckpoint(unusableCheckpoint).build());
  }

  /** Whether a standby has asked for a backup, and none has completed since. */
  public boolean isBackupRequested() throws IOException {
    BackupRequest request = findValidMessage(backupRequestName, BackupRequest.parser());
    return request != null
        && repository.listNewestFirst(clusterId).stream()
            .allMatch(id -> id.checkpoint() <= request.getUnusableCheckpoint());
  }

  private <T> @Nullable T findValidMessage(String name, Parser<T> parser) throws IOException {
    try {
      return findMessage(name, parser);
    } catch (InvalidBackupException problem) {
      return null;
    }
  }

  private String getRecordName(long sequence) {
    return recordDirectory + "/" + formatSequence(sequence);
  }

  private static String formatSequence(long sequence) {
    return String.format(Locale.ROOT, "%012d", sequence);
  }
}
