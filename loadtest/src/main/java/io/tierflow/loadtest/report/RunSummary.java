package io.tierflow.loadtest.report;

import io.tierflow.loadtest.load.LoadSettings;

/** The configuration of a run, with its defaults resolved. */
public record RunSummary(
    String id, String workload, long seed, int population, int workers, int gateways, int threads) {
  public static RunSummary summarizeSettings(String runId, LoadSettings settings) {
    return new RunSummary(
        runId,
        settings.workload().getProcessId(),
        settings.seed(),
        settings.population(),
        settings.workerCount(),
        settings.addresses().size(),
        settings.threadCount());
  }

  public String formatText() {
    return "Run %s: workload %s, seed %d, population %,d, %,d workers, %d gateways, %d threads%n"
        .formatted(id, workload, seed, population, workers, gateways, threads);
  }
}
