package io.tierflow.loadtest.workload;

import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** A traffic mix. All rates are per second at scale 1. */
public enum Workload {
  SHIPMENT(500, 463, 1_500, 1_000, 0.10, 0.10),
  SIMPLE(300, 30_000 / 65.0, 0, 0, 0, 0.03),
  DISPATCH(2_000, 30_000 / 65.0, 0, 0, 0, 1),
  RELAY(500, 30_000 / 65.0, 0, 0, 0, 0.5),
  NESTED(2_000, 30_000 / 65.0, 0, 0, 0, 0.10),
  RULES(500, 30_000 / 65.0, 0, 0, 0, 0.10),
  ORDER(500, 30_000 / 4.0, 0, 0, 0, 0.10);

  public static final double MESSAGE_RATE = 30_000;

  private static final double SERVICE_MEDIAN_NANOS = 100e6;

  /** Puts the 99th percentile (2.326 standard deviations) at 20 times the median. */
  private static final double SERVICE_SIGMA = Math.log(20) / 2.326;

  final int startVariablesBytes;
  final double customsShare;
  final double notifyShare;
  private final double creationRate;
  private final double depotMessageRate;
  private final int depotCount;

  Workload(
      int startVariablesBytes,
      double creationRate,
      double depotMessageRate,
      int depotCount,
      double customsShare,
      double notifyShare) {
    this.startVariablesBytes = startVariablesBytes;
    this.creationRate = creationRate;
    this.depotMessageRate = depotMessageRate;
    this.depotCount = depotCount;
    this.customsShare = customsShare;
    this.notifyShare = notifyShare;
  }

  public String getProcessId() {
    return name().toLowerCase(Locale.ROOT);
  }

  List<String> getProcessIds() {
    return depotCount > 0
        ? List.of(getProcessId(), ProcessModels.DEPOT_PROCESS_ID)
        : List.of(getProcessId());
  }

  int getMessageVariablesBytes() {
    return this == NESTED ? 600 : 150;
  }

  public double getShipmentMessageRate() {
    return MESSAGE_RATE - depotMessageRate;
  }

  public double getDepotMessageRate() {
    return depotMessageRate;
  }

  public int getDepotCount() {
    return depotCount;
  }

  /** Returns the mean number of messages in a shipment's life, closing messages included. */
  public double getMessagesPerShipment() {
    return getShipmentMessageRate() / creationRate;
  }

  public double getDuplicateProbability() {
    return this == SHIPMENT ? 0.01 : 0;
  }

  public double getJobFailureProbability() {
    return this == SHIPMENT ? 0.005 : 0;
  }

  public long drawServiceNanos(RandomGenerator random) {
    return this == SHIPMENT
        ? (long) (SERVICE_MEDIAN_NANOS * Math.exp(SERVICE_SIGMA * random.nextGaussian()))
        : 0;
  }

  /** Returns a population that keeps idle keys available through a stall of about two seconds. */
  public int getDefaultPopulation(double scale) {
    return this == SIMPLE ? 2_000 : (int) Math.max(2_000, 50_000 * scale);
  }

  public int getDefaultWorkerCount(double scale) {
    return switch (this) {
      case SHIPMENT -> (int) Math.max(20, 2_000 * scale);
      case SIMPLE -> 60;
      default -> (int) Math.max(20, 300 * scale);
    };
  }
}
