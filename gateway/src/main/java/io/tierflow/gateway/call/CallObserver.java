package io.tierflow.gateway.call;

import io.tierflow.protocol.schema.Request;
import java.util.Map;

/** Receives each call that the core accepted, when it ends, on the core's loop. For metrics. */
@FunctionalInterface
public interface CallObserver {
  /** {@code latencyNanos} covers all attempts of the call. */
  void onCallFinished(Request.CommandCase command, Outcome outcome, long latencyNanos);

  /** Follows {@link #onCallFinished} for some calls. The stages add up to {@code latencyNanos}. */
  default void onCallSampled(long latencyNanos, Map<CallStage, Long> nanosByStage) {}
}
