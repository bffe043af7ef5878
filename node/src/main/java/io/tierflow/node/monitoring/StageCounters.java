package io.tierflow.node.monitoring;

import io.micrometer.core.instrument.MeterRegistry;
import io.tierflow.gateway.call.CallStage;
import java.math.BigDecimal;
import java.util.Map;

/**
 * Sums the stages of sampled calls per bucket of their whole latency. Histograms per stage could
 * not show which stage the slowest calls wait in.
 */
final class StageCounters {
  private final MeterRegistry registry;

  StageCounters(MeterRegistry registry) {
    this.registry = registry;
  }

  void recordSample(long latencyNanos, Map<CallStage, Long> nanosByStage) {
    String bucket =
        EventMetrics.LATENCY_BOUNDS.stream()
            .filter(bound -> latencyNanos <= bound.toNanos())
            .findFirst()
            .map(bound ->
                BigDecimal.valueOf(bound.toNanos(), 9).stripTrailingZeros().toPlainString())
            .orElse("+Inf");
    registry.counter("tierflow.request.samples", "bucket", bucket).increment();
    nanosByStage.forEach((stage, nanos) ->
        registry
            .counter(
                "tierflow.request.stage.seconds",
                "bucket",
                bucket,
                "stage",
                EventMetrics.formatLabel(stage))
            .increment(nanos / 1e9));
  }
}
