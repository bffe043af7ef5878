package io.tierflow.partition.host;

import io.tierflow.engine.api.WorkMeter;
import io.tierflow.protocol.schema.SlotRange;

/**
 * Receives the events of partition leaders on their event loop, for metrics and invariant checks.
 */
public interface PartitionObserver {
  default void onEngineStarted(int partitionId, long term) {}

  default void onEngineStopped(int partitionId, long term) {}

  /** A batch's effects are about to be sent, {@code commitNanos} after its proposal. */
  default void onEffectsReleased(int partitionId, long term, long commitNanos) {}

  /**
   * An engine has yielded its event loop.
   *
   * @param work the counted work since it last did, in units of {@link WorkMeter}
   * @param reservedBytes the memory that the loop's parked commands hold for large records
   */
  default void onCommandsRun(long work, long reservedBytes) {}

  /** A command threw, and neither changed anything nor raised an incident. */
  default void onCommandFailed() {}

  default void onSlotsAcquired(int partitionId, SlotRange slots, long epoch) {}

  /** The release has committed. */
  default void onSlotsReleased(int partitionId, SlotRange slots, long epoch) {}

  /** Acknowledged messages with this name have expired, and no process had consumed them. */
  default void onMessagesExpired(String name, long messageCount) {}
}
