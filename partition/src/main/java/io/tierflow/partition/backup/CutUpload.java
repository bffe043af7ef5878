package io.tierflow.partition.backup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.archive.ArchiveAccess;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.ArchiveFiles;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.OwnedLog;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.engine.codec.Records;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.commit.PartitionCounters;
import io.tierflow.partition.commit.SlotDirectory;
import io.tierflow.partition.host.ByteBudget;
import io.tierflow.protocol.schema.ArchiveReport;
import io.tierflow.protocol.schema.ArchiveState;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.LoopContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Stores a partition's log from the archive's last record to the end of one cut. */
final class CutUpload {
  private final PartitionState state;
  private final ArchiveState chain;
  private final long clusterId;
  private final Runnable onEnded;
  private final ArchiveClient archive;
  private final ObjectWriter writer;

  /** Each covers one read of the log, until its objects are stored. */
  private final List<ByteBudget.Reservation> reservations = new ArrayList<>();

  private final List<Upload> uploads = new ArrayList<>();

  /** Null until the position is known. Another thread uses it while {@link #isReading}. */
  private @Nullable LogScanner scanner;

  private boolean isReading;
  private int storedCount;
  private ArchiveReport result = ArchiveReport.getDefaultInstance();

  private static final class Upload {
    final List<SlotAssignment> slots;
    @Nullable StoredObject object;

    Upload(List<SlotAssignment> slots) {
      this.slots = slots;
    }
  }

  CutUpload(PartitionState state, Metadata metadata, Runnable onEnded) {
    this.state = state;
    this.onEnded = onEnded;
    chain = metadata.getBackups().getArchive();
    clusterId = metadata.getClusterId();
    LoopContext context = state.environment.context;
    archive =
        state.environment.archives.openClient(
            context.loop(),
            metadata.getBackups().getSchedule().getSettings().getLocation(),
            ArchiveAccess.Purpose.LOG);
    String name =
        "partition-"
            + state.getPartitionId()
            + "-"
            + HexFormat.of().toHexDigits(context.random().nextLong());
    writer =
        new ObjectWriter(
            archive,
            repository -> repository.getArchive(clusterId),
            ArchiveFiles.getObjectName(chain.getSequence() + 1, name));
  }

  long getCutCheckpoint() {
    return chain.getCutCheckpoint();
  }

  /** Either read also shows that this node shares the location. */
  void start() {
    if (startsChain()) {
      archive.callUntilSuccess(
          ArchiveClient.toCall(
              repository -> repository.getArchive(clusterId).requireMarker(chain.getStoreId())),
          _ -> state.pipeline.runAfterApply(this::readStorePosition));
    } else {
      archive.callUntilSuccess(
          repository -> findLastRecord(repository.getArchive(clusterId)),
          last ->
              last.ifPresentOrElse(
                  record -> beginScan(findPosition(record)),
                  () ->
                      endUpload(
                          ArchiveReport.newBuilder()
                              .setGapReason(
                                  "record %d is missing or damaged"
                                      .formatted(chain.getSequence())))));
    }
  }

  /** Blocks. Returns nothing only if the archive's own store has no valid one. */
  private Optional<ArchiveRecord> findLastRecord(ArchiveFiles files) throws IOException {
    ArchiveRecord record = files.findValidRecord(chain.getSequence());
    if (record == null) {
      files.requireMarker(chain.getStoreId());
    }
    return Optional.ofNullable(record);
  }

  /** Continues once further entries have committed. */
  void readLog() {
    LogScanner current = scanner;
    if (current == null
        || isReading
        || current.hasEnded()
        || current.getNextIndex() > state.session.getCommitIndex()) {
      return;
    }
    if (current.getNextIndex() < state.session.getFirstIndex()) {
      scanner = null;
      endUpload(
          ArchiveReport.newBuilder()
              .setGapReason("its log no longer has entry " + current.getNextIndex()));
      return;
    }
    isReading = true;
    int maxBytes = state.environment.settings.getBackupObjectBytes();
    // The reservation can be granted before it is returned, but no read ends before that.
    reservations.add(
        state.environment.archiveBudget.reserveBytes(
            maxBytes,
            () ->
                state.session.readCommittedEntries(
                    current.getNextIndex(), maxBytes, entries -> scanEntries(current, entries))));
  }

  ArchiveReport createReport() {
    return result.toBuilder()
        .setCutCheckpoint(getCutCheckpoint())
        .setNoticeTerm(state.pipeline.cutPauses.getNoticeTerm(getCutCheckpoint()))
        .setFailure(archive.getFailure())
        .build();
  }

  void close() {
    archive.close();
    reservations.reversed().forEach(ByteBudget.Reservation::close);
  }

  private boolean startsChain() {
    return chain.getStartSequence() == 0;
  }

  /** A partition that no record has yet has never owned a slot. */
  private PartitionBackup findPosition(ArchiveRecord record) {
    return record.getCut().getPartitionsList().stream()
        .filter(part -> part.getPartitionId() == state.getPartitionId())
        .findFirst()
        .orElseGet(() -> createPosition(1).build());
  }

  private PartitionBackup.Builder createPosition(long nextIndex) {
    return PartitionBackup.newBuilder()
        .setPartitionId(state.getPartitionId())
        .setNextIndex(nextIndex);
  }

  private void readStorePosition() {
    if (archive.isClosed()) {
      return;
    }
    state.session.retainEntries(state.session.getAppliedIndex() + 1);
    KeyValueStore store = state.session.getStore();
    state.runInBackground(
        () -> {
          try (KeyValueStore.Snapshot snapshot = store.createSnapshot()) {
            PartitionHeader header =
                Records.parseRecord(
                    PartitionHeader.parser(),
                    Objects.requireNonNullElse(
                        snapshot.get(PartitionCounters.STORAGE_KEY), ByteString.EMPTY));
            // The snapshot can follow the cut, which is harmless only for the lease.
            return createPosition(StoreRecords.readAppliedState(snapshot).getIndex() + 1)
                .setHeader(PartitionHeader.newBuilder().setRequiresLease(header.getRequiresLease()))
                .setDirectory(
                    Records.parseRecord(
                        SlotDirectoryRecord.parser(),
                        Objects.requireNonNullElse(
                            snapshot.get(SlotDirectory.STORAGE_KEY), ByteString.EMPTY)))
                .build();
          }
        },
        position -> {
          if (!archive.isClosed()) {
            // The scan ends at an entry with a header.
            state.pipeline.requestHeaderWrite();
            beginScan(position);
          }
        });
  }

  private void beginScan(PartitionBackup position) {
    state.session.retainEntries(position.getNextIndex());
    scanner =
        new LogScanner(
            position, getCutCheckpoint(), state.environment.settings.getBackupObjectBytes());
    readLog();
  }

  private void scanEntries(LogScanner current, List<LogEntry> entries) {
    if (archive.isClosed()) {
      return;
    }
    if (entries.isEmpty()) {
      // The leader's own write can end after the commit.
      reservations.removeLast().close();
      isReading = false;
      return;
    }
    state.runInBackground(
        () -> current.scanEntries(entries),
        segments -> {
          if (!archive.isClosed()) {
            isReading = false;
            storeSegments(startsChain() ? List.of() : segments, reservations.getLast());
            readLog();
            finishIfStored();
          }
        });
  }

  private void storeSegments(
      List<LogScanner.Segment> segments, ByteBudget.Reservation reservation) {
    List<Upload> added = segments.stream().map(segment -> new Upload(segment.slots())).toList();
    uploads.addAll(added);
    Runnable releaseIfStored =
        () -> {
          if (added.stream().allMatch(upload -> upload.object != null)) {
            reservations.remove(reservation);
            reservation.close();
          }
        };
    releaseIfStored.run();
    for (int index = 0; index < segments.size(); index++) {
      Upload upload = added.get(index);
      writer.writeObject(
          "log",
          segments.get(index)::mutations,
          object -> {
            upload.object = object;
            storedCount++;
            releaseIfStored.run();
            finishIfStored();
          });
    }
  }

  private void finishIfStored() {
    if (scanner == null || isReading || !scanner.hasEnded() || storedCount < uploads.size()) {
      return;
    }
    if (!scanner.getGapReason().isEmpty()) {
      endUpload(ArchiveReport.newBuilder().setGapReason(scanner.getGapReason()));
      return;
    }
    PartitionBackup.Builder part = scanner.getPosition().toBuilder();
    OwnedLog.Builder log = null;
    for (Upload upload : uploads) {
      if (log == null || !log.getSlotsList().equals(upload.slots)) {
        log = part.addOwnedLogsBuilder().addAllSlots(upload.slots);
      }
      log.addObjects(requireNonNull(upload.object));
    }
    endUpload(ArchiveReport.newBuilder().setPart(part.build().toByteString()));
  }

  private void endUpload(ArchiveReport.Builder outcome) {
    result = outcome.build();
    onEnded.run();
  }
}
