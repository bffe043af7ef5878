package io.tierflow.engine.api;

/**
 * The settings of a partition's engine.
 *
 * @param failedGatewayLeaseMillis how long leases outlast their gateway's failure, or 0 for no
 *     limit
 * @param cycleWorkLimit the work, in simple steps, after which a cycle without a wait state raises
 *     an incident
 */
public record EngineSettings(long failedGatewayLeaseMillis, long cycleWorkLimit) {
  /** The work limit allows about 300,000 repetitions of a script and a gateway. */
  public static final EngineSettings DEFAULT = new EngineSettings(0, 3_000_000);
}
