package io.tierflow.raft.snapshot;

import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.RaftMessage.SnapshotAck;
import io.tierflow.protocol.schema.RaftMessage.SnapshotChunk;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.CatchUpStatus;
import io.tierflow.raft.core.StoreHealth;
import io.tierflow.raft.store.StoreQueue;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.runtime.DiskSpace;
import io.tierflow.runtime.StoreImport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a leader's snapshot to a staging store and installs it. The promotion of that store is the
 * atomic step: a restart before it discards the staging store, and a restart after it resets the
 * log.
 */
public final class SnapshotReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);

  /** The first failure may precede the deletion of the store that another snapshot has replaced. */
  private static final int FAILURES_BEFORE_DISCARD = 2;

  private final SnapshotServices services;
  private final SnapshotEndpoint replica;
  private final int groupId;
  private final StoreQueue storeQueue;
  private @Nullable Transfer transfer;

  /** The highest id of this term. Chunks of earlier transfers are ignored. */
  private long lastTransferId;

  /**
   * From the last chunk until the log is aligned with the new store. Nothing cancels this phase.
   */
  private boolean installing;

  private boolean storeDiscarded;

  /** Not 0 after a transfer has outgrown the leader's estimate and the disk. */
  private long minReservationBytes;

  private static final class Transfer {
    private final ReplicaId leader;
    private final long estimatedBytes;

    /** Only the operations of the store queue use it. */
    private final StoreImport storeImport;

    /** Null until the offer is accepted. */
    private @Nullable StagingSpace space;

    /** Set by an operation of the store queue. The later ones then skip the import. */
    private @Nullable IOException failure;

    /** Consecutive failed reservations while no other one could release space. */
    private int reservationFailureCount;

    /** Received in order, and not yet in the store queue. */
    private final List<SnapshotChunk> waitingChunks = new ArrayList<>();

    private long unwrittenBytes;
    private boolean writing;
    private long receivedChunkCount;
    private long writtenChunkCount;
    private long idleTicks;

    private Transfer(ReplicaId leader, long estimatedBytes, StoreImport storeImport) {
      this.storeImport = storeImport;
      this.leader = leader;
      this.estimatedBytes = estimatedBytes;
    }
  }

  public SnapshotReceiver(
      SnapshotServices services, SnapshotEndpoint replica, int groupId, StoreQueue storeQueue) {
    this.services = services;
    this.replica = replica;
    this.groupId = groupId;
    this.storeQueue = storeQueue;
  }

  public boolean isInstalling() {
    return installing;
  }

  /** Returns the size of the chunks that wait on the heap for their write. */
  public long getUnwrittenBytes() {
    return transfer == null ? 0 : transfer.unwrittenBytes;
  }

  public CatchUpStatus.@Nullable SnapshotProgress getProgress() {
    if (transfer == null) {
      return null;
    }
    StagingSpace space = transfer.space;
    long receivedBytes = space == null ? 0 : space.getPeakBytes();
    return new CatchUpStatus.SnapshotProgress(
        receivedBytes, Math.max(receivedBytes, transfer.estimatedBytes), space == null);
  }

  /** Call when the term changes or the replica closes. */
  public void discardTransfers() {
    lastTransferId = 0;
    cancelTransfer();
  }

  public void onTick() {
    if (transfer != null
        && ++transfer.idleTicks > services.settings().toTicks(2 * SnapshotSender.TIMEOUT_MILLIS)) {
      cancelTransfer();
    }
  }

  private void cancelTransfer() {
    if (transfer == null || installing) {
      return;
    }
    Transfer cancelled = transfer;
    transfer = null;
    if (cancelled.space != null) {
      storeQueue.run(cancelled.storeImport::close, cancelled.space::release);
    }
  }

  public void onChunk(ReplicaId leader, SnapshotChunk chunk) {
    if (chunk.getTransferId() > lastTransferId) {
      if (installing
          || chunk.getSequence() != 0
          || !isNeeded(chunk.getMinIndex(), replica.getLog().getCommitIndex())) {
        return;
      }
      cancelTransfer();
      lastTransferId = chunk.getTransferId();
      transfer =
          new Transfer(
              leader,
              Math.max(minReservationBytes, chunk.getEstimatedBytes()),
              services.stateStorage().createImport(groupId));
    }
    Transfer current = transfer;
    if (current == null || chunk.getTransferId() != lastTransferId) {
      sendAck(
          leader, SnapshotAck.newBuilder().setTransferId(chunk.getTransferId()).setAborted(true));
      return;
    }
    current.idleTicks = 0;
    if (installing || chunk.getSequence() != current.receivedChunkCount) {
      acknowledgeChunks(current);
    } else if (current.space == null) {
      acceptOffer(current);
    } else {
      current.receivedChunkCount++;
      current.waitingChunks.add(chunk);
      current.unwrittenBytes += SnapshotSender.getPayloadBytes(chunk);
      acknowledgeChunks(current);
      writeChunks(current, current.space);
    }
  }

  /** A store never moves back, since the log may be compacted up to its position. */
  private boolean isNeeded(long snapshotIndex, long reachableIndex) {
    return replica.getCore().getStoreHealth() == StoreHealth.INTACT
        ? snapshotIndex > reachableIndex
        : snapshotIndex >= replica.getLog().getAppliedIndex();
  }

  /**
   * Without disk space, or while a stalled disk blocks the store queue, it only responds. The
   * leader then repeats the offer, and takes no permit for it.
   */
  private void acceptOffer(Transfer current) {
    current.space = reserveSpace(current);
    if (current.space != null) {
      current.receivedChunkCount++;
      storeQueue.run(
          () -> {},
          () -> {
            current.writtenChunkCount++;
            acknowledgeChunks(current);
          });
    }
    acknowledgeChunks(current);
  }

  /**
   * Tries, in this order: the space that a slot move may take, waiting for other snapshots,
   * deleting the outdated store, and a part of the free space that the node needs for new requests.
   */
  private @Nullable StagingSpace reserveSpace(Transfer current) {
    DiskSpace diskSpace = services.stateStorage().getDiskSpace();
    StagingSpace space =
        StagingSpace.tryReserve(
            diskSpace, DiskSpace.Purpose.SLOT_MOVE, StagingSpace.addGrowth(current.estimatedBytes));
    // Compactions can follow each other for minutes, and may only rewrite the outdated store.
    long ignoredBytes =
        storeDiscarded ? 0 : diskSpace.getReservedBytes(DiskSpace.Purpose.COMPACTION);
    if (space != null || diskSpace.getReservedBytes() > ignoredBytes) {
      current.reservationFailureCount = 0;
      return space;
    }
    if (++current.reservationFailureCount < FAILURES_BEFORE_DISCARD) {
      return null;
    }
    if (storeDiscarded) {
      return StagingSpace.tryReserve(diskSpace, DiskSpace.Purpose.SNAPSHOT, current.estimatedBytes);
    }
    storeDiscarded = true;
    current.reservationFailureCount = 0;
    LOG.warn(
        "{} deletes its outdated store: a snapshot of {} bytes does not fit beside it",
        replica.getCore(),
        current.estimatedBytes);
    replica.abandonStore("its store was deleted to free disk space for a snapshot");
    storeQueue.run(() -> services.stateStorage().deleteStores(groupId), () -> {});
    return null;
  }

  /** Writes all chunks that have arrived during the previous write. */
  private void writeChunks(Transfer current, StagingSpace space) {
    if (current.writing || current.waitingChunks.isEmpty()) {
      return;
    }
    current.writing = true;
    if (current.waitingChunks.getFirst().getLast()) {
      completeImport(current, space);
      return;
    }
    List<SnapshotChunk> chunks =
        current.waitingChunks.stream().takeWhile(chunk -> !chunk.getLast()).toList();
    current.waitingChunks.subList(0, chunks.size()).clear();
    runImportStep(
        current,
        storeImport -> writeParts(storeImport, chunks),
        sizeBytes -> {
          if (space.recordStoreSize(sizeBytes)) {
            current.writing = false;
            current.writtenChunkCount += chunks.size();
            current.unwrittenBytes -=
                chunks.stream().mapToLong(SnapshotSender::getPayloadBytes).sum();
            acknowledgeChunks(current);
            writeChunks(current, space);
          } else {
            LOG.warn(
                "{} has no disk space for a snapshot of over {} bytes",
                replica.getCore(),
                sizeBytes);
            minReservationBytes = space.getRequiredBytes();
            cancelTransfer();
          }
        });
  }

  /** Returns the size of the import, or 0 if no chunk has a part. */
  private static long writeParts(StoreImport storeImport, List<SnapshotChunk> chunks)
      throws IOException {
    long sizeBytes = 0;
    for (SnapshotChunk chunk : chunks) {
      if (chunk.hasPart()) {
        sizeBytes = storeImport.writePart(chunk.getPart());
      }
    }
    return sizeBytes;
  }

  /**
   * The last chunk never counts as written, so that the leader repeats it and learns of any
   * failure.
   */
  private void completeImport(Transfer current, StagingSpace space) {
    runImportStep(
        current,
        storeImport -> StoreRecords.readAppliedState(storeImport.completeImport()),
        state -> {
          installing = true;
          // The term must be durable before the store holds entries that were committed in it.
          replica.suspendWrites(() -> promoteStagingStore(current.storeImport, state, space));
        });
  }

  private interface ImportStep<T> {
    T run(StoreImport storeImport) throws IOException;
  }

  /** Runs {@code continuation} only if the step succeeds and the transfer is still current. */
  private <T> void runImportStep(Transfer current, ImportStep<T> step, Consumer<T> continuation) {
    storeQueue.<Optional<T>>submitWork(
        () -> {
          try {
            return current.failure == null
                ? Optional.of(step.run(current.storeImport))
                : Optional.empty();
          } catch (IOException e) {
            current.failure = e;
            return Optional.empty();
          }
        },
        result -> {
          if (current.equals(transfer)) {
            result.ifPresentOrElse(
                continuation,
                () -> {
                  LOG.warn(
                      "{} discards a snapshot: {}",
                      replica.getCore(),
                      String.valueOf(current.failure));
                  cancelTransfer();
                });
          }
        });
  }

  private void acknowledgeChunks(Transfer current) {
    if (current.equals(transfer)) {
      sendAck(
          current.leader,
          SnapshotAck.newBuilder()
              .setTransferId(lastTransferId)
              .setReceivedChunkCount(current.receivedChunkCount)
              .setWrittenChunkCount(current.writtenChunkCount));
    }
  }

  private void sendAck(ReplicaId leader, SnapshotAck.Builder ack) {
    replica.sendMessage(replica.getCore().createMessage(leader).setSnapshotAck(ack));
  }

  private void promoteStagingStore(
      StoreImport storeImport, RaftAppliedState state, StagingSpace space) {
    if (replica.getCore().isClosed()
        || !isNeeded(state.getIndex(), replica.getLog().getAppliedIndex())) {
      finishInstallation(storeImport, space);
      return;
    }
    storeQueue.submitWork(
        storeImport::promoteStore,
        store -> {
          if (!replica.getCore().isClosed()) {
            LOG.info("{} installed a snapshot at index {}", replica.getCore(), state.getIndex());
            storeDiscarded = false;
            minReservationBytes = 0;
            replica.replaceStore(store, state);
          }
          finishInstallation(storeImport, space);
        });
  }

  private void finishInstallation(StoreImport storeImport, StagingSpace space) {
    storeQueue.run(storeImport::close, space::release);
    installing = false;
    transfer = null;
    replica.resumeWrites();
  }
}
