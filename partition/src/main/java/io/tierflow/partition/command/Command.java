package io.tierflow.partition.command;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Transaction;
import io.tierflow.partition.commit.StateOverlay;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Work that runs in a transaction on one slot or in the definition namespace. */
public abstract class Command {
  final int slot;

  /**
   * Commands with equal ordering keys succeed in arrival order, even if an earlier one is parked.
   */
  final @Nullable Object orderingKey;

  final int sizeBytes;

  long arrivalIndex;

  /** The records that the last attempt read, while the command is parked. */
  List<StateOverlay.Cell> pinnedCells = List.of();

  /** The decoded records that the command waited for, which no cache is obliged to retain. */
  Map<ByteString, Object> pinnedDecodedRecords = Map.of();

  /** The command waits behind another with its ordering key. */
  boolean isBlocked;

  /** A discarded attempt is scheduled, or waits for its load. */
  boolean isPrefetching;

  /** The last discarded attempt found all its records. */
  boolean isPrefetched;

  public Command(int slot, @Nullable Object orderingKey, int sizeBytes) {
    this.slot = slot;
    this.orderingKey = orderingKey;
    this.sizeBytes = sizeBytes;
  }

  final void pinDecodedRecord(ByteString key, Object decoded) {
    if (pinnedDecodedRecords.isEmpty()) {
      pinnedDecodedRecords = new HashMap<>();
    }
    pinnedDecodedRecords.put(key, decoded);
  }

  protected abstract void executeCommand(Transaction transaction);

  /** {@link #executeCommand} threw, and left no mutation. */
  protected void onFailure(RuntimeException failure) {}

  /** Returns true if nobody needs the command any more. It then ends without an attempt. */
  boolean isAbandoned() {
    return false;
  }

  /** The command has left the queue, for any reason. */
  void onDequeued() {}

  /** Returns whether a client learns of a failure. Any other command is repeated after one. */
  public boolean hasCaller() {
    return false;
  }

  /** Returns false for a command that another node has sent. */
  public boolean isTask() {
    return true;
  }

  /** The command was not executed. */
  void onSlotNotOwned() {}
}
