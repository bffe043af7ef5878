package io.tierflow.node.monitoring;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tierflow.gateway.call.CallObserver;
import io.tierflow.gateway.call.CallStage;
import io.tierflow.gateway.call.GatewayStats;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.partition.host.PartitionObserver;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Traffic;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** The meters that are updated per event. Those of calls are confined to the main loop. */
public final class EventMetrics implements PartitionObserver, CallObserver {
  /** The upper bounds of all histograms' buckets. The console needs them equal on all nodes. */
  static final List<Duration> LATENCY_BOUNDS =
      LongStream.of(
              250,
              500,
              1_000,
              2_000,
              3_000,
              5_000,
              7_500,
              10_000,
              15_000,
              20_000,
              30_000,
              50_000,
              100_000,
              250_000,
              500_000,
              1_000_000,
              2_500_000,
              10_000_000)
          .mapToObj(micros -> Duration.ofNanos(micros * 1000))
          .toList();

  final PrometheusMeterRegistry registry = createRegistry();

  private final long startNanos = System.nanoTime();
  private final Map<Request.CommandCase, Timer> timerByCommand =
      new EnumMap<>(Request.CommandCase.class);
  private final Map<Outcome, Counter> counterByOutcome = new EnumMap<>(Outcome.class);
  private final Map<Integer, Long> engineStartNanosByPartition = new ConcurrentHashMap<>();
  private final Timer commitTimer = createTimer("tierflow.commit");
  private final Timer fsyncTimer = createTimer("tierflow.fsync");
  private final DistributionSummary runWork = registry.summary("tierflow.engine.run.work");
  private final Counter commandFailures = registry.counter("tierflow.engine.failures");
  private final Counter engineStarts = registry.counter("tierflow.engine.starts");
  private final ExpiredMessageCounters expiredMessages = new ExpiredMessageCounters(registry);
  private final StageCounters stageCounters = new StageCounters(registry);

  @Override
  public void onCallFinished(Request.CommandCase command, Outcome outcome, long latencyNanos) {
    counterByOutcome.computeIfAbsent(outcome, this::createOutcomeCounter).increment();
    if (command == Request.CommandCase.PUBLISH_MESSAGE) {
      io.tierflow.runtime.Trial.addCount(BUCKETS[Math.clamp((int) (6 * Math.log(latencyNanos / 1e6)), 0, 63)], 1);
    }
    // The wait for a result lasts as long as the instance does, so it is not a cluster latency.
    if (command != Request.CommandCase.AWAIT_RESULT) {
      timerByCommand
          .computeIfAbsent(command, this::createCommandTimer)
          .record(latencyNanos, NANOSECONDS);
    }
  }

  @Override
  public void onCallSampled(long latencyNanos, Map<CallStage, Long> nanosByStage) {
    stageCounters.recordSample(latencyNanos, nanosByStage);
    String prefix = latencyNanos > 100_000_000 ? "slow." : "fast.";
    io.tierflow.runtime.Trial.addCount(prefix + "count", 1);
    nanosByStage.forEach((stage, nanos) -> io.tierflow.runtime.Trial.addCount(prefix + stage, nanos));
  }

  private static final String[] BUCKETS =
      java.util.stream.IntStream.range(0, 64).mapToObj(index -> "h" + index).toArray(String[]::new);

  @Override
  public void onEngineStarted(int partitionId, long term) {
    engineStarts.increment();
    engineStartNanosByPartition.put(partitionId, System.nanoTime());
  }

  @Override
  public void onEngineStopped(int partitionId, long term) {
    engineStartNanosByPartition.remove(partitionId);
  }

  @Override
  public void onEffectsReleased(int partitionId, long term, long commitNanos) {
    commitTimer.record(commitNanos, NANOSECONDS);
  }

  @Override
  public void onCommandsRun(long work, long reservedBytes) {
    runWork.record((double) work);
  }

  @Override
  public void onCommandFailed() {
    commandFailures.increment();
  }

  @Override
  public void onMessagesExpired(String name, long messageCount) {
    expiredMessages.countMessages(name, messageCount);
  }

  /** Thread-safe. */
  public void recordFsync(long durationNanos) {
    fsyncTimer.record(durationNanos, NANOSECONDS);
  }

  public Traffic summarizeTraffic(GatewayStats stats) {
    long callCount = 0;
    long[] latencyCounts = new long[LATENCY_BOUNDS.size()];
    for (Timer timer : timerByCommand.values()) {
      HistogramSnapshot snapshot = timer.takeSnapshot();
      callCount += snapshot.count();
      for (int index = 0; index < latencyCounts.length; index++) {
        latencyCounts[index] += (long) snapshot.histogramCounts()[index].count();
      }
    }
    return Traffic.newBuilder()
        .setCallCount(callCount)
        .setRefusalCount(stats.refusedCallCount() + stats.unavailableCallCount())
        .addAllLatencyCounts(LongStream.of(latencyCounts).boxed().toList())
        .setUptimeMillis(NANOSECONDS.toMillis(System.nanoTime() - startNanos))
        .build();
  }

  double getEngineAgeSeconds(int partitionId) {
    long nowNanos = System.nanoTime();
    return (nowNanos - engineStartNanosByPartition.getOrDefault(partitionId, nowNanos)) / 1e9;
  }

  static String formatLabel(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static PrometheusMeterRegistry createRegistry() {
    PrometheusMeterRegistry created = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    created.config().meterFilter(new MetricDescriptions());
    return created;
  }

  private Counter createOutcomeCounter(Outcome outcome) {
    return registry.counter("tierflow.outcomes", "outcome", formatLabel(outcome));
  }

  private Timer createCommandTimer(Request.CommandCase command) {
    return createTimer("tierflow.request", "command", formatLabel(command));
  }

  private Timer createTimer(String name, String... tags) {
    return Timer.builder(name)
        .tags(tags)
        .serviceLevelObjectives(LATENCY_BOUNDS.toArray(Duration[]::new))
        .register(registry);
  }
}
