package io.tierflow.gateway.api;

import io.tierflow.gateway.core.CallResult;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.List;

/** A client's poll or stream. Its methods run on the I/O thread that opened it. */
public interface JobListener {
  /** Returns false only if the jobs certainly were not written. They are then returned. */
  boolean writeJobs(List<LeasedJob> jobs);

  /** The gateway refused the call, or ended the stream. */
  void onFailure(CallResult failure);
}
