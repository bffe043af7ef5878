package io.tierflow.gateway.api;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.jobs.PollRequest;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.List;

/** A client's poll or stream. Its methods run on the I/O thread that opened it. */
public interface JobListener {
  /**
   * Writes {@code jobs}, and reports to {@code worker} when they have left the node, or that they
   * certainly cannot reach the client.
   */
  void writeJobs(List<LeasedJob> jobs, WorkerCall worker);

  /**
   * If true, {@link #writeJobs} must lead to the jobs' return or to {@link WorkerCall#settleJobs}.
   * Thread-safe.
   */
  default boolean defersSettlement() {
    return false;
  }

  /** The gateway refused the call, or ended the stream. */
  void onFailure(CallResult failure);

  /** The call was closed with {@link WorkerCall#close}. */
  default void onClosed() {}

  /** Returns the {@link PollRequest#finalCheckMillis} of a poll with {@code timeoutMillis}. */
  default long getFinalCheckMillis(long timeoutMillis) {
    return PollRequest.FINAL_CHECK_MILLIS;
  }

  /** Makes the client open a new connection for its next call. Calls in progress continue. */
  void retireConnection();

  /** Returns false for a client that would not open its stream again. Thread-safe. */
  default boolean canReconnect() {
    return true;
  }

  /** Closes the connection at once, which frees what it has buffered. */
  void resetConnection();

  /** The call has failed with {@link WorkerCall#UNRETURNED_JOBS}, and those returns have ended. */
  default void onReturnsEnded() {}
}
