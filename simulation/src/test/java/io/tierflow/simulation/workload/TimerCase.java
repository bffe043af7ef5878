package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.simulation.invariant.PartitionTimeInvariant;
import java.time.Duration;
import java.time.Instant;

/** Waits for a duration and a date. Neither may end early in true time. */
final class TimerCase extends ReportingCase {
  private long earliestReportMillis;

  TimerCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  void start() {
    long nowMillis = workload.getTrueTimeMillis();
    long delayMillis = random.nextLong(6_000);
    long dueMillis = nowMillis + random.nextLong(10_000);
    // Without two agreeing clocks partition time can lag, and a duration starts in the past.
    earliestReportMillis =
        workload.areClocksCorrect() ? Math.max(dueMillis, nowMillis + delayMillis) : dueMillis;
    ObjectNode variables =
        Commands.createVariables(id)
            .put("delay", Duration.ofMillis(delayMillis).toString())
            .put("due", Instant.ofEpochMilli(dueMillis).toString());
    createIdempotently(
        Commands.createInstance("timers", variables),
        id,
        key -> {
          setInstanceKey(key);
          finishAfterEnd();
        });
  }

  @Override
  void onJob(LeasedJob job, JsonNode variables) {
    super.onJob(job, variables);
    long earlyMillis = earliestReportMillis - workload.getTrueTimeMillis();
    require(
        earlyMillis <= PartitionTimeInvariant.TOLERANCE_MILLIS,
        "no timer fires early",
        () -> earlyMillis + " ms early");
  }

  @Override
  void verifyReport(JsonNode variables) {}
}
