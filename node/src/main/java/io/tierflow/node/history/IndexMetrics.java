package io.tierflow.node.history;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.tierflow.history.search.IndexSummary;
import io.tierflow.history.search.SearchException;
import io.tierflow.history.search.Searches;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The meters of the index. Other nodes have only its time, as -1. Confined to the monitoring
 * thread.
 */
final class IndexMetrics {
  private static final int MAX_PROCESS_COUNT = 100;

  private final MeterRegistry registry;
  private final Supplier<@Nullable Searches> searches;
  private final Map<String, MultiGauge> gaugesByName = new HashMap<>();

  IndexMetrics(MeterRegistry registry, Supplier<@Nullable Searches> searches) {
    this.registry = registry;
    this.searches = searches;
  }

  /** An index that loads, is full or fails has no counts, and is complete until the time 0. */
  void updateMeters() {
    Searches current = searches.get();
    IndexSummary summary;
    try {
      summary = current == null ? IndexSummary.EMPTY : current.summarizeIndex(MAX_PROCESS_COUNT);
    } catch (SearchException e) {
      summary = IndexSummary.EMPTY;
    }
    setProcessRows("instances.active", summary, IndexSummary.ProcessCounts::activeCount);
    setProcessRows("instances.with.incident", summary, IndexSummary.ProcessCounts::incidentCount);
    setRow(
        "index.complete.timestamp.seconds",
        true,
        current == null ? -1 : summary.completeMillis() / 1e3);
    setRow("index.used.bytes", current != null, (double) summary.usedBytes());
  }

  private void setProcessRows(
      String name, IndexSummary summary, ToLongFunction<IndexSummary.ProcessCounts> count) {
    getGauge(name)
        .register(
            summary.processes().stream()
                .<MultiGauge.Row<?>>map(process ->
                    MultiGauge.Row.of(
                        Tags.of("process", process.processId()), count.applyAsLong(process)))
                .toList(),
            true);
  }

  private void setRow(String name, boolean isPresent, double value) {
    getGauge(name)
        .register(isPresent ? List.of(MultiGauge.Row.of(Tags.empty(), value)) : List.of(), true);
  }

  private MultiGauge getGauge(String name) {
    return gaugesByName.computeIfAbsent(
        name, _ -> MultiGauge.builder("tierflow." + name).register(registry));
  }
}
