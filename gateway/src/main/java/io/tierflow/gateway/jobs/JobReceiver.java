package io.tierflow.gateway.jobs;

import io.tierflow.protocol.schema.LeasedJob;
import java.util.List;

/** Receives the jobs of one poll or stream, on the core's loop. */
@FunctionalInterface
public interface JobReceiver {
  /**
   * The jobs count as delivered unless they are passed to {@link JobBroker#returnJobs}. A poll gets
   * one call, possibly with no jobs, or none if it was closed first.
   */
  void onJobs(List<LeasedJob> jobs);

  /**
   * If true, the leases of {@link #onJobs} stay unsettled, so no partition confirms an empty
   * backlog, until they are passed to {@link JobBroker#settleJobs} or {@link JobBroker#returnJobs}.
   */
  default boolean defersSettlement() {
    return false;
  }

  /** Precedes {@link #onJobs} for each job. Its lease expires in {@code remainingMillis}. */
  default void onLeaseAssigned(long remainingMillis) {}

  /** Replaces {@link #onJobs} if a poll has got no job, but some may exist. */
  default void onUnconfirmedBacklog() {
    onJobs(List.of());
  }

  /** Replaces {@link #onJobs} if the jobs that were leased for a poll could not be sent in time. */
  default void onMissedJobs() {
    onUnconfirmedBacklog();
  }

  /** Replaces {@link #onMissedJobs} if the jobs may stay leased, since a leader is unreachable. */
  default void onUnreturnedJobs() {
    onMissedJobs();
  }

  /** Follows {@link #onUnreturnedJobs} once the returns have been answered or have timed out. */
  default void onReturnsEnded() {}

  /** The gateway ended a stream or refused a new worker. The worker should use another node. */
  default void onStreamClosed() {}

  /** The poll continues, but the worker's next one should use another node. */
  default void onRelocation() {}

  /** A stream and a poll can belong to one worker only if their names are equal. */
  default String getWorkerName() {
    return "";
  }

  /** Returns false if the stream must not be ended only to spread the workers. */
  default boolean canReconnect() {
    return true;
  }

  /** The client does not read, and others need its memory. Its connection must be reset. */
  default void onStalled() {}
}
