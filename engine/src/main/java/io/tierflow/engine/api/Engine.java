package io.tierflow.engine.api;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * The workflow logic of one partition in one term, confined to one thread. The host discards it
 * when the term ends. A method that takes a {@link Transaction} may run several times, and changes
 * nothing outside the transaction before {@link Transaction#runAfterSuccess}.
 */
public interface Engine {
  /** Executes a request for an owned slot. It answers, now or later, through the host. */
  void executeRequest(GatewayId gateway, Request request, Transaction transaction);

  /**
   * Returns true if the engine will answer this executed attempt without a repeat. Otherwise the
   * gateway repeats a call that stays unanswered.
   */
  default boolean isHoldingCall(GatewayId gateway, long callId) {
    return false;
  }

  /**
   * Executes a command that {@link EngineHost#sendSlotCommand} addressed to an owned slot, and that
   * reached this partition {@code queueMillis} ago.
   */
  void executeSlotCommand(ByteString payload, long queueMillis, Transaction transaction);

  /** {@link #executeSlotCommand} has thrown {@code failure}, and has left no mutation. */
  default void onSlotCommandFailed(int slot, ByteString payload, RuntimeException failure) {}

  /** Returns a value that is equal for all copies of a slot command that its sender repeats. */
  default Object identifySlotCommand(ByteString payload) {
    return payload;
  }

  /**
   * Reads and compiles what the deployment {@code summary} needs. It blocks and runs on another
   * thread. The host runs each deployment's steps once over the partition's life, in order.
   *
   * @throws InstallationException if the node's copy of the contents is damaged, or does not
   *     compile
   */
  Installation prepareInstallation(Deployment summary, long nowMillis) throws InstallationException;

  /**
   * Whether the start timers or the waiting start messages of an owned slot may not follow the
   * installed versions yet. Until it is false, the host neither acknowledges an installation nor
   * begins the next. It needs {@link #onTick} to become false.
   */
  boolean isUpdatingStartEvents();

  /**
   * Passes the keys of the definitions that a slot's {@code record} needs to {@code consumer}. It
   * runs on another thread.
   */
  void findDefinitionKeys(KeyValue record, LongConsumer consumer);

  /** Returns a range that has a record of each running instance of {@code slot}, among others. */
  KeyRange getInstanceRange(int slot);

  /**
   * Writes events that repeat the state of the instance to which a {@code record} of that range
   * belongs, if any. {@code onFinished} runs after the last one, unless the slot is released first.
   */
  void writeSnapshot(KeyValue record, Runnable onFinished);

  void updateJobDemand(GatewayId gateway, JobDemand demand);

  /**
   * Called for the owned slots when the term starts, and after each handoff to this partition. The
   * engine finds their timers, backlog, leases and outbox in the background.
   */
  void onSlotsAcquired(SlotRange slots);

  /** No further transaction runs for these slots. Their records move as they are. */
  void onSlotsReleased(SlotRange slots);

  /** Called about every 20 ms of monotonic time. */
  void onTick();

  /**
   * A slot owner or any leader may have changed, so unacknowledged slot commands should be resent
   * now.
   */
  void onRoutingChanged();

  /** {@code partitionId} has a new leader, which lacks the commands that its predecessor queued. */
  void onLeaderChanged(int partitionId);

  /** {@link EngineHost#getTimeOffsetMillis} has changed for some slots. */
  default void onTimeOffsetsChanged() {}

  /** A message of {@code gateway} has just arrived. Jobs leave only for a gateway that is alive. */
  default void recordGatewayContact(GatewayId gateway) {}

  /** The gateway on {@code nodeId} has probably failed. It gets no lease until its next demand. */
  default void suspendJobDemand(int nodeId) {}

  /**
   * Returns the minimum of the current time, the oldest unacknowledged subscription open and the
   * match time of the oldest pending delivery in the owned slots, or 0 while any is unknown. It is
   * a calendar time.
   */
  long getPurgeBoundMillis();

  /** Returns for how long the oldest command to another slot is unanswered in this term, or 0. */
  default long getLongestOutboxWaitMillis() {
    return 0;
  }

  /** Estimates the jobs that wait for a worker, without a scan. For metrics. */
  default long estimateJobBacklog() {
    return 0;
  }

  /** Likewise by job type, without the jobs in backoff. */
  default Map<String, BacklogEstimate> estimateJobBacklogByType() {
    return Map.of();
  }
}
