package io.tierflow.loadtest.load;

import io.tierflow.loadtest.client.Credentials;
import io.tierflow.loadtest.workload.Workload;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The configuration of a run.
 *
 * @param addresses the gateways, each as HOST:PORT
 * @param scale the scale from which the defaults follow
 * @param population the shipments to create first, or 0 for the workload's default
 * @param workerCount the number of workers, or 0 for the workload's default
 * @param threadCount the number of lanes, or 0 for two per unit of scale and at least one per
 *     million shipments
 * @param shard a suffix for process ids and job types, or empty
 * @param verifySample how many live shipments to close and verify at the end, or 0 for all
 * @param progressTimeout how long a phase may make no progress before it ends
 */
public record LoadSettings(
    List<String> addresses,
    Workload workload,
    double scale,
    int population,
    int workerCount,
    int threadCount,
    long seed,
    String shard,
    int verifySample,
    Duration jobTimeout,
    Duration progressTimeout,
    Credentials credentials,
    RunOptions options) {
  /** One streaming and one polling worker for each job type. */
  private static final int MIN_WORKER_COUNT = 8;

  /** A reconnect costs about 1 ms of CPU. */
  private static final int WORKERS_PER_THREAD = 200;

  public LoadSettings {
    requireRange("scale", scale, 0.0001, 1_000);
    int processorCount = Runtime.getRuntime().availableProcessors();
    population = population == 0 ? workload.getDefaultPopulation(scale) : population;
    workerCount = workerCount == 0 ? workload.getDefaultWorkerCount(scale) : workerCount;
    threadCount =
        threadCount == 0
            ? Math.clamp(Math.max(Math.round(2 * scale), population / 1_000_000), 1, processorCount)
            : threadCount;
    requireRange("threads", threadCount, 1, 256);
    requireRange("population", population, threadCount, 900_000_000);
    requireRange("workers", workerCount, MIN_WORKER_COUNT, 1_000_000);
    requireRange("verify-sample", verifySample, 0, Integer.MAX_VALUE);
    requireRange("job-timeout in ms", (double) jobTimeout.toMillis(), 1, 300_000);
    if (options.usesHotKey() && workload.getDepotCount() == 0) {
      throw new IllegalArgumentException(
          "hot-key needs the workload shipment, but it is " + workload.getProcessId());
    }
    if (!shard.matches("[A-Za-z0-9_]{0,32}")) {
      throw new IllegalArgumentException(
          "shard must be at most 32 letters, digits or underscores, but is '" + shard + "'");
    }
    addresses = List.copyOf(addresses);
    addresses.forEach(LoadSettings::parseAddress);
  }

  /** Returns the settings of the {@code shipment} workload with all defaults and a random seed. */
  public static LoadSettings createDefault(List<String> addresses, double scale) {
    long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    return new LoadSettings(
        addresses,
        Workload.SHIPMENT,
        scale,
        0,
        0,
        0,
        seed,
        "",
        0,
        Duration.ofSeconds(30),
        Duration.ofSeconds(90),
        Credentials.PLAINTEXT,
        RunOptions.DEFAULT);
  }

  /** Returns the number of threads for the workers' connections. */
  int getWorkerThreadCount() {
    int maxCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    return Math.min(Math.ceilDiv(workerCount, WORKERS_PER_THREAD), maxCount);
  }

  /** Returns the calls in flight over all lanes while creating or closing the population. */
  int getCreationWindow() {
    return options.creationWindow() > 0
        ? options.creationWindow()
        : Math.clamp(512L * addresses.size(), 2_048, 16_384);
  }

  /** Returns the part of {@code total} that falls to {@code lane}. */
  int getLaneShare(int total, int lane) {
    return total / threadCount + (lane < total % threadCount ? 1 : 0);
  }

  public List<InetSocketAddress> resolveAddresses() {
    return addresses.stream()
        .map(LoadSettings::parseAddress)
        .map(uri -> new InetSocketAddress(uri.getHost(), uri.getPort()))
        .toList();
  }

  private static URI parseAddress(String address) {
    URI uri = URI.create("grpc://" + address);
    if (uri.getHost() == null || uri.getPort() < 1 || uri.getPort() > 65_535) {
      throw new IllegalArgumentException("address must be HOST:PORT, but is '" + address + "'");
    }
    return uri;
  }

  /** Throws an {@link IllegalArgumentException} that names the setting if it is out of range. */
  public static void requireRange(String name, double value, double min, double max) {
    if (!(value >= min && value <= max)) {
      throw new IllegalArgumentException(
          "%s must be between %s and %s, but is %s"
              .formatted(name, formatNumber(min), formatNumber(max), formatNumber(value)));
    }
  }

  private static String formatNumber(double number) {
    return number == Math.rint(number) ? Long.toString((long) number) : Double.toString(number);
  }
}
