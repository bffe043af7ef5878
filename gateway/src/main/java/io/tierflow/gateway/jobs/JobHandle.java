package io.tierflow.gateway.jobs;

/** An open poll or stream. Call its methods on the core's loop. */
public interface JobHandle {
  /** Stops assigning jobs. Those already assigned still reach the receiver. Idempotent. */
  void close();

  /** Flow control: a worker that is not ready is assigned no jobs. It is ready initially. */
  void setReady(boolean isReady);
}
