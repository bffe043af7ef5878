package io.tierflow.gateway.routing;

import io.tierflow.gateway.call.CallStage;
import io.tierflow.protocol.schema.AttemptTiming;
import java.util.Map;

/** The leader's timing of an attempt, and the gateway's times of its departure and its return. */
record CallSample(AttemptTiming timing, long sentNanos, long receivedNanos) {

  Map<CallStage, Long> splitLatency(long submittedNanos, long finishedNanos) {
    long leaderNanos =
        timing.getQueueNanos()
            + timing.getExecutionNanos()
            + timing.getBatchNanos()
            + timing.getCommitNanos();
    return Map.of(
        CallStage.GATEWAY, sentNanos - submittedNanos,
        // The two clocks can run at different rates.
        CallStage.NETWORK, Math.max(0, receivedNanos - sentNanos - leaderNanos),
        CallStage.QUEUE, timing.getQueueNanos(),
        CallStage.EXECUTION, timing.getExecutionNanos(),
        CallStage.BATCH, timing.getBatchNanos(),
        CallStage.COMMIT, timing.getCommitNanos(),
        CallStage.HELD, finishedNanos - receivedNanos);
  }
}
