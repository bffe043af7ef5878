package io.tierflow.gateway.jobs;

/** An open poll or stream. Call its methods on the core's loop. */
public interface JobHandle {
  /** Stops assigning jobs. Those already assigned still reach the receiver. Idempotent. */
  void close();

  /** A suspended worker stays open, and is assigned no jobs. */
  void setSuspended(boolean suspends);

  /**
   * Flow control: the size of the written jobs that wait for the client to read. A worker is
   * assigned jobs only while that is 0. Set it to 0 when the connection ends, even after a close.
   */
  void setBufferedBytes(long sizeBytes);
}
