package io.tierflow.gateway.call;

import io.tierflow.protocol.schema.Request;

/** Receives each call that the core accepted, when it ends, on the core's loop. For metrics. */
@FunctionalInterface
public interface CallObserver {
  /** {@code latencyNanos} covers all attempts of the call. */
  void onCallFinished(Request.CommandCase command, Outcome outcome, long latencyNanos);
}
