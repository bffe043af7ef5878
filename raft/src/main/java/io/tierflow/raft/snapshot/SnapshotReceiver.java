package io.tierflow.raft.snapshot;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.RaftMessage.SnapshotAck;
import io.tierflow.protocol.schema.RaftMessage.SnapshotChunk;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.core.StoreHealth;
import io.tierflow.raft.store.StoreQueue;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.runtime.KeyValueStore;
import java.util.List;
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

  private static final class Transfer {
    /** Set by the first operation in the store queue. */
    private @Nullable KeyValueStore stagingStore;

    private long receivedChunkCount;
    private long writtenChunkCount;
    private long idleTicks;
  }

  public SnapshotReceiver(
      SnapshotServices services, SnapshotEndpoint replica, int groupId, StoreQueue storeQueue) {
    this.services = services;
    this.groupId = groupId;
    this.replica = replica;
    this.storeQueue = storeQueue;
  }

  public boolean isInstalling() {
    return installing;
  }

  public void onTermChanged() {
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
    if (transfer != null) {
      transfer = null;
      // An empty staging store replaces the partial one and frees its disk space.
      storeQueue.submitWork(this::createStagingStore, _ -> {});
    }
  }

  private KeyValueStore createStagingStore() {
    return services.stateStorage().createStagingStore(groupId);
  }

  public void onChunk(ReplicaId leader, SnapshotChunk chunk) {
    if (installing || !isNeeded(chunk.getState(), replica.getLog().getCommitIndex())) {
      return;
    }
    if (chunk.getTransferId() > lastTransferId && chunk.getSequence() == 0) {
      lastTransferId = chunk.getTransferId();
      Transfer newTransfer = new Transfer();
      storeQueue.submitWork(this::createStagingStore, store -> newTransfer.stagingStore = store);
      transfer = newTransfer;
    }
    Transfer current = transfer;
    if (current == null || chunk.getTransferId() != lastTransferId) {
      return;
    }
    current.idleTicks = 0;
    if (chunk.getSequence() != current.receivedChunkCount) {
      sendAck(leader, current);
    } else if (chunk.getRecords().isEmpty()) {
      transfer = null;
      installing = true;
      // The term must be durable before the store holds entries that were committed in it.
      replica.suspendWrites(() -> promoteStagingStore(chunk.getState()));
    } else {
      current.receivedChunkCount++;
      storeQueue.run(
          () ->
              requireNonNull(current.stagingStore)
                  .write(List.of(StoreRecords.parseBatch(chunk.getRecords()))),
          () -> {
            current.writtenChunkCount++;
            sendAck(leader, current);
          });
    }
  }

  /** A store never moves back, since the log may be compacted up to its position. */
  private boolean isNeeded(RaftAppliedState snapshot, long reachableIndex) {
    return replica.getCore().getStoreHealth() == StoreHealth.INTACT
        ? snapshot.getIndex() > reachableIndex
        : snapshot.getIndex() >= replica.getLog().getAppliedIndex();
  }

  private void sendAck(ReplicaId leader, Transfer acknowledged) {
    if (acknowledged.equals(transfer) && !replica.getCore().isClosed()) {
      replica.sendMessage(
          replica
              .getCore()
              .createMessage(leader)
              .setSnapshotAck(
                  SnapshotAck.newBuilder()
                      .setTransferId(lastTransferId)
                      .setWrittenChunkCount(acknowledged.writtenChunkCount)));
    }
  }

  private void promoteStagingStore(RaftAppliedState state) {
    if (replica.getCore().isClosed() || !isNeeded(state, replica.getLog().getAppliedIndex())) {
      finishInstallation();
      return;
    }
    storeQueue.submitWork(
        () -> services.stateStorage().promoteStagingStore(groupId),
        store -> {
          if (!replica.getCore().isClosed()) {
            LOG.info("{} installed a snapshot at index {}", replica.getCore(), state.getIndex());
            replica.replaceStore(store, state);
          }
          finishInstallation();
        });
  }

  private void finishInstallation() {
    installing = false;
    replica.resumeWrites();
  }
}
