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

  /** The gateway ended a stream, because it is shutting down. */
  default void onStreamClosed() {}
}
