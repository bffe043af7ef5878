package io.tierflow.partition.commit;

import io.tierflow.engine.api.GatewayId;
import io.tierflow.protocol.schema.AttemptTiming;

/** The monotonic times at which a sampled attempt arrived, first ran, and ended its transaction. */
public record AttemptSample(
    GatewayId gateway, long callId, long arrivalNanos, long startNanos, long endNanos) {

  AttemptTiming toTiming(long proposalNanos, long commitNanos) {
    return AttemptTiming.newBuilder()
        .setCallId(callId)
        .setQueueNanos(startNanos - arrivalNanos)
        .setExecutionNanos(endNanos - startNanos)
        .setBatchNanos(proposalNanos - endNanos)
        .setCommitNanos(commitNanos)
        .build();
  }
}
